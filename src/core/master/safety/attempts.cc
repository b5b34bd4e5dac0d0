#include "core/master/safety/attempts.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "core/master/judgement/link_survey.h"
#include "core/master/judgement/notices.h"
#include "core/master/judgement/probation.h"
#include "core/master/judgement/relief.h"
#include "core/master/judgement/seats.h"
#include "core/master/judgement/step_timeout.h"
#include "core/master/safety/ending.h"
#include "core/master/safety/giving_up.h"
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

// The grounds for it may go when the server leaves its shards, though the need does not.
bool NeedsMembership(const Verdict& verdict) {
  return verdict.cause == pb::Replacement::UNREACHABLE || verdict.cause == pb::Replacement::HUNG ||
         verdict.cause == pb::Replacement::MOVED;
}

bool EachShardHasAnother(const Cluster& cluster, ServerId server) {
  return std::ranges::all_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    return !cluster.HoldsAllCommits(shard, server) || cluster.OthersInSync(server, shard) > 0;
  });
}

// How many more workers the machines have memory for, once those that lack a machine have one.
int64_t SpareRoomForWorkers(const Cluster& cluster) {
  const auto homeless =
      std::ranges::count_if(cluster.draft.tasks(), IsHomeless, &pb::TaskState::attempt);
  return static_cast<int64_t>(FreeRoomForWorkers(Arrangement(cluster))) - homeless;
}

}  // namespace

void Attempts::Replace(size_t scorers_wanted) {
  liveness_.Survey();
  for (ServerId id = 0; id < cluster_.servers.size(); ++id) {
    if (const auto cause = FindOtherRelease(cluster_, id)) return state_.Fail(*cause);
    TrackWholeness(id);
    if (CopyOutlastsNotice(cluster_, id)) state_.NoteLateCopy(id);
    ReviewServer(id);
  }
  if (!cluster_.StoreIsTrusted()) return;
  const bool workers_can_be_placed = CanPlace(cluster_, Slot::Worker(0));
  // A task that leaves gets a machine even without memory, so a drain moves only those that fit.
  // The others go on where they are.
  int64_t room = IsElastic(cluster_.job) ? SpareRoomForWorkers(cluster_) : INT64_MAX;
  for (TaskIndex id = 0; id < cluster_.workers.size(); ++id) {
    const std::optional<Decision> decision =
        DecideOnWorker(cluster_, liveness_, id, workers_can_be_placed && room > 0);
    if (decision && !cluster_.task(id).done()) --room;
    if (decision) Apply(Slot::Worker(id), *decision);
  }
  if (state_.reach().Advance(cluster_.clock.now())) DoubtCutMachines();
  MendLinks();
  SurveyLinks();
  for (const auto& [machine, server] : links_.TakeDoubts()) state_.DoubtLink(machine, server);
  KeepScorers(scorers_wanted);
  LeaveSlowMachine();
}

void Attempts::TrackWholeness(ServerId id) {
  if (cluster_.MachineOf(Slot::Server(id)) == nullptr) return;
  const ServerView& server = cluster_.servers[id];
  state_.SetWhole(id, server.heard && InSyncEverywhere(cluster_, id));
  if (server.whole_since && cluster_.clock.Since(*server.whole_since) >= kServerProvesItself) {
    state_.ForgiveCrashes(Slot::Server(id));
  }
}

void Attempts::ReviewServer(ServerId id) {
  std::optional<Decision> decision = DecideOnServer(cluster_, liveness_, id);
  state_.SetAside(id, decision && decision->sets_aside);
  const auto pending = pending_.find(id);
  if (!decision && pending != pending_.end() && pending->second.withdrawn &&
      NeedsMembership(pending->second.decision.verdict) && EachShardHasAnother(cluster_, id)) {
    decision = pending->second.decision;
  }
  if (!decision || decision->sets_aside) {
    pending_.erase(id);
  } else if (Apply(Slot::Server(id), *decision)) {
    return;
  }
  state_.Reinstate(id);
}

bool Attempts::Apply(Slot slot, const Decision& decision) {
  if (slot.is_server()) {
    Pending& pending =
        pending_.try_emplace(slot.id, Pending{decision, cluster_.clock.now()}).first->second;
    const Ending ending = decision.verdict.certain ? Ending::kAllowed
                                                   : MayEndServer(cluster_, slot.id, pending.since);
    const bool was_withdrawn = std::exchange(pending.withdrawn, ending == Ending::kAfterWithdrawal);
    if (ending == Ending::kRefused) return false;
    if (decision.verdict.in_export && !was_withdrawn) state_.NoteCutExports(slot.id);
    if (pending.withdrawn) {
      pending.decision = decision;
      state_.Withdraw(slot.id);
      return true;
    }
    pending_.erase(slot.id);
  }
  Supersede(slot, decision.verdict);
  if (decision.move_to && !cluster_.attempt(slot).vacant()) state_.Assign(slot, *decision.move_to);
  return true;
}

