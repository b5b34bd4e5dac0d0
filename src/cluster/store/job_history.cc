#include "cluster/store/job_history.h"

#include <absl/strings/str_format.h>

namespace nightjar {
namespace {

constexpr char kHistoryPrefix[] = "history/";

// Keys sort by time.
std::string HistoryKey(int64_t since_unix_ms, const std::string& job) {
  return absl::StrFormat("%s%014d-%s", kHistoryPrefix, since_unix_ms, job);
}

}  // namespace

absl::StatusOr<std::vector<pb::PastJob>> JobHistory::Read() const {
  NJ_ASSIGN_OR_RETURN(const std::vector<StoreEntry> entries, store_->List(kHistoryPrefix));
  std::vector<pb::PastJob> jobs;
  for (const StoreEntry& entry : entries) {
    if (entry.signer != Signer::kUs) continue;
    NJ_ASSIGN_OR_RETURN(auto stored, DecodeRecord<pb::PastJob>(entry));
    jobs.push_back(std::move(stored.record));
  }
  return jobs;
}

absl::Status JobHistory::Add(pb::PastJob job, int64_t now_unix_ms) const {
  const std::string key = HistoryKey(job.since_unix_ms(), job.job());
  const std::string oldest_kept = HistoryKey(now_unix_ms - kKeptFor / 1ms, "");
  NJ_ASSIGN_OR_RETURN(const std::vector<StoreEntry> entries, store_->List(kHistoryPrefix));
  for (size_t i = 0; i < entries.size(); ++i) {
    if (entries[i].key >= oldest_kept && entries.size() - i < kMostKept) break;
    // Another cluster's prefix may lie below this one's.
    if (entries[i].signer == Signer::kUs) NJ_RETURN_IF_ERROR(store_->Delete(entries[i].key));
  }
  NJ_ASSIGN_OR_RETURN(const StoreEntry before, store_->Get(key));
  return store_->CompareAndSwap(key, before.version, EncodeRecord(std::move(job))).status();
}

absl::Status JobHistory::Remove(const pb::PastJob& job) const {
  return store_->Delete(HistoryKey(job.since_unix_ms(), job.job()));
}

}  // namespace nightjar
