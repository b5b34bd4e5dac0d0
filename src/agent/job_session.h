// An agent's part in one run of one job: its processes, and its link to the master.
#pragma once

#include "agent/own_master.h"
#include "agent/process_table.h"
#include "protocol/ports.h"

namespace nightjar {

class JobSession {
 public:
  // `machine` holds an incarnation that no other session has had.
  JobSession(Time now, Network& network, Launcher& launcher, pb::AgentReport machine,
             const pb::CurrentJob& current);
  ~JobSession() { Disconnect(); }

  bool IsFor(const pb::CurrentJob& current) const {
    return current.job() == machine_.job() && current.run() == run_;
  }
  void FollowMaster(const pb::CurrentJob& current);
  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload);
  void OnClosed(ConnectionId connection);
  Time Poll(Time now);

  // Asks the master to move everything off this machine.
  void Drain();
  // Lets custom workers finish for a moment, and kills the other workers and the servers.
  void End(Time now);

  // The bytes that the master wants written, to see whether the disk answers.
  std::optional<uint64_t> disk_trial() const { return disk_trial_; }
  void OnDiskTried(bool answered);

  ProcessTable& processes() { return processes_; }
  OwnMaster& own_master() { return own_master_; }
  bool ended() const { return kill_at_ != Time::max(); }

 private:
  void Disconnect();
  void Report(Time now);

  Network& network_;
  Launcher& launcher_;
  pb::AgentReport machine_;
  ProcessTable processes_{launcher_};
  OwnMaster own_master_{launcher_};
  const uint32_t run_;
  const bool custom_worker_;
  const Duration report_interval_;
  const Time started_;

  uint32_t master_attempt_ = 0;
  std::string master_address_;
  ConnectionId connection_ = 0;
  Time next_connect_;
  Time last_report_;
  Time next_report_;
  Time kill_at_ = Time::max();
  std::optional<uint64_t> disk_trial_;
  bool disk_answered_ = false;  // Since the last report.
};

}  // namespace nightjar
