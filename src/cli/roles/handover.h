// Moves a draining machine's replicas of jobs that have no master to do it: those that are
// suspended, or have ended and can be resumed.
//
// Such a job's files do not change, so an exact copy is as good as they are. The agent copies them
// to another machine, and then has a delegate say so in the job's saved state. That save fails if
// a master has taken over meanwhile.
//
// An agent that stays makes a twin of a suspended job's files in the same way, and keeps its own.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "cluster/records/cluster.pb.h"
#include "cluster/store/job_store.h"
#include "cluster/store/state_folder.h"
#include "io/os/descriptor.h"

namespace nightjar {

// Calls block. Take may run at the same time as Run or MakeTwins.
class Handover {
 public:
  // All must outlive this.
  Handover(const StateFolder& folder, const JobStore& store, const std::string& agent)
      : folder_(folder), store_(store), agent_(agent) {}

  // Succeeds once the job needs no file of this machine. Otherwise it may be tried again.
  absl::Status Run(const pb::CurrentJob& job);
  // Gives a twin to each server's files that need one. It may be tried again.
  absl::Status MakeTwins(const pb::CurrentJob& job);
  // Makes the present call of MakeTwins return soon.
  void InterruptTwins() { stop_twins_ = true; }
  // Receives a piece of another machine's files.
  absl::Status Take(const pb::Parcel& parcel);
  // To be called before the agent uses a job's files, and with no name once it has left that job.
  void OnJoin(const std::string& job);
  // By job, the memory in which this machine's servers have left their sync notes.
  void SetSyncNotes(const std::map<std::string, Descriptor>& notes);
  void SetDelegates(const pb::Delegates& delegates);
  // Makes Run and MakeTwins return soon.
  void Stop() { stop_twins_ = stop_ = true; }

 private:
  absl::Status RemoveStaleFiles(const pb::Parcel& parcel);
  absl::Status MoveServer(const pb::CurrentJob& job, uint32_t server);
  // `question` asks for recipients. Returns the host that now has a recorded copy, or nothing if
  // none is needed.
  absl::StatusOr<std::optional<std::string>> CopyToRecipient(pb::HandoverQuestion question,
                                                             const std::atomic<bool>& stop);
  void AddSyncNotes(pb::HandoverQuestion& question);
  absl::Status Record(pb::HandoverQuestion question);
  absl::StatusOr<pb::HandoverAnswer> Ask(pb::HandoverQuestion question);

  const StateFolder& folder_;
  const JobStore& store_;
  const std::string& agent_;
  // The servers that Run has moved, by job and run.
  std::map<std::pair<std::string, uint32_t>, std::set<uint32_t>> moved_;
  std::mutex asking_;  // Guards the next.
  std::vector<std::string> delegates_;
  std::mutex joining_;  // Guards the next three.
  std::map<std::string, Descriptor> sync_notes_;
  std::string joined_;
  uint64_t joins_ = 0;
  std::atomic<bool> stop_ = false;
  std::atomic<bool> stop_twins_ = false;
  std::atomic<Time> unrecorded_until_ = Time();  // The store may not yet list what was taken.
};

}  // namespace nightjar
