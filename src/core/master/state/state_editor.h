// The only way to change the master's state. Everyone may read the state through view().
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "core/master/state/cluster.h"

namespace nightjar {

// A transition changes the draft, and asks for a prompt save if anyone is waiting for the change.
// Nothing is visible outside the master until that save has succeeded: see Outbox.
class StateEditor {
 public:
  StateEditor(MasterSetup setup, StateStore& store, Observations& observations);

  const Cluster& view() const { return cluster_; }

  // Something has happened that should not wait for the next regular review.
  void RequestReview() { review_wanted_ = true; }
  void BeginReview() { review_wanted_ = false; }
  bool review_wanted() const { return review_wanted_; }
  void RequestSave() { store_.SaveSoon(); }

  // The job, in the order of its life.

  // Every shard has committed an entry, so workers may be told where the servers are.
  void AdmitWorkers();
  // Makes the worker's files part of the job's program. None may differ from the job's.
  void RecordProgram(const pb::WorkerReport& worker);
  void BeginTraining();
  void BeginExport();
  void Settle(std::string settlement);
  void KeepPart(ShardId id, const pb::ReplicaReport& primary);
  void BeginPublishing(std::string eval);
  void NotePublishingAdvanced() { observed_.publishing_advanced = cluster_.clock.now(); }
  void CountPublishingStall();
  void FinishPublishing(const absl::Status& result);
  // The first cause stands. Once publishing has begun, only its result ends the job.
  void End(pb::JobStatus::State state, const std::string& explanation);
  void Fail(const std::string& cause) { End(pb::JobStatus::FAILED, cause); }
  void RefuseInput(const std::string& cause);  // A failure that another try would meet again.
  // The cluster knows of a decision that the store does not, so this state must never be resumed.
  void FailOutdated(const std::string& evidence);
  // Fails the job, so that this continuation can take over.
  void GiveUp(pb::Continuation continuation);

  // Save points: see safety/cuts.h.

  uint32_t NumberCut();
  void PutOffNextCut(double until_seconds) { draft_.set_next_cut_seconds(until_seconds); }
  void NoteDroppedCut(const std::string& reason);
  // Also drops those that are no longer needed.
  void AddSavePoint(const pb::SavePoint& save_point);
  void DropSavePoint(uint32_t number);
  void LoseBase(const std::string& cause);
  SavePointSearch& search() { return observed_.search; }
  // Has the workers pause for the cut with this number. 0 lets them go on.
  void SetPause(uint32_t cut);
  // For status. No servers means that no resize is wanted.
  void NoteResize(uint32_t servers);
  void NoteResizeObstacle(const std::string& obstacle);

  // Attempts.

  // Gives the slot its next attempt number. A task's attempt must be fenced before it is launched.
  void NumberNextAttempt(Slot slot);
  void Assign(Slot slot, MachineId id);
  // Every shard now refuses the task's earlier attempts.
  void CompleteFence(TaskIndex id);
  void ConfirmLaunch(Slot slot, const pb::ProcessReport& process);
  void SetAddress(ServerId id, const std::string& address);
  // Leaves the slot vacant. Its process is stopped once that is saved.
  void EndAttempt(Slot slot);
  // Adds the slot's current attempt to the record that users see.
  void RecordReplacement(Slot slot, const Verdict& verdict);
  void NoteFailedLaunch(Slot slot);
  void CountUnprovenCrash(TaskIndex id);
  void SetMovedForSpare(TaskIndex id, bool moved) {
    attempt(Slot::Worker(id)).set_moved_for_spare(moved);
  }
  void CountCrash(Slot slot);
  void CountKill(Slot slot) { attempt(slot).set_kills(attempt(slot).kills() + 1); }
  // Its attempt is about to be replaced as hung. The successor gets more time.
  // Call it after CountStall. Returns how often the same work has now timed out.
  uint32_t CountTimeout(TaskIndex id);
  void CountStall(Slot slot);
  // The exports of the shards that this server leads are given up as hung.
  void NoteCutExports(ServerId server);
  // It has made progress, so its crashes, kills and stalls no longer count against it.
  void ForgiveCrashes(Slot slot);
  void NoteStart(Duration lasted);
  void NoteCutStart(TaskIndex id);
  void SetWhole(ServerId id, bool whole);
  void SetAside(ServerId id, bool aside);
  void NoteSlowServer(ServerId id) {
    observed_.machines[cluster_.attempt(Slot::Server(id)).machine()].slow_server = {
        cluster_.Newest(id), cluster_.clock.now()};
  }
  void NoteProbation(ServerId id, std::string grounds) {
    observed_.servers[id].probation_grounds = std::move(grounds);
  }
  void NoteTooSlow(ServerId id) { observed_.servers[id].found_too_slow = cluster_.clock.now(); }

  // Machines.

