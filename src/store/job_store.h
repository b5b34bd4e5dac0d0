// A cluster's records in the store:
//
//   current            pb::CurrentJob; swapping it submits a job or claims its master
//   jobs/ID/spec       pb::JobRecord
//   jobs/ID/plan/N     pb::PlanChunk
//   jobs/ID/master     pb::MasterRecord
//   agents/NAME        pb::AgentRecord
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/time.h"
#include "protocol/master_state.pb.h"
#include "protocol/records.pb.h"
#include "store/store.h"

namespace nightjar {

template <typename Record>
struct Stored {
  Record record;
  StoreVersion version = kAbsent;
  bool exists() const { return version != kAbsent; }
};

// How often an agent renews its record. One that is several times older is ignored.
constexpr Duration kAgentRenewal = 30s;

int64_t UnixMillis();

// A later job's id sorts after an earlier one's.
std::string NewJobId(const std::string& previous);

// Calls block and are thread-safe. Errors are those of Store, or a record that cannot be read.
class JobStore {
 public:
  static absl::StatusOr<JobStore> Open(const std::string& url);

  absl::StatusOr<Stored<pb::CurrentJob>> ReadCurrent() const;
  absl::StatusOr<StoreVersion> SwapCurrent(StoreVersion expected, pb::CurrentJob current) const;
  // Reads, changes and swaps, again if it loses a race. Aborted if `change` returns false.
  absl::Status UpdateCurrent(const std::function<bool(pb::CurrentJob&)>& change) const;
  // Ends a job without asking its master. Does nothing to another job, or one that has ended.
  absl::Status Abandon(const std::string& job, const std::string& reason) const;

  absl::Status WriteJob(pb::JobRecord record, const pb::InputPlan& plan) const;
  absl::StatusOr<pb::JobRecord> ReadJob(const std::string& job) const;
  absl::StatusOr<pb::InputPlan> ReadPlan(const pb::JobRecord& record) const;
  absl::Status RemoveJobsBefore(const std::string& job) const;

  absl::StatusOr<Stored<pb::MasterRecord>> ReadMaster(const std::string& job) const;
  // After Unavailable, the same call may be repeated: it recognizes its own earlier write.
  absl::StatusOr<StoreVersion> SwapMaster(const std::string& job, StoreVersion expected,
                                          pb::MasterRecord record) const;

  absl::Status Register(pb::AgentRecord agent) const;
  absl::Status Unregister(const std::string& name) const;
  absl::StatusOr<std::vector<pb::AgentRecord>> LiveAgents() const;

 private:
  explicit JobStore(std::shared_ptr<Store> store) : store_(std::move(store)) {}

  std::shared_ptr<Store> store_;
};

void PackState(const pb::MasterState& state, pb::MasterRecord& record);
// Nothing if no master has saved yet.
absl::StatusOr<std::optional<pb::MasterState>> UnpackState(const pb::MasterRecord& record);

}  // namespace nightjar
