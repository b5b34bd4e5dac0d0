#include "core/master/judgement/progress.h"

#include <absl/strings/str_format.h>

#include <algorithm>

#include "core/master/judgement/placement.h"
#include "core/master/judgement/step_timeout.h"

namespace nightjar {
namespace {

constexpr int kTimesUsual = 2;
// A hang and an honestly long step look alike until the step ends. This number of attempts in a row
// are cut off in time to keep the promise. Only then is the work taken to be long.
constexpr uint32_t kHangsInARow = 3;
// Work that honestly takes long is remembered for this many times its length. Start-up does not
// get faster as a job goes on, so that is remembered for good.
constexpr int kForgetting = 100;
constexpr int kNeverForgetting = 1'000'000;
// One task alone loads the previous model, so it has no peers to be compared with.
constexpr Duration kUsualComparison = 2 * kPromise;
// A worker repeats an unanswered read after 15 and 35 s, so the next try is its successor's.
constexpr Duration kLongestAnswer = 55s;

// A successor is on trial until it saves a step, or shows that it only waits for the others: at the
// staleness bound, it can save none while they hang. In scoring, the trial goes with the split.
bool IsOnTrial(const Cluster& cluster, Slot slot) {
  const pb::AttemptState& attempt = cluster.attempt(slot);
  if (slot.is_server()) return attempt.stalls() > 0;
  const WorkerView& worker = cluster.workers[slot.id];
  if (worker.sent.scoring) return cluster.observed.scoring_stalls.contains(*worker.sent.scoring);
  if (attempt.stalls() == 0) return false;
  if (cluster.task(slot.id).done()) return attempt.has_machine() && !worker.report.joined();
  return !(worker.heard && worker.report.joined() && worker.report.waiting() &&
           Millis(worker.report.waited_ms()) >= kStallLimit / 2);
}

// Computing may honestly take minutes, but storage that gives nothing for as long has failed.
bool AwaitsStorage(Stall::Activity activity) {
  return activity == Stall::kReading || activity == Stall::kSync;
}

// These activities show progress piece by piece. One piece may include the first contact with
// remote storage, so their first limit is a rung higher.
bool ComesInPieces(Stall::Activity activity) {
  return activity == Stall::kLoading || activity == Stall::kExport;
}

// Until a disk's first slow write ends, it looks like a hang. That write gets as long as the later
// ones do, unless the agent's trial has shown that the disk is quick.
bool MayBeOnlySlow(const ServerView& server, const Stall& stall) {
  if (stall.activity != Stall::kSync && stall.activity != Stall::kLoading) return false;
  if (WritesSlowly(server)) {
    const bool syncs = stall.activity == Stall::kSync;
    return stall.lasted - Millis(syncs ? server.report.disk_advanced_ms() : 0) < kPromise;
  }
  return stall.activity == Stall::kSync && stall.lasted < kOneFault &&
         (WritesSlowly(server, kPromise) || !HangsOnWorkingDisk(server));
}

// The server's disk may be slow, and not hung. Replacing the server would not help: its successor
// would get the same disk, and one of its shards lacks the two quick replicas that could commit
// meanwhile.
bool IsSlowButNeeded(const Cluster& cluster, ServerId id, const Stall& stall) {
  if (!MayBeOnlySlow(cluster.servers[id], stall)) return false;
  const auto needs_it = [&](ShardId shard) {
    const auto stands_in = [&](const pb::Member& member) {
      return cluster.Usable(shard, member) && HasQuickDisk(cluster.servers[member.server()]);
    };
    return std::ranges::count_if(cluster.config(shard).in_sync(), stands_in) < 2;
  };
  return std::ranges::any_of(cluster.map.ShardsOf(id), needs_it) &&
         !HasUntriedMachine(cluster, Slot::Server(id));
}

// Frames are still reaching the server, though slowly. A successor would have the same link, and
// more to take in.
bool HasSlowLinkAndNoOther(const Cluster& cluster, ServerId id, const Stall& stall) {
  return stall.activity == Stall::kFollowing && cluster.servers[id].report.link_is_slow() &&
         !HasUntriedMachine(cluster, Slot::Server(id));
}

}  // namespace

Duration HangLimit(uint32_t stalls) {
  if (stalls >= kHangsInARow) return kPromise * (4 << 2 * std::min(stalls - kHangsInARow, 7U));
  return std::array{kStallLimit, (kStallLimit + kOneFault) / 2, kUnprovenStallLimit}[stalls];
}

Duration CrowdingAllowance(const MachineView& machine) {
  if (machine.load() <= machine.cores()) return {};
  return std::min(kCrowdingPerProcess * (machine.load() - machine.cores()) / machine.cores(),
                  kMostCrowding);
}

bool HangsOnWorkingDisk(const ServerView& server) {
  return server.disk_answered && server.last_heard - *server.disk_answered >= kDiskBacklog;
}

Progress::Progress(const Cluster& cluster) : cluster_(cluster) {
  for (const auto activity : {Stall::kStarting, Stall::kReading, Stall::kStep, Stall::kSync}) {
    Learn(activity, {});
  }
  peers_[Stall::kComparing].usual.emplace(kNeverForgetting).Observe({}, kUsualComparison);
}

size_t Progress::IndexOf(Slot slot) const {
  return slot.id + (slot.is_server() ? 0 : cluster_.servers.size());
}

void Progress::Learn(Stall::Activity activity, Duration lasted) {
  // One shard may be empty and load at once, which says nothing of how long the others need.
  if (activity == Stall::kLoading || activity == Stall::kFollowing) return;
  const Moment now = cluster_.clock.now();
  Peers& peers = peers_[activity];
  if (!peers.usual)
    peers.usual.emplace(activity == Stall::kStarting ? kNeverForgetting : kForgetting);
  if (!AwaitsStorage(activity)) return peers.usual->Observe(now, lasted);
  // A wait for storage is usual only if it comes again. Waits that overlap are one outage.
  const Duration earlier = peers.longest_wait.At(now);
  if (now - lasted >= peers.longest_wait.observed_at()) {
    peers.usual->Observe(now, std::min({lasted, earlier, kUnprovenStallLimit / kTimesUsual}));
  }
  peers.longest_wait.Observe(now, lasted);
}

// How often the attempt's work has been cut off, also in other tasks.
uint32_t Progress::TriesOf(Slot slot) const {
  uint32_t tries = cluster_.attempt(slot).stalls();
  if (slot.is_server()) return tries;
  const std::optional<uint32_t>& scoring = cluster_.workers[slot.id].sent.scoring;
  const auto& stalls = cluster_.observed.scoring_stalls;
  const auto split = scoring ? stalls.find(*scoring) : stalls.end();
  return split == stalls.end() ? tries : std::max(tries, split->second);
}

void Progress::Follow(Slot slot) {
  const pb::AttemptState& attempt = cluster_.attempt(slot);
  const ProcessView& view = cluster_.view(slot);
  const Watch before = watches_[IndexOf(slot)];
  Watch& now = watches_[IndexOf(slot)] = {.attempt = attempt.number(),
                                          .stalls = attempt.stalls(),
                                          .stall = StallOf(cluster_, slot),
                                          .on_trial = IsOnTrial(cluster_, slot)};
  now.has_work =
      slot.is_server() || !cluster_.task(slot.id).done() || cluster_.workers[slot.id].sent.scoring;
  if (before.on_trial && before.has_work && !now.on_trial && now.stalls <= before.stalls)
    cured_at_[slot.role] = cluster_.clock.now();
  const bool was_stalled = before.stall && before.attempt == now.attempt;
  const bool goes_on = was_stalled && now.stall && now.stall->activity == before.stall->activity &&
                       now.stall->lasted >= before.stall->lasted;
  if (now.stall) {
    const Contact& witness =
        view.heard ? static_cast<const Contact&>(view) : *cluster_.MachineOf(slot);
    now.heard = witness.last_heard;
    now.rested = witness.rested;
    const Moment since = std::max(witness.steady_since, goes_on ? before.heard : Moment{});
    Duration added = std::max(Duration{}, now.heard - since);
    // The user's timeouts run on while the master waits for the store. The others are so short
    // that a disk which stalls under both the store and the job would set them off.
    if (goes_on && witness.steady_since < before.heard &&
        IsUsersWork(cluster_.job, slot, now.stall->activity)) {
      added += now.rested - before.rested;
    }
    now.witnessed = std::min(now.stall->lasted, (goes_on ? before.witnessed : Duration{}) + added);
  }
  if (!was_stalled || goes_on || !view.heard) return;
  const Stall::Activity activity = before.stall->activity;
  // Only a start that this master ordered was timed from its beginning.
  if (activity == Stall::kStarting && view.launched_on == 0) return;
  // The server has only lost the lead. Its export still hangs, so it has no length to learn from.
  if (activity == Stall::kExport && OutlastsCutExport(cluster_, slot.id)) return;
  // The work went on for up to a report's interval after the last report that showed it.
  const Duration lasted =
      before.witnessed + std::min(before.witnessed, Millis(cluster_.job.report_interval_ms()));
  Learn(activity, lasted);
}

void Progress::Survey() {
  watches_.resize(cluster_.slots.size());
  at_work_ = {};
  for (Peers& peers : peers_) peers = {peers.usual, peers.longest_wait, 0, {}};
  for (const Slot slot : cluster_.slots) {
    Follow(slot);
    const Watch& watch = watches_[IndexOf(slot)];
    // When reports are seldom, the processes that have just reported stand for all the others.
    const ProcessView& view = cluster_.view(slot);
    if (!watch.stall || (view.slack > Duration{} && !cluster_.IsFresh(view))) continue;
    ++at_work_[slot.role];
    if (!slot.is_server() && cluster_.task(slot.id).steps() > 0) Learn(Stall::kStep, {});
    if (watch.stall->lasted < kStallLimit / 2) continue;
    Peers& peers = peers_[watch.stall->activity];
    ++peers.stalled;
    if (!peers.probe) peers.probe = slot;
  }
  // An attempt on trial stays the probe, or an outage would have them all replaced in turn.
  for (const Slot slot : cluster_.slots) {
    if (!watches_[IndexOf(slot)].on_trial) continue;
    for (Peers& peers : peers_) {
      if (peers.probe && peers.probe->role == slot.role) peers.probe = slot;
    }
  }
}

// Verdicts in series share one deadline, or their limits would add up to more than the promise.
bool Progress::IsPastDeadline(Slot slot) const {
  const std::vector<Moment>& advanced = cluster_.observed.task_advanced;
  const Moment since = slot.is_server() ? std::ranges::max(advanced) : advanced[slot.id];
  // Without a fault, a task also stands still while it waits for a slower one.
  return cluster_.observed.last_repair >= since && cluster_.phase() != pb::JobStatus::EXPORTING &&
         cluster_.clock.Since(since) >= kSeriesLimit;
}

// Nearly all are stalled alike, as in an outage of the input's storage, and no replacement has yet
// been seen to help.
bool Progress::SharesCause(Slot slot, const Stall& stall) const {
  if (slot.is_server() && HangsOnWorkingDisk(cluster_.servers[slot.id])) return false;
  const uint32_t stalled = peers_[stall.activity].stalled;
  const std::optional<Moment>& cured = cured_at_[slot.role];
  const bool curable = cured && cluster_.clock.Since(*cured) >= kStallLimit / 2 &&
                       cluster_.clock.Since(*cured) + kStallLimit < stall.lasted;
  const Slot probe = peers_[stall.activity].probe.value_or(slot);
  const Watch& tried = watches_[IndexOf(probe)];
  const bool restarting =
      tried.on_trial && (!tried.stall || tried.stall->activity != stall.activity ||
                         tried.stall->lasted < kStallLimit / 2);
  const size_t at_work =
      stall.activity == Stall::kExport ? cluster_.shards.size() : at_work_[slot.role];
  return stalled >= 2 && size_t{3} * (stalled + (restarting ? 1 : 0)) > 2 * at_work && !curable;
}

// Every attempt stands on one ladder of limits. Each predecessor that hung at the same point puts
// it a rung higher, and the less there is to go by, the higher it starts.
Duration Progress::LeastLimit(Slot slot, Stall::Activity activity, bool urgent) const {
  // An export passes to another server with the lead, so its tries are counted for the whole job.
  const uint32_t tries =
      activity == Stall::kExport ? cluster_.observed.export_stalls : TriesOf(slot);
  if (urgent && tries < kHangsInARow && IsPastDeadline(slot)) return {};
  constexpr uint32_t kUnproven = kHangsInARow - 1;  // The last rung within the promise.
  const bool has_usual = peers_[activity].usual.has_value();
  const uint32_t first = !urgent                   ? kUnproven
                         : ComesInPieces(activity) ? 1
                         : has_usual               ? 0
                                                   : kUnproven;
  return HangLimit(std::max(first, AwaitsStorage(activity) ? std::min(tries, kUnproven) : tries));
}

Duration Progress::Limit(Slot slot, const Watch& watch, bool urgent) const {
  const ListeningClock& clock = cluster_.clock;
  const Peers& peers = peers_[watch.stall->activity];
  const Duration usual = peers.usual ? peers.usual->At(clock.now()) : Duration{};
  // Once a new attempt has not helped, or a long wait has ended by itself, storage may be slow.
  const bool awaits_slow_storage =
      watch.stall->activity == Stall::kReading &&
      cluster_.workers[slot.id].report.awaits_answer() &&
      (TriesOf(slot) > 0 || peers.longest_wait.At(clock.now()) >= kStallLimit);
  const Duration least =
      awaits_slow_storage ? kLongestAnswer : LeastLimit(slot, watch.stall->activity, urgent);
  // Late reports suggest a busy cluster, and so raise the limit, with two exceptions. Load cannot
  // explain a write that hangs while a later one has finished. And past the deadline, the promise
  // leaves no time for more patience.
  const bool overtaken = slot.is_server() && HangsOnWorkingDisk(cluster_.servers[slot.id]);
  const Duration lateness = overtaken || least == Duration{} ? Duration{} : clock.lateness();
  // An outage does not end for everybody at the same moment.
  const bool in_outage = clock.Since(peers.longest_wait.observed_at()) < watch.witnessed;
  // The higher rungs already use all that the promise leaves, so lateness does not add to them.
  return std::max({std::max(kStallLimit, kTimesUsual * usual) + 2 * lateness, least,
                   in_outage ? peers.longest_wait.At(clock.now()) + kStallLimit : Duration{}}) +
         CrowdingAllowance(*cluster_.MachineOf(slot));
}

// The built-in trainers compute or read all through a step.
bool Progress::IsIdleTooLong(Slot slot, const Watch& watch) const {
  if (watch.stall->activity != Stall::kStep) return false;
  return std::min(watch.witnessed, Millis(cluster_.workers[slot.id].report.idle_ms())) >=
         kIdleLimit + CrowdingAllowance(*cluster_.MachineOf(slot));
}

std::optional<Verdict> Progress::Judge(Slot slot, bool awaited) const {
  const Watch& watch = watches_[IndexOf(slot)];
  if (watch.stall && IsUsersWork(cluster_.job, slot, watch.stall->activity)) {
    return JudgeByTimeout(cluster_, slot.id, watch.stall->activity, watch.witnessed,
                          IsPastDeadline(slot));
  }
  if (watch.witnessed < kStallLimit) return std::nullopt;
  const Stall::Activity activity = watch.stall->activity;
  const bool common = SharesCause(slot, *watch.stall);
  // A server's successor can show nothing while its peers are hung, so servers have no probe.
  if (common && !slot.is_server() && peers_[activity].probe != slot) return std::nullopt;
  if (slot.is_server() && (IsSlowButNeeded(cluster_, slot.id, *watch.stall) ||
                           HasSlowLinkAndNoOther(cluster_, slot.id, *watch.stall))) {
    return std::nullopt;
  }
  // Exports are cut off one at a time, since the fault may be in the storage that all write to.
  const bool exports = activity == Stall::kExport;
  const Observations& observed = cluster_.observed;
  if (exports && observed.export_stalls > 0 &&
      cluster_.clock.Since(observed.last_export_stall) < HangLimit(observed.export_stalls)) {
    return std::nullopt;
  }
  if (watch.witnessed < Limit(slot, watch, (awaited || exports) && !common) &&
      !IsIdleTooLong(slot, watch)) {
    return std::nullopt;
  }
  // This export hung together with one that was cut off, and a part has been written since then. So
  // storage works, and all such exports are cut off at once. But if this server is a shard's last
  // replica, the other replicas first get time to come back.
  const bool follows =
      exports && observed.export_stalls == 0 && OutlastsCutExport(cluster_, slot.id);
  const bool is_last = follows && cluster_.ReplicasWithout(slot.id) == 0;
  if (is_last && cluster_.clock.Since(observed.last_export_stall) < kOneFault) return std::nullopt;
  return Verdict{
      .cause = activity == Stall::kSync ? pb::Replacement::DISK_FAILED : pb::Replacement::HUNG,
      .detail = absl::StrFormat("%s after %.1f s", Describe(activity), Seconds(watch.witnessed)),
      .stalled = watch.witnessed,
      .in_export = exports && (!follows || is_last)};
}

}  // namespace nightjar
