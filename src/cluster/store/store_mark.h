// What an agent's disk remembers of a job's records in the store, so that the job's master notices
// a store that was restored from a backup. Calls block.
//
// The job's last pb::StoreMark lies beside its servers' folders, and goes with them. So for a job
// that was replaced, discarded or continued under a new id, a note that outlasts them says so.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "cluster/store/state_folder.h"
#include "core/protocol/control.pb.h"

namespace nightjar {

// Empty if there is none, or it is damaged. It has kSavesOfDiscardedJob if the job was discarded,
// or a master has ended this run of it.
pb::StoreMark RecallStoreMark(const StateFolder& folder, const std::string& job, uint32_t run = 0);
// A failure is ignored: a mark that lags never blames a sound store.
void KeepStoreMark(const StateFolder& folder, const std::string& job, const pb::StoreMark& mark);
// For a machine whose last server of the job has moved.
void RemoveStoreMark(const StateFolder& folder, const std::string& job);
// Notes the jobs that have not succeeded and can never go on. Call it before their replicas are
// removed. A failure is ignored.
void NoteDiscardedJobs(const StateFolder& folder, const pb::CurrentJob& current);

// Notes the runs that their masters have ended without success, for the agents that read the store.
// By the time of a restore, the machines with the marks may all be gone. A failure is ignored.
class FailedRuns {
 public:
  // As JobStore::HasFoundStoreOutdated.
  using StoreIsOutdated = absl::FunctionRef<absl::StatusOr<bool>(const std::string& job)>;

  void Note(const StateFolder& folder, const pb::CurrentJob& current, StoreIsOutdated is_outdated);

 private:
  std::set<std::string> outdated_;  // The runs about which the store need not be asked again.
};

}  // namespace nightjar
