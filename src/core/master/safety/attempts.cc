#include "core/master/safety/attempts.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "core/master/judgement/placement.h"
#include "core/master/judgement/relief.h"
#include "core/master/judgement/seats.h"
#include "core/master/judgement/step_timeout.h"
#include "core/master/state/program.h"

namespace nightjar {
namespace {

constexpr Duration kServerProvesItself = 3s;

bool InSyncEverywhere(const Cluster& cluster, ServerId server) {
  return std::ranges::all_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    const Members& in_sync = cluster.config(shard).in_sync();
    return in_sync.size() >= 2 && Contains(in_sync, cluster.Newest(server));
  });
}

}  // namespace

void Attempts::Replace(size_t scorers_wanted) {
  liveness_.Survey();
  if (const auto start = liveness_.longest_start()) state_.NoteStart(*start);
  for (ServerId id = 0; id < cluster_.servers.size(); ++id) {
    if (const auto cause = FindOtherRelease(cluster_, id)) return state_.Fail(*cause);
    TrackWholeness(id);
    const std::optional<Decision> decision = DecideOnServer(cluster_, liveness_, id);
    const bool sets_aside = decision && decision->sets_aside;
    state_.SetAside(id, sets_aside);
    if (sets_aside) continue;
    if (decision && decision->withdraws) {
      state_.Withdraw(id);
    } else {
      state_.Reinstate(id);
      Apply(Slot::Server(id), decision);
    }
  }
  if (!cluster_.StoreIsTrusted()) return;
  const bool workers_can_be_placed = CanPlace(cluster_, Slot::Worker(0));
  // A task that leaves gets a machine even without memory, so a drain moves only those that fit.
  // The others go on where they are.
  int64_t lodgings = IsElastic(cluster_.job) ? FreeLodgings(cluster_) : INT64_MAX;
  for (TaskIndex id = 0; id < cluster_.workers.size(); ++id) {
    const std::optional<Decision> decision =
        DecideOnWorker(cluster_, liveness_, id, workers_can_be_placed && lodgings > 0);
    if (decision && !cluster_.task(id).done()) --lodgings;
    Apply(Slot::Worker(id), decision);
  }
  MendLinks();
  KeepScorers(scorers_wanted);
  LeaveSlowMachine();
  if (gathering_) return;
  for (const PlannedMove& move : rebalancer_.Plan()) {
    const bool changes_domain = cluster_.MachineOf(move.slot)->report.domain() !=
                                cluster_.machines[move.to].report.domain();
    Apply(move.slot, Decision{{pb::Replacement::MOVED, move.evidence}, move.to});
    if (move.slot.is_server() && changes_domain) state_.AwaitLinkTrial(move.slot.id);
  }
}

void Attempts::TrackWholeness(ServerId id) {
  if (cluster_.MachineOf(Slot::Server(id)) == nullptr) return;
  const ServerView& server = cluster_.servers[id];
  state_.SetWhole(id, server.heard && InSyncEverywhere(cluster_, id));
  if (server.whole_since && cluster_.clock.Since(*server.whole_since) >= kServerProvesItself) {
    state_.ForgiveCrashes(Slot::Server(id));
  }
}

void Attempts::Apply(Slot slot, const std::optional<Decision>& decision) {
  if (!decision) return;
  Supersede(slot, decision->verdict);
  if (decision->move_to) state_.Assign(slot, *decision->move_to);
}

void Attempts::MendLinks() {
  // Replacing one server voids the evidence against the others.
  for (const auto& [slot, verdict] : links_.BlameAmongServers()) {
    if (cluster_.ReplicasWithout(slot.id) > 0) return Supersede(slot, verdict);
  }
  for (const auto& [slot, verdict] : links_.BlameBetweenWorkersAndServers()) {
    if (!slot.is_server() || cluster_.ReplicasWithout(slot.id) > 0) Supersede(slot, verdict);
  }
}

