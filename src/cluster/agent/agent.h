// The agent's state machine: offers one machine to a cluster, works for one job at a time, and runs
// what that job's master asks for. While it is a delegate it follows the jobs in the store, stands
// for election as its job's next master, and may be the scheduler. Otherwise it hears of the jobs
// from the delegates.
#pragma once

#include "cluster/agent/job_session.h"
#include "cluster/agent/master_line.h"
#include "cluster/agent/member.h"
#include "cluster/sharing/scheduler.h"

namespace nightjar {

struct AgentSetup {
  pb::AgentRecord offer;
  MemberSetup member;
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
  // Has the machine's work moved elsewhere, and then exits.
  void Drain(Time now);

  // Set when the agent's process should exit.
  const std::optional<absl::Status>& exit() const { return exit_; }
  // Before exiting, the host applies this to the store's record, if it returns true. That spares
  // the other agents the wait for a master that will not beat again.
  bool ReleaseClaim(pb::CurrentJob& current) const;
  // Likewise. Without a seat, it has nothing to release.
  bool LeaveSeat(pb::Delegates& seats) const { return member_ && member_->LeaveSeat(seats); }
  bool may_have_seat() const { return member_ && member_->may_have_seat(); }
  bool schedules() const { return schedules_ && member_ && member_->seated(); }

 private:
  const pb::AgentReport& machine() const { return offer_.machine(); }
  Time NextRead() const;
  Time FollowMaster(Time now);
  bool HandOver(Time now);
  Time WatchDormant(Time now);
  Time MakeTwins(Time now);
  void KeepStoreMark();
  void TryDisk(uint64_t bytes);
  void TryLink(const std::string& address);
  void SurveyLinks();
  std::optional<int64_t> TimeForDeadlines(Time now) const;
  void UseStore(Time now, std::optional<CurrentRecord> swap = std::nullopt);
  void OnAnswer(Time now, const absl::StatusOr<CurrentRecord>& answer);
  void FollowCluster(Time now, CurrentRecord current);
  void FollowJob(Time now);
  const pb::CurrentJob* ChooseJob() const;
  bool LeaveJobIfDone(Time now);
  void FindHeldReplicas();
  bool TellWork();
  void CleanUp();
  // These two are for an agent that drains.
  Time WaveEnds() const;
  bool MayBeLastMaster(Time now) const;
  void ReportCrash(Time now);
  void StandAsideWithoutOut(Time now);
  void Schedule(Time now);
  // Swaps in the cluster's record with this one of the agent's job.
  void SwapJob(Time now, pb::CurrentJob job);
  void Claim(Time now, pb::CurrentJob claim);
  // The record to swap in once this machine's masters keep crashing.
  pb::CurrentJob GiveUpMaster(Time now, const std::string& reason);
  JobSession& JoinJob(Time now);
  void LeaveJob();

  pb::AgentRecord offer_;
  const Duration drain_time_;
  Jitter jitter_;
  Tunnel network_;
  Background& background_;
  AgentHost& host_;
  Election election_;
  Time aside_until_;  // It leaves this job's master to other agents.
  std::optional<absl::Status> exit_;
  Time drain_deadline_ = Time::max();

  CurrentRecord current_;
  // The session's job, if there is one. The version is the last that changed its claim or beats.
  CurrentRecord job_;
  Time changed_;                 // When that version was first seen.
  std::set<std::string> holds_;  // As in AgentRecord.
  Scheduler scheduler_;
  bool schedules_ = false;
  bool watches_ = false;  // The dormant jobs.
  Time next_schedule_;
  std::optional<Member> member_;
  MasterLine line_;
  ConnectionId attached_ = 0;  // What the session knows of the line.
  std::optional<JobSession> session_;
  std::string cleaned_for_;  // The jobs whose replicas the last cleaning kept.
  std::string retired_;

  bool reading_ = false;
  bool read_now_ = false;
  std::optional<absl::StatusOr<CurrentRecord>> answer_;  // Waits for the next Poll.
  uint64_t version_when_asked_ = 0;
  Time asked_;
  Time next_read_;

  bool handing_over_ = false;
  Time next_handover_;
  std::set<std::pair<std::string, uint32_t>> handed_over_;  // Jobs, and their runs.
  // Each is Time::max() while its work is under way.
  Time next_watch_;
  Time next_twins_;

  bool keeping_mark_ = false;
  bool trying_disk_ = false;
  bool trying_link_ = false;
  bool surveying_ = false;
};

}  // namespace nightjar
