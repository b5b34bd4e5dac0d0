#include "core/master/safety/attempts.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "core/master/judgement/placement.h"
#include "core/master/judgement/relief.h"
#include "core/master/judgement/room.h"
#include "core/master/judgement/seats.h"
#include "core/master/judgement/step_timeout.h"
#include "core/master/safety/ending.h"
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

// The server's disk has failed again and again, and every machine with room has been in trouble.
bool HasOnlyBadDisks(const Cluster& cluster, Slot slot) {
  if (!slot.is_server() || cluster.attempt(slot).crashes() < 3) return false;
  const std::optional<MachineId>& former = cluster.servers[slot.id].former_machine;
  return former && cluster.machines[*former].disk_failed && !AwaitedDisk(cluster, slot.id) &&
         !HasBlamelessMachine(cluster, slot);
}

bool WasMovedForSpare(const Cluster& cluster, Slot slot) {
  return !slot.is_server() && cluster.observed.moved_for_spare.contains(slot.id);
}

// The task has failed twice, and the best machine with room for it is in trouble. A task that was
// healthy until it moved for a spare waits for no second failure, and tries no other new machine.
bool WorkerHasNoHealthyMachine(const Cluster& cluster, Slot slot) {
  const pb::AttemptState& attempt = cluster.attempt(slot);
  const bool was_moved = WasMovedForSpare(cluster, slot);
  const uint32_t failures = attempt.crashes() + attempt.kills() + attempt.timeouts();
  if (slot.is_server() || (!was_moved && failures < 2) || MayShedTask(cluster)) return false;
  const std::optional<MachineId> best = Placer(cluster).Choose(slot);
  if (!best) return false;
  const MachineView& machine = cluster.machines[*best];
  if (was_moved) return InTrouble(cluster, machine) || !machine.trained;
  // Where workers have trained, a timeout or a kill says little about the machine.
  return InTrouble(cluster, machine) && (!machine.trained || attempt.crashes() >= 2);
}

bool HasScorer(const Cluster& cluster) {
  return std::ranges::any_of(cluster.machines, [](const auto& each) { return each.workers > 0; });
}

}  // namespace