void Attempts::KeepScorers(size_t wanted) {
  if (wanted > 0 && IsElastic(cluster_.job))
    wanted = std::min<size_t>(wanted, Seats(cluster_).wanted());
  const auto& tasks = cluster_.draft.tasks();
  auto running = static_cast<size_t>(std::count_if(
      tasks.begin(), tasks.end(), [](const auto& task) { return !task.attempt().vacant(); }));
  for (TaskIndex id = 0; id < cluster_.workers.size() && running < wanted; ++id) {
    if (!cluster_.task(id).attempt().vacant() || cluster_.task(id).stage() != pb::JOINED) continue;
    state_.NumberNextAttempt(Slot::Worker(id));
    ++running;
  }
}

bool Attempts::AllServersAreWhole() const {
  return std::ranges::all_of(
      cluster_.servers, [](const ServerView& server) { return server.whole_since.has_value(); });
}

void Attempts::LeaveSlowMachine() {
  if (!pace_.Survey()) return;
  const std::optional<Laggard> laggard = pace_.laggard();
  state_.SetPaceSetter(laggard ? std::optional(laggard->who) : std::nullopt);
  if (!laggard || !laggard->slow_machine) return;
  const Slot slot = laggard->who.slot;
  const std::optional<Relief> relief = ChooseRelief(cluster_, *laggard, AllServersAreWhole());
  if (!relief) return;
  // The mark on its machine makes a server that stays hand over its lead.
  state_.NoteSlowMachine(cluster_.attempt(slot).machine(), laggard->share);
  if (!relief->move_to) return pace_.NoteHandOver();
  pace_.NoteMove(slot);
  Apply(slot, Decision{{pb::Replacement::SLOW, laggard->who.evidence}, relief->move_to});
  for (const TaskIndex task : laggard->neighbours) {
    const Laggard neighbour{{Slot::Worker(task), laggard->who.evidence}, laggard->share};
    const std::optional<Relief> place = ChooseRelief(cluster_, neighbour, AllServersAreWhole());
    if (!place) return;
    pace_.NoteMove(neighbour.who.slot);
    Apply(neighbour.who.slot,
          Decision{{pb::Replacement::SLOW, neighbour.who.evidence}, place->move_to});
  }
}

void Attempts::Supersede(Slot slot, const Verdict& verdict) {
  const pb::AttemptState& attempt = cluster_.attempt(slot);
  if (!attempt.has_machine()) return;
  if (slot.is_server() && verdict.out_of_memory) state_.NoteOutgrown(attempt.machine());
  if (IsOwnFault(cluster_, slot, verdict)) {
    state_.CountCrash(slot);
    if (CrashedTooOften(cluster_, slot, verdict)) {
      return state_.Fail(absl::StrCat(slot.Name(), " failed ", attempt.crashes(),
                                      " times without progress, last on ", cluster_.HostOf(slot),
                                      ": ", verdict.detail));
    }
  }
  if (verdict.cause == pb::Replacement::KILLED) state_.CountKill(slot);
  if (verdict.never_ran) state_.NoteFailedLaunch(slot);
  if (BlamesMachine(cluster_, slot, verdict)) state_.BlameMachine(attempt.machine(), verdict);
  if (verdict.cause == pb::Replacement::MACHINE_LOST) state_.NoteLostMachine();
  const bool finished = !slot.is_server() && cluster_.task(slot.id).done();
  const bool stalled = verdict.stalled > Duration{};
  if (stalled) state_.CountStall(slot, verdict);
  if (verdict.timed_out && state_.CountTimeout(slot.id) >= kTimeoutsInARow) {
    return state_.Fail(absl::StrCat(slot.Name(), " timed out ", kTimeoutsInARow,
                                    " times without progress, last on ", cluster_.HostOf(slot),
                                    ": ", verdict.detail,
                                    ". If it needs longer, repeat the command with a larger "
                                    "--step-timeout, or --start-timeout for its first steps"));
  }
  if (!finished || stalled) state_.RecordReplacement(slot, verdict);
  state_.EndAttempt(slot);
  if (!finished) state_.NumberNextAttempt(slot);
}