void Attempts::MendLinks() {
  // Replacing one server voids the evidence against the others.
  const auto is_under_way = [](const auto& entry) {
    const Pending& pending = entry.second;
    return pending.withdrawn && pending.decision.verdict.cause == pb::Replacement::UNREACHABLE;
  };
  if (std::ranges::any_of(pending_, is_under_way)) return;
  // A last replica's successor would have to start on the same machine, behind the same links.
  const auto replace = [&](const Blame& blame) {
    return (!blame.slot.is_server() || cluster_.ReplicasWithout(blame.slot.id) > 0) &&
           Apply(blame.slot, {blame.verdict});
  };
  if (std::ranges::any_of(links_.BlameAmongServers(), replace)) return;
  std::ranges::for_each(links_.BlameBetweenWorkersAndServers(), replace);
}

void Attempts::SurveyLinks() {
  const std::set<MachineId> ends = links_.TakeSuspectEnds();
  if (ends.empty() || state_.reach().surveying()) return;
  SurveyPlan plan = PlanSurvey(cluster_, ends);
  state_.reach().BeginSurvey(cluster_.clock.now(), std::move(plan.asked), std::move(plan.sites));
}

// No healthy work then moves there, and their agents keep trying the server that they missed.
void Attempts::DoubtCutMachines() {
  for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
    for (const MachineId site : state_.reach().CutFrom(id)) {
      const std::vector<ServerId>& servers = cluster_.machines[site].servers;
      if (!servers.empty() && CarriesJob(cluster_, site) && !CarriesJob(cluster_, id))
        state_.DoubtLink(id, servers[0]);
    }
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

void Attempts::WatchProbation(ServerId id) {
  const Slot slot = Slot::Server(id);
  if (cluster_.MachineOf(slot) == nullptr) return;
  const std::optional<Laggard>& laggard = pace_.laggard();
  const bool is_near = laggard && laggard->who.slot == slot && IsNearProbation(cluster_, *laggard);
  if (is_near || IsOnProbation(cluster_, id)) state_.NoteSlowServer(id);
  // The mark makes it hand over its leads, so that its shards' joiners get a quick source.
  if (IsTooSlowButNeeded(cluster_, id)) state_.NoteSlowMachine(cluster_.attempt(slot).machine(), 1);
  const std::optional<Decision> move = MoveAfterProbation(cluster_, id);
  if (!move) return;
  state_.NoteSlowMachine(cluster_.attempt(slot).machine(), 1);
  Apply(slot, *move);
}

void Attempts::LeaveSlowMachine() {
  if (!pace_.Survey()) return;
  for (ServerId id = 0; id < cluster_.servers.size(); ++id) WatchProbation(id);
  const std::optional<Laggard> laggard = pace_.laggard();
  state_.SetPaceSetter(laggard ? std::optional(laggard->who) : std::nullopt);
  if (!laggard || !laggard->slow_machine) return;
  const Slot slot = laggard->who.slot;
  const std::optional<Relief> relief = ChooseRelief(cluster_, *laggard, AllServersAreWhole());
  if (!relief) return;
  // The mark on its machine makes a server that stays hand over its lead.
  state_.NoteSlowMachine(cluster_.attempt(slot).machine(), laggard->share);
  if (!relief->move_to && !relief->probation) return pace_.NoteHandOver();
  pace_.NoteMove(slot);
  if (relief->probation) return state_.NoteTooSlow(slot.id);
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
      return FailOrFallBack(state_, absl::StrCat(slot.Name(), " failed ", attempt.crashes(),
                                                 " times without progress, last on ",
                                                 cluster_.HostOf(slot), ": ", verdict.detail));
    }
  }
  if (verdict.cause == pb::Replacement::KILLED) state_.CountKill(slot);
  if (verdict.never_ran) state_.NoteFailedLaunch(slot);
  if (BlamesMachine(cluster_, slot, verdict)) state_.BlameMachine(slot, verdict);
  if (verdict.cause == pb::Replacement::CRASHED && IsOnUnprovenMachine(cluster_, slot))
    state_.CountUnprovenCrash(slot.id);
  if (verdict.cause == pb::Replacement::MACHINE_LOST) state_.NoteLostMachine();
  const bool finished = !slot.is_server() && cluster_.task(slot.id).done();
  const bool stalled = verdict.stalled > Duration{};
  if (stalled) state_.CountStall(slot);
  if (verdict.timed_out && state_.CountTimeout(slot.id) >= kTimeoutsInARow) {
    return state_.Fail(absl::StrCat(slot.Name(), " timed out ", kTimeoutsInARow,
                                    " times without progress, last on ", cluster_.HostOf(slot),
                                    ": ", verdict.detail,
                                    ". If it needs longer, repeat the command with a larger "
                                    "--step-timeout, or --start-timeout for its first steps"));
  }
  if (verdict.cuts_start) state_.NoteCutStart(slot.id);
  if (!finished || stalled || verdict.cuts_start) state_.RecordReplacement(slot, verdict);
  state_.EndAttempt(slot);
  if (!finished) state_.NumberNextAttempt(slot);
}

