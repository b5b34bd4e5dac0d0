// An agent's part in one run of one job: its processes, and its link to the master.
#pragma once

#include "net/event_loop.h"
#include "protocol/records.pb.h"
#include "roles/processes.h"

namespace nightjar {

class JobSession {
 public:
  JobSession(EventLoop& loop, pb::AgentReport machine, ProcessSetup setup,
             const pb::CurrentJob& current);
  ~JobSession() { Disconnect(); }

  bool IsFor(const pb::CurrentJob& current) const {
    return current.job() == machine_.job() && current.run() == run_;
  }
  void FollowMaster(const pb::CurrentJob& current);
  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload);
  void OnClosed(Time now, ConnectionId connection);
  Time Poll(Time now);

  // Asks the master to move everything off this machine.
  void Drain();
  // Lets the workers finish for a moment, then kills them.
  void End(Time now);

  Processes& processes() { return processes_; }
  bool ended() const { return kill_at_ != Time::max(); }
  // From when on it has reason to think that the master has moved, unless it hears from it first.
  Time doubts_master_at() const { return doubts_master_at_; }

 private:
  void Disconnect();
  void Report(Time now);

  EventLoop& loop_;
  pb::AgentReport machine_;
  Processes processes_;
  const uint32_t run_;
  const Duration report_interval_;
  const Time started_ = Time::clock::now();
  const double earlier_cpu_seconds_;

  uint32_t master_attempt_ = 0;
  std::string master_address_;
  ConnectionId connection_ = 0;
  Time doubts_master_at_;
  Time next_connect_;
  Time last_report_;
  Time next_report_;
  Time kill_at_ = Time::max();
};

}  // namespace nightjar
