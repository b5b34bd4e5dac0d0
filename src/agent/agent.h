// The agent's state machine: offers one machine to a cluster, job after job. It follows the store's
// current job, runs what that job's master asks for, and stands for election as the next master.
#pragma once

#include "agent/job_session.h"
#include "base/jitter.h"

namespace nightjar {

struct AgentSetup {
  pb::AgentRecord offer;
  Duration renewal{};  // How often to register again.
  Duration drain_time{};
  uint64_t seed = 0;  // New at every start.
};

class Agent : public Node {
 public:
  // The ports must outlive the agent.
  Agent(AgentSetup setup, Network& network, Background& background, AgentHost& host);

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override;
  void OnClosed(Time now, ConnectionId connection) override;
  Time Poll(Time now) override;

  // A process has stopped, continued or exited. `change` names it by its pid alone, and has last
  // words if it crashed.
  void OnProcess(Time now, const pb::ProcessReport& change);
  // This agent's master has written its address to the store.
  void OnMasterListens() { read_now_ = true; }
  // The store's watch has brought a record.
  void OnWatched(CurrentRecord record) { watched_ = std::move(record); }
  // Has the machine's work moved elsewhere, and then exits.
  void Drain(Time now);

  // Set when the agent's process should exit.
  const std::optional<absl::Status>& exit() const { return exit_; }
  // Before exiting, the host applies this to the store's record, if it returns true. That spares
  // the other agents the wait for a master that will not beat again.
  bool ReleaseClaim(pb::CurrentJob& current) const;

 private:
  const pb::AgentReport& machine() const { return offer_.machine(); }
  Time NextRead() const;
  Time NextRegistration() const;
  void Register(Time now);
  void TryDisk(uint64_t bytes);
  void UseStore(Time now, std::optional<CurrentRecord> swap = std::nullopt);
  void OnAnswer(Time now, const absl::StatusOr<CurrentRecord>& answer);
  void OnCurrent(Observation seen);
  void FollowJob(Time now);
  void Claim(Time now, pb::CurrentJob claim);
  JobSession& JoinJob(Time now);
  void LeaveJob();
  void RetireJob();

  pb::AgentRecord offer_;
  const Duration renewal_;
  const Duration drain_time_;
  Jitter jitter_;
  Network& network_;
  Background& background_;
  AgentHost& host_;
  Election election_;
  std::optional<absl::Status> exit_;
  Time drain_deadline_ = Time::max();

  pb::CurrentJob current_;
  uint64_t version_ = 0;
  std::optional<JobSession> session_;
  std::string cleaned_for_;  // The jobs whose copies the last cleaning kept.
  std::string retired_;

  bool reading_ = false;
  bool read_now_ = true;
  // These two wait for the next Poll.
  std::optional<absl::StatusOr<CurrentRecord>> answer_;
  std::optional<CurrentRecord> watched_;
  uint64_t version_when_asked_ = 0;
  Time asked_;
  Time answered_;

  bool trying_disk_ = false;
  bool registering_ = false;
  Time registered_;
  Duration register_after_{};
};

}  // namespace nightjar
