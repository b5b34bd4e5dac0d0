// What an agent needs besides the network. The runtime provides processes and a real store; the
// simulator provides its own.
#pragma once

#include <string>

#include "base/status.h"
#include "cluster/records/cluster.pb.h"
#include "core/protocol/control.pb.h"
#include "core/protocol/ports.h"

namespace nightjar {

using Pid = uint32_t;

// Starts and kills one job's processes. Their stops and exits come back through Agent::OnProcess.
class Launcher {
 public:
  virtual ~Launcher() = default;
  // Whether a worker that is due must wait for the job's code.
  virtual bool AwaitsCode() { return false; }
  // Returns its pid, and a server's folder. The job has `neighbours` other processes here.
  virtual absl::StatusOr<pb::ProcessReport> Start(const pb::Launch& launch, size_t neighbours) = 0;
  // The connection to a worker or server that has just been started.
  virtual ConnectionId LinkTo(Pid pid) = 0;
  // The process may run on for a moment.
  virtual void Kill(Pid pid) = 0;
  // Sends SIGCONT.
  virtual void Continue(Pid pid) = 0;
  // Deletes the folder of a server that is not running here.
  virtual void RemoveServer(uint32_t id) = 0;
  // No more launches are expected, and what runs should go on until it is killed.
  virtual void WindDown() = 0;
  // Adds the free space, the servers that have a folder here, and the CPU time spent on the job.
  virtual void Describe(pb::AgentReport& report) = 0;
};

// The store's record of the cluster's jobs, with the version that a swap must name.
struct CurrentRecord {
  pb::CurrentJob job;
  uint64_t version = 0;  // 0: there is none.
};

struct DelegatesRecord {
  pb::Delegates record;
  uint64_t version = 0;  // 0: there is none, or the agent only remembers it.
};

// What an agent tells its host at regular times, and when it changes.
struct CheckIn {
  pb::KnownCluster known;  // To remember for its next start.
  bool seated = false;
  absl::Status ready;  // Whether it would hear of a job, or why not.
};

class AgentHost {
 public:
  virtual ~AgentHost() = default;

  // `job` lists all the cluster's other jobs as earlier ones. The launcher lasts until LeaveJob,
  // which kills all that it started.
  virtual Launcher& JoinJob(const pb::CurrentJob& job) = 0;
  virtual void LeaveJob() = 0;
  virtual bool HoldsServers(const std::string& job) = 0;
  // The disk takes no writes, so the machine should offer no servers.
  virtual bool HasBadDisk() const { return false; }
  // What KeepStoreMark was last given for this job, also before the agent's last start.
  virtual pb::StoreMark RecallStoreMark(const std::string& job) = 0;
  virtual void OnNotice(const pb::Notice& notice) = 0;
  virtual int64_t WallMillis() const { return 0; }

  // The rest block, so they belong in background work. Different lanes may call at once.
  virtual absl::StatusOr<CurrentRecord> ReadCurrent() = 0;
  // Aborted if the record has changed. After any other error, the swap may have happened.
  virtual absl::Status SwapCurrent(uint64_t expected, const pb::CurrentJob& job) = 0;
  // Fails if `seen` may come from a backup, after which this suspended job was cancelled.
  virtual absl::Status CheckMayResume(const pb::CurrentJob& /*seen*/, const std::string& /*job*/) {
    return absl::OkStatus();
  }
  // Ends the jobs whose deadline is not after that time.
  virtual void EndOverdueJobs(const pb::CurrentJob& /*seen*/, int64_t /*unix_ms*/) {}
  virtual absl::StatusOr<DelegatesRecord> ReadDelegates() = 0;
  virtual absl::Status SwapDelegates(uint64_t expected, const pb::Delegates& delegates) = 0;
  // The agent expects to have no more use for the store.
  virtual void LeaveStore() = 0;
  // Returns `disk_bytes` and `replica_bytes`. The agent joins no cluster until this has once
  // succeeded.
  virtual absl::StatusOr<pb::AgentReport> OnCheckIn(const CheckIn& check_in) = 0;
  // Writes and syncs so many bytes on the servers' disk.
  virtual absl::Status TryDisk(uint64_t bytes) = 0;
  // Exchanges a frame with each of these servers of the job. Leaves out those that do not answer.
  virtual pb::LinkSurvey TryLinks(const std::string& job, pb::LinkSurvey servers) = 0;
  virtual void KeepStoreMark(const std::string& job, const pb::StoreMark& mark) = 0;
  virtual void RemoveSpentJobs(const pb::CurrentJob& current) = 0;
  virtual void RemoveServers(const std::string& job) = 0;
  // Succeeds once this job, which has no master, needs no file of this machine.
  virtual absl::Status HandOver(const pb::CurrentJob& /*job*/) { return absl::OkStatus(); }
  // Names the agents that should copy their files of the suspended jobs, in those jobs' records.
  virtual void WatchDormant(const pb::CurrentJob& /*current*/) {}
  // Makes those copies.
  virtual void MakeTwins(const pb::CurrentJob& /*job*/) {}
  // Stores a piece of what another agent hands over.
  virtual absl::Status TakeParcel(const pb::Parcel& /*parcel*/) { return absl::OkStatus(); }
  virtual pb::HandoverAnswer AnswerHandover(const pb::HandoverQuestion& /*question*/) { return {}; }
  virtual pb::CodeAnswer AnswerCode(const pb::CodeQuestion& /*question*/) { return {}; }
  virtual pb::AgentLogs ReadLogs(const pb::LogQuery& /*query*/) { return {}; }
};

}  // namespace nightjar
