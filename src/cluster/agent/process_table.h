// The workers and servers that an agent runs for one job. Each attempt starts at most once, and a
// server's folder has one user at a time.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/agent/carrier.h"
#include "cluster/agent/host.h"

namespace nightjar {

class ProcessTable {
 public:
  ProcessTable(Launcher& launcher, Carrier& carrier) : launcher_(launcher), carrier_(carrier) {}

  // Queues it, unless its ProcessId was launched or stopped before.
  void Launch(const pb::Launch& launch);
  // Kills it, and leaves it out of reports.
  void Stop(const pb::ProcessId& process);
  // Deletes the server's folder, unless an attempt of it is here.
  void Discard(uint32_t server);
  // Starts a few of the queued processes. Returns whether more could start now.
  bool StartSome(Time now);
  void OnProcess(Time now, const pb::ProcessReport& change);
  // Continues the servers that have been stopped for long. Returns when to call it again.
  Time ContinueServers(Time now);

  // From now on nothing starts.
  void Close();
  void KillAll(pb::ProcessId::Role role);

  // Those that are queued or have not yet exited.
  size_t active() const { return queue_.size() + living_.size(); }
  // Whether something has happened that the master should hear of at once.
  bool has_news() const { return has_news_; }
  void FillReport(pb::AgentReport& report);

 private:
  void Start(Time now, const pb::Launch& launch);
  bool ClearFolder(const pb::ProcessId& process);

  Launcher& launcher_;
  Carrier& carrier_;
  bool closed_ = false;
  bool has_news_ = false;
  std::set<ProcessKey> known_;
  std::deque<pb::Launch> queue_;
  std::map<ProcessKey, pb::ProcessReport> listed_;
  std::map<Pid, pb::ProcessId> living_;
  std::map<Pid, Time> continue_at_;  // The servers that are stopped.
};

}  // namespace nightjar
