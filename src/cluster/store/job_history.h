// A month of the jobs that the current record no longer lists. Only commands use it.
#pragma once

#include <memory>

#include "cluster/store/records.h"

namespace nightjar {

// For a ticket or a job's record.
pb::PastJob PastJobOf(const auto& job, const std::string& id, const std::string& state) {
  pb::PastJob past;
  past.set_job(id);
  past.set_state(state);
  past.set_owner(job.owner());
  past.set_out(job.out());
  past.set_since_unix_ms(job.since_unix_ms());
  past.set_deadline_unix_ms(job.deadline_unix_ms());
  past.set_priority(job.priority());
  return past;
}

// Calls block and are thread-safe. Entries that were not written with the secret are ignored.
class JobHistory {
 public:
  static constexpr Duration kKeptFor = 31 * 24h;
  static constexpr size_t kMostKept = 2000;

  explicit JobHistory(std::shared_ptr<Store> store) : store_(std::move(store)) {}

  // Oldest first.
  absl::StatusOr<std::vector<pb::PastJob>> Read() const;
  // Replaces the entry with the same id and start, and drops those that are too old or too many.
  absl::Status Add(pb::PastJob job, int64_t now_unix_ms) const;
  absl::Status Remove(const pb::PastJob& job) const;

 private:
  std::shared_ptr<Store> store_;
};

}  // namespace nightjar