  MachineId AddMachine(const std::string& name);
  // Returns whether this is another incarnation of the agent than the last.
  bool NoteAgent(MachineId id, const pb::AgentReport& report);
  void SetTrained(MachineId id, bool trained);
  void AwaitLinkTrial(ServerId id) { observed_.servers[id].untried_by_workers = true; }
  void NoteOutgrown(MachineId id);
  Reach& reach() { return observed_.reach; }
  void DoubtLink(MachineId id, ServerId server);
  // New attempts avoid the slot's machine for a while.
  void BlameMachine(Slot slot, const Verdict& verdict);
  // Marks the server's machine with the pace of its copies, which would outlast a notice.
  void NoteLateCopy(ServerId id);
  void NoteSlowMachine(MachineId id, double share) {
    observed_.machines[id].found_slow = cluster_.clock.now();
    observed_.machines[id].slow_share = share;
  }
  void NoteLostMachine() { observed_.last_machine_loss = cluster_.clock.now(); }

  // Shards.

  // Starts a new epoch with these members, and a new term if the primary changes.
  void InstallConfig(ShardId id, pb::ShardConfig next);
  // Remembers where the in-sync set's files are, if that set is able to commit.
  void RecordInSyncDisks(ShardId id);
  // Has the server, which is about to end, left out of each shard that has only one other replica.
  void Withdraw(ServerId id);
  // Lets it back into those that no longer need its word for what was committed.
  void Reinstate(ServerId id);
  void RaiseCommitIndex(ShardId id, uint64_t index);
  // Nothing beyond `limit` is committed, or will be until a new configuration may commit.
  void LowerCommitBound(ShardId id, const pb::LogPosition& limit);
  // Takes the disk at this place off the shard's in-sync disks.
  void ForgetDisk(ShardId id, int place);
  void SetYields(ShardId id, bool yields) { observed_.shards[id].yields = yields; }
  void SetRecovery(ShardId id, Recovery next) { observed_.shards[id].recovery = std::move(next); }
  void NoteShardHeard(ShardId id) { observed_.shards[id].heard = true; }
  void NoteShardPresent(ShardId id);
  void NoteShardAwaited(ShardId id, Duration waited, std::span<const MachineId> silent);

  // Tasks.

  // The stages of a join, in their order: see safety/fences.h.
  TaskIndex AddTask();
  void HoldTask(TaskIndex id) { SetStage(id, pb::HELD); }
  void AlignTask(TaskIndex id, std::span<const uint64_t> clocks);
  void CompleteJoin(TaskIndex id);
  // It gets no more splits, and its process is stopped once it is done.
  void LetLeave(TaskIndex id);

  void GrantNextSplit(TaskIndex id);
  // Takes back the task's splits from this sequence number on. No attempt may know of them.
  void ReturnSplits(TaskIndex id, uint64_t first);
  void CloseGrants(TaskIndex id) { task(id).set_last(true); }
  // Takes in the steps, clocks and splits that every shard has acknowledged.
  void AdvanceTask(TaskIndex id, const pb::WorkerReport& report);
  void FinishTask(TaskIndex id);
  void RetireTask(TaskIndex id);

  // Figures for users. No decision depends on them, except on the counts of rows.

  void NoteShardBytes(const pb::ReplicaReport& primary);
  void CountRows(const pb::ReplicaReport& primary);
  void AddDamagedExample(const std::string& example);
  void NoteStall(double seconds);
  // Each ends a phase, unless it has ended already.
  void NotePlanned();
  void NotePlaced();
  void NoteScored();
  // Adds what a process has spent between two of its reports.
  using SecondsSpent = google::protobuf::Map<std::string, double>;
  void CountTime(Slot slot, const SecondsSpent& before, const SecondsSpent& after);
  void SetPaceSetter(std::optional<PaceSetter> next) { observed_.pace_setter = std::move(next); }
  // Takes the times, progress, rates and history from `figures`.
  void SetFigures(pb::JobStatus figures);

  // What has been sent, so that it is not sent again.

  void NoteLaunchSent(Slot slot, ConnectionId on) { observed_.view(slot).launched_on = on; }
  void NoteGreeted(Slot slot);
  void NoteGrantsSent(TaskIndex id);
  void NoteScoring(TaskIndex id, std::optional<uint32_t> split);
  // Forgets the ended attempts for which `sent` returns true.
  void DrainStops(MachineId id, absl::FunctionRef<bool(const Supersession&)> sent);

 private:
  void Withdraw(ServerId id, ShardId from);
  pb::Milestones& milestones() { return *summary().mutable_milestones(); }
  pb::JobStatus& summary() { return *draft_.mutable_summary(); }
  pb::TaskState& task(TaskIndex id) { return *draft_.mutable_tasks(static_cast<int>(id)); }
  pb::ServerState& server(ServerId id) { return *draft_.mutable_servers(static_cast<int>(id)); }
  pb::ShardState& shard(ShardId id) { return *draft_.mutable_shards(static_cast<int>(id)); }
  pb::AttemptState& attempt(Slot slot);
  void SetStage(TaskIndex id, pb::JoinStage stage);

  StateStore& store_;
  pb::MasterState& draft_;
  Observations& observed_;
  const Cluster cluster_;
  bool review_wanted_ = true;
};

}  // namespace nightjar