void Attempts::Replace(size_t scorers_wanted) {
  liveness_.Survey();
  for (ServerId id = 0; id < cluster_.servers.size(); ++id) {
    if (const auto cause = FindOtherRelease(cluster_, id)) return state_.Fail(*cause);
    TrackWholeness(id);
    ReviewServer(id);
  }
  if (!cluster_.StoreIsTrusted()) return;
  const bool workers_can_be_placed = CanPlace(cluster_, Slot::Worker(0));
  // A task that leaves gets a machine even without memory, so a drain moves only those that fit.
  // The others go on where they are.
  int64_t lodgings =
      IsElastic(cluster_.job) ? FreeLodgings(cluster_, cluster_.job.workers()) : INT64_MAX;
  for (TaskIndex id = 0; id < cluster_.workers.size(); ++id) {
    const std::optional<Decision> decision =
        DecideOnWorker(cluster_, liveness_, id, workers_can_be_placed && lodgings > 0);
    if (decision && !cluster_.task(id).done()) --lodgings;
    if (decision) Apply(Slot::Worker(id), *decision);
  }
  if (state_.reach().Advance(cluster_.clock.now())) DoubtCutMachines();
  MendLinks();
  SurveyLinks();
  for (const auto& [machine, server] : links_.TakeDoubts()) state_.DoubtLink(machine, server);
  KeepScorers(scorers_wanted);
  LeaveSlowMachine();
  if (gathering_) return;
  MakeRoom();
  if (rearranging_) return;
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

void Attempts::ReviewServer(ServerId id) {
  std::optional<Decision> decision = DecideOnServer(cluster_, liveness_, id);
  state_.SetAside(id, decision && decision->sets_aside);
  if (!decision && making_way_ == id) return;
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
    room_sought_ = {};  // Or its successor would be placed first.
    if (CrashedTooOften(cluster_, slot, verdict)) {
      return state_.Fail(absl::StrCat(slot.Name(), " failed ", attempt.crashes(),
                                      " times without progress, last on ", cluster_.HostOf(slot),
                                      ": ", verdict.detail));
    }
  }
  if (verdict.cause == pb::Replacement::KILLED) state_.CountKill(slot);
  if (verdict.never_ran) state_.NoteFailedLaunch(slot);
  const bool move_failed = WasMovedForSpare(cluster_, slot) &&
                           verdict.cause != pb::Replacement::MOVED &&
                           verdict.cause != pb::Replacement::MACHINE_LOST;
  if (move_failed) state_.NoteFailedMoveForSpare();
  if (move_failed || (!verdict.cuts_start && BlamesMachine(cluster_, slot, verdict))) {
    state_.BlameMachine(attempt.machine(), verdict);
    if (!slot.is_server()) room_sought_ = {};
  }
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

void Attempts::Place() {
  if (rearranging_) return;
  gathering_ = gathering_ && AgentsAreStillArriving(cluster_);
  if (gathering_ && !ServersAgentsHaveArrived(cluster_)) return;
  Placer placer(cluster_);
  bool servers_placed = true;
  std::vector<Slot> homeless = HomelessByNeed(cluster_);
  const auto is_needed = [&](Slot slot) { return IsNeeded(cluster_, slot.id); };
  const auto workers = std::ranges::find_if_not(homeless, &Slot::is_server);
  for (auto next = homeless.begin(); next != homeless.end(); ++next) {
    // A server may no longer be needed, now that a peer has a place.
    if (next < workers && cluster_.draft.opened()) {
      const auto needed = std::find_if(next, workers, is_needed);
      if (needed != workers) std::rotate(next, needed, needed + 1);
    }
    const Slot slot = *next;
    if (!slot.is_server() && servers_placed) state_.NotePlaced();
    if (!slot.is_server() && gathering_) return;
    const pb::AttemptState& attempt = cluster_.attempt(slot);
    // At the start, workers could use up the memory that a server is still to get.
    const bool is_first = attempt.number() == 1 || cluster_.job.has_base();
    if (!slot.is_server() && !servers_placed && is_first &&
        cluster_.draft.shards(0).in_sync_disks().empty()) {
      return;
    }
    if (cluster_.clock.Since(cluster_.view(slot).last_heard) < LaunchDelay(cluster_, slot))
      continue;
    std::optional<MachineId> machine = placer.Choose(slot);
    if (!slot.is_server()) machine = ChooseLodging(cluster_, slot.id, machine);
    if (machine) {
      if (slot.is_server() && WouldCrowdOutTasks(cluster_, slot.id, *machine)) continue;
      state_.Assign(slot, *machine);
    } else if (slot.is_server()) {
      if (!gathering_ && StartsWithout(cluster_, slot.id)) state_.NumberNextAttempt(slot);
      servers_placed &= attempt.number() > 1;
    } else {
      return FreeFinishedTasksRoom();  // Workers are alike, so none of the others fits either.
    }
  }
}

// A slot first waits for a while, since its machine may only be restarting.
void Attempts::MakeRoom() {
  const bool is_due = making_way_ || cluster_.clock.Since(room_sought_) >= kWitnessedLimit;
  if (!cluster_.draft.opened() || !is_due) return;
  if (making_way_) pending_.erase(*std::exchange(making_way_, std::nullopt));
  if (rearranging_) return Rearrange(*std::exchange(rearranging_, std::nullopt));
  room_sought_ = cluster_.clock.now();
  bool is_stuck = false;
  for (const Slot slot : HomelessByNeed(cluster_)) {
    const Duration waited = cluster_.clock.Since(cluster_.view(slot).last_heard);
    const bool lacks_room =
        waited >= std::max(kStallLimit, LaunchDelay(cluster_, slot)) && !CanPlace(cluster_, slot);
    if (!(lacks_room || HasOnlyBadDisks(cluster_, slot) ||
          WorkerHasNoHealthyMachine(cluster_, slot)) ||
        (!slot.is_server() && cluster_.task(slot.id).done() && HasScorer(cluster_))) {
      continue;
    }
    const std::optional<Clearance> plan = PlanClearance(cluster_, slot);
    is_stuck |= !plan && lacks_room && (!slot.is_server() || IsNeeded(cluster_, slot.id));
    if (!plan && !slot.is_server()) break;
    if (!plan || (!lacks_room && cluster_.machines[plan->machine].trouble)) continue;
    const Verdict verdict{pb::Replacement::MOVED, slot.Name() + " needs its room"};
    const bool is_spare = slot.is_server() && !IsNeeded(cluster_, slot.id);
    for (const auto& [leaver, to] : plan->evictions) {
      if (!Apply(leaver, {verdict, to})) return;
      if (is_spare && !leaver.is_server()) state_.NoteMoveForSpare(leaver.id);
      // The plan is made anew until the server may end, and only then does anything move.
      if (leaver.is_server() && pending_.contains(leaver.id)) {
        making_way_ = leaver.id;
        return;
      }
    }
    state_.Assign(slot, plan->machine);
  }
  if (!is_stuck || cluster_.clock.Since(rearrangement_sought_) < kSurveyInterval) return;
  rearrangement_sought_ = cluster_.clock.now();
  if (std::optional<Rearrangement> plan = PlanRearrangement(cluster_)) Rearrange(*std::move(plan));
}

// A plan is dropped if its grounds change before all its leavers may end.
void Attempts::Rearrange(Rearrangement plan) {
  const auto is_open = [&](const auto& arrival) {
    return Accepts(cluster_, cluster_.machines[arrival.second], Slot::Server(arrival.first));
  };
  if (cluster_.clock.Since(rearrangement_sought_) >= kOneFault ||
      !std::ranges::all_of(plan.arrivals, is_open)) {
    return;
  }
  const Verdict verdict{pb::Replacement::MOVED, "the job needs its room"};
  for (const pb::Member& leaver : plan.leavers) {
    if (!cluster_.IsCurrent(leaver)) continue;
    if (!EachShardHasAnother(cluster_, leaver.server()) ||
        !Apply(Slot::Server(leaver.server()), {verdict}))
      return;
    if (!pending_.contains(leaver.server())) continue;
    making_way_ = leaver.server();
    rearranging_ = std::move(plan);
    return;
  }
  for (const auto& [server, machine] : plan.arrivals) state_.Assign(Slot::Server(server), machine);
  const Needs needs(cluster_.job);
  for (const auto& [server, id] : plan.arrivals) {
    const MachineView& machine = cluster_.machines[id];
    for (TaskIndex task = 0; task < cluster_.workers.size(); ++task) {
      const Slot worker = Slot::Worker(task);
      if (cluster_.MachineOf(worker) == &machine &&
          !HasRoom(machine, worker, Occupancy(cluster_.job, machine), needs)) {
        Apply(worker, {verdict});
      }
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