void Attempts::Place() {
  gathering_ = gathering_ && AgentsAreStillArriving(cluster_);
  if (gathering_ && !ServersAgentsHaveArrived(cluster_)) return;
  Placer placer(cluster_);
  bool servers_placed = true;
  for (const Slot slot : cluster_.slots) {
    if (!slot.is_server() && servers_placed) state_.NotePlaced();
    if (!slot.is_server() && gathering_) return;
    const pb::AttemptState& attempt = cluster_.attempt(slot);
    if (attempt.has_machine() || attempt.vacant()) continue;
    // At the start, workers could use up the memory that a server is still to get.
    if (!slot.is_server() && !servers_placed && attempt.number() == 1 &&
        cluster_.draft.shards(0).in_sync_disks().empty()) {
      return;
    }
    if (cluster_.clock.Since(cluster_.view(slot).last_heard) < LaunchDelay(cluster_, slot))
      continue;
    std::optional<MachineId> machine = placer.Choose(slot);
    if (!slot.is_server()) machine = ChooseLodging(cluster_, slot.id, machine);
    if (machine) {
      state_.Assign(slot, *machine);
    } else if (slot.is_server()) {
      if (!gathering_ && StartsWithout(cluster_, slot.id)) state_.NumberNextAttempt(slot);
      servers_placed &= attempt.number() > 1;
    } else {
      return FreeFinishedTasksRoom();  // Workers are alike, so none of the others fits either.
    }
  }
}

// A finished task's worker only waits for the job's end. Programs tend to give task 0 last things
// to do, so that goes last.
void Attempts::FreeFinishedTasksRoom() {
  if (std::ranges::all_of(cluster_.draft.tasks(), &pb::TaskState::done)) return;
  for (auto id = static_cast<uint32_t>(cluster_.workers.size()); id-- > 0;) {
    const Slot slot = Slot::Worker(id);
    const MachineView* machine = cluster_.MachineOf(slot);
    if (cluster_.task(id).done() && machine != nullptr && Accepts(cluster_, *machine, slot)) {
      return state_.EndAttempt(slot);
    }
  }
}

void Attempts::Resize() {
  if (!IsElastic(cluster_.job) || !cluster_.StoreIsTrusted() ||
      cluster_.phase() >= pb::JobStatus::EXPORTING) {
    return;
  }
  for (TaskIndex id = 0; id < cluster_.workers.size(); ++id) FollowUp(id);
  // The first tasks wait until the servers have their machines, and so must any others.
  if (gathering_ || !(cluster_.draft.opened() || cluster_.task(0).attempt().has_machine())) return;
  // A ledger in which every task has retired is known to be final.
  if (std::ranges::all_of(cluster_.draft.tasks(), &pb::TaskState::done)) return;
  Seats seats(cluster_);
  for (const TaskIndex id : seats.ChooseLeavers()) {
    state_.LetLeave(id);
    // Its splits come back with a fence, and this attempt's ended while it waited for a machine.
    const Slot slot = Slot::Worker(id);
    const pb::AttemptState& attempt = cluster_.attempt(slot);
    if (attempt.needs_fence() || cluster_.saved_task(id).attempt().has_machine()) continue;
    if (attempt.has_machine()) state_.EndAttempt(slot);
    state_.NumberNextAttempt(slot);
  }
  for (const TaskIndex id : seats.ChooseEvicted())
    Supersede(Slot::Worker(id), {pb::Replacement::MOVED, "a server needs its memory"});
  for (const MachineId id : seats.ChooseForNewTasks())
    state_.Assign(Slot::Worker(state_.AddTask()), id);
}

// Takes a task that joins or leaves one stage further.
void Attempts::FollowUp(TaskIndex id) {
  const Slot slot = Slot::Worker(id);
  const pb::TaskState& task = cluster_.task(id);
  const WorkerView& worker = cluster_.workers[id];
  if (task.stage() == pb::NUMBERED && !task.done()) {
    if (task.last() && task.splits().empty()) {
      state_.LetLeave(id);
      state_.FinishTask(id);
    } else if (cluster_.draft.opened() && cluster_.Responsive(worker) &&
               RecordsProgramOf(cluster_.draft, worker.report)) {
      state_.HoldTask(id);  // No sooner, since reads wait for it from now on.
    }
  }
  if (task.leaving() && task.done() && task.attempt().has_machine()) state_.EndAttempt(slot);
}

}  // namespace nightjar
