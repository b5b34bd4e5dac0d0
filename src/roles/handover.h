// Moves a draining machine's replicas of jobs that have no master to do it: those that are
// suspended, or have ended and can be resumed.
//
// Such a job's files do not change, so an exact copy is as good as they are. The agent copies them
// to another machine, and then says so in the job's saved state. That save fails if a master has
// taken over meanwhile.
#pragma once

#include <atomic>

#include "protocol/cluster.pb.h"
#include "store/job_store.h"
#include "store/state_folder.h"

namespace nightjar {

// Calls block. Run and Take may run at the same time.
class Handover {
 public:
  // All must outlive this.
  Handover(const StateFolder& folder, const JobStore& store, const std::string& agent)
      : folder_(folder), store_(store), agent_(agent) {}

  // Succeeds once the job needs no file of this machine. Otherwise it may be tried again.
  absl::Status Run(const pb::CurrentJob& job);
  // Receives a piece of another machine's files.
  absl::Status Take(const pb::Parcel& parcel);
  // Makes Run return soon.
  void Stop() { stop_ = true; }

 private:
  absl::Status MoveServer(const pb::CurrentJob& job, uint32_t server);
  absl::Status Record(const pb::CurrentJob& job, const pb::JobSpec& spec, uint32_t server,
                      const pb::AgentReport& to) const;

  const StateFolder& folder_;
  const JobStore& store_;
  const std::string& agent_;
  std::atomic<bool> stop_ = false;
  std::atomic<Time> unrecorded_until_ = Time();  // The store may not yet list what was taken.
};

}  // namespace nightjar
