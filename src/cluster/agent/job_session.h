// An agent's part in one run of one job: its processes, and its one link to the master.
#pragma once

#include "cluster/agent/own_master.h"
#include "cluster/agent/process_table.h"
#include "cluster/agent/slow_frames.h"
#include "core/protocol/ports.h"

namespace nightjar {

class JobSession {
 public:
  // `machine` holds an incarnation that no other session has had.
  JobSession(Time now, Network& network, Launcher& launcher, pb::AgentReport machine,
             const pb::CurrentJob& current, pb::StoreMark store_mark = {});

  bool IsFor(const pb::CurrentJob& current) const {
    return current.job() == machine_.job() && current.run() == run_;
  }
  // The connection to the master is new, or 0 if it is lost.
  void Attach(Time now, ConnectionId master);
  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload);
  void OnClosed(ConnectionId connection) {
    carrier_.OnClosed(connection);
    slow_frames_.OnClosed(connection);
  }
  Time Poll(Time now);

  // Asks the master to move everything off this machine.
  // The agent will leave by `deadline`.
  void Drain(Time deadline);
  // Likewise, for an agent that is lent to another job. This can be called off.
  void SetRecalled(bool recalled);
  bool recalled() const { return recalled_; }
  // Like HoldsReplicas, but as of the last report, and so without cost.
  std::optional<bool> reported_replicas() const { return reported_replicas_; }
  // Whether a server has files here that the master has not yet called spent.
  bool HoldsReplicas();
  // Lets custom workers finish for a moment, and kills the other workers and the servers.
  void End(Time now);

  // The bytes that the master wants written, to see whether the disk answers.
  std::optional<uint64_t> disk_trial() const { return disk_trial_; }
  void OnDiskTried(bool answered);
  // Likewise, the address of a server that the master wants reached.
  const std::optional<std::string>& link_trial() const { return link_trial_; }
  void OnLinkTried(bool answered);
  std::optional<pb::LinkSurvey> TakeLinkSurvey() { return std::exchange(link_survey_, {}); }
  void OnLinksSurveyed(pb::LinkSurvey answered);

  // The mark that should be written to the disk, if there is a new one.
  std::optional<pb::StoreMark> TakeStoreMark();
  void OnStoreMarkKept(const pb::StoreMark& mark);

  ProcessTable& processes() { return processes_; }
  OwnMaster& own_master() { return own_master_; }
  bool ended() const { return kill_at_ != Time::max(); }

 private:
  void OnOrder(Time now, const pb::Control& message);
  void Report(Time now, bool describe);

  Network& network_;
  Launcher& launcher_;
  pb::AgentReport machine_;
  Carrier carrier_;
  SlowFrames slow_frames_;  // From its processes.
  ProcessTable processes_{launcher_, carrier_};
  OwnMaster own_master_{launcher_};
  const uint32_t run_;
  const bool custom_worker_;
  const Time started_;

  bool recalled_ = false;
  std::optional<Time> drain_deadline_;
  std::optional<bool> reported_replicas_;
  pb::StoreMark store_mark_;
  bool store_mark_is_new_ = false;
  ConnectionId connection_ = 0;
  bool reported_ = false;  // On this connection.
  Time described_;
  Time next_description_ = Time::max();  // Of the machine, apart from roll calls.
  Time kill_at_ = Time::max();
  std::optional<uint64_t> disk_trial_;
  bool disk_answered_ = false;  // Since the last report.
  std::optional<std::string> link_trial_;
  bool link_answered_ = false;
  std::optional<pb::LinkSurvey> link_survey_;
  std::optional<pb::LinkSurvey> surveyed_;
};

}  // namespace nightjar