bool Attempts::Place() {
  server_has_left_ = false;
  if (waiting_) FinishWaitingMoves();
  gathering_ = gathering_ && AgentsAreStillArriving(cluster_);
  if (waiting_ || (gathering_ && !ServersAgentsHaveArrived(cluster_))) return server_has_left_;
  // The planner must see the shards as they are once a server has left them.
  if (server_has_left_) return true;
  for (MoveGroup& group : PlanMoves(cluster_, ChooseScope())) {
    if (EndServers(group)) {
      CarryOut(group);
    } else if (group.purpose != MoveGroup::Purpose::kOwnPlace) {
      // The later moves may count on this group's, so they are planned anew once it is done.
      waiting_ = std::move(group);
      waiting_since_ = cluster_.clock.now();
      break;
    }
  }
  StartWithoutUnplacedServers();
  return server_has_left_;
}

PlanScope Attempts::ChooseScope() {
  if (gathering_) return PlanScope::kPlaceServers;
  if (!cluster_.StoreIsTrusted()) return PlanScope::kPlaceTasks;
  const auto has_just_waited = [&](Slot slot) {
    if (!IsHomeless(cluster_.attempt(slot))) return false;
    const bool stops_shard = slot.is_server() && !CanSpare(cluster_, slot.id);
    const Moment due = cluster_.view(slot).last_heard + (stops_shard ? Duration{} : kWaitForRoom);
    return due > surveyed_ && due <= cluster_.clock.now();
  };
  if (cluster_.clock.Since(surveyed_) < kSurveyInterval &&
      std::ranges::none_of(cluster_.slots, has_just_waited)) {
    return PlanScope::kUrgentMoves;
  }
  surveyed_ = cluster_.clock.now();
  return PlanScope::kEverything;
}

// False while one of the group's servers must run on. ReviewServer ends one that has been withdrawn
// as soon as it may.
bool Attempts::EndServers(const MoveGroup& group) {
  bool all_ended = true;
  for (const auto& [slot, to] : group.moves) {
    if (!slot.is_server() || !cluster_.attempt(slot).has_machine()) continue;
    if (EachShardHasAnother(cluster_, slot.id))
      server_has_left_ |= Apply(slot, {{pb::Replacement::MOVED, group.reason}});
    all_ended &= !cluster_.attempt(slot).has_machine();
  }
  return all_ended;
}

void Attempts::CarryOut(const MoveGroup& group) {
  for (const auto& [slot, to] : group.moves) {
    if (!slot.is_server() && cluster_.attempt(slot).has_machine()) {
      Apply(slot, {{pb::Replacement::MOVED, group.reason}});
      if (group.purpose == MoveGroup::Purpose::kSpareRoom) state_.SetMovedForSpare(slot.id, true);
    }
    if (!to || !IsHomeless(cluster_.attempt(slot))) continue;
    state_.Assign(slot, *to);
    // Workers may be unable to reach the new domain of a server that has moved there by choice.
    const auto from = slot.is_server() ? cluster_.servers[slot.id].former_machine : std::nullopt;
    if (from && !group.reason.empty() &&
        cluster_.machines[*from].report.domain() != cluster_.machines[*to].report.domain()) {
      state_.AwaitLinkTrial(slot.id);
    }
  }
}

// The moves are given up if their grounds change before all their servers may end.
void Attempts::FinishWaitingMoves() {
  const auto is_possible = [&](const Move& move) {
    const bool must_stay = move.slot.is_server() && cluster_.attempt(move.slot).has_machine() &&
                           !EachShardHasAnother(cluster_, move.slot.id);
    return !must_stay && (!move.to || Accepts(cluster_, cluster_.machines[*move.to], move.slot));
  };
  if (cluster_.clock.Since(waiting_since_) < kOneFault &&
      std::ranges::all_of(waiting_->moves, is_possible)) {
    if (!EndServers(*waiting_)) return;
    CarryOut(*waiting_);
  }
  for (const Move& move : waiting_->moves) {
    if (move.slot.is_server()) pending_.erase(move.slot.id);
  }
  waiting_.reset();
}

void Attempts::StartWithoutUnplacedServers() {
  bool all_placed = true;
  for (ServerId id = 0; id < cluster_.servers.size(); ++id) {
    const Slot slot = Slot::Server(id);
    if (cluster_.attempt(slot).has_machine()) continue;
    if (!gathering_ && StartsWithout(cluster_, id)) state_.NumberNextAttempt(slot);
    all_placed &= cluster_.attempt(slot).number() > 1;
  }
  if (all_placed) state_.NotePlaced();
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
