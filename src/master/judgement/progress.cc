#include "master/judgement/progress.h"

#include <absl/strings/str_format.h>

#include <algorithm>

#include "master/sizing.h"

namespace nightjar {
namespace {

constexpr int kTimesUsual = 2;
// A hang and an honestly long step look alike until the step ends. So many attempts in a row are
// cut off in time to keep the promise; only after that is the work taken to be long.
constexpr uint32_t kHangsInARow = 3;
constexpr int kTimesPredecessor = 4;
constexpr uint32_t kMostRaises = 8;
// Work that honestly takes long is remembered for this many times its length. Start-up does not
// get faster as a job goes on, so that is remembered for good.
constexpr int kForgetting = 100;
constexpr int kNeverForgetting = 1'000'000;
// One task alone loads the previous model, so it has no peers to be compared with.
constexpr Duration kUsualComparison = 2 * kPromise;

// Not every part of a load shows progress, so the whole is given the time that a poor disk needs.
constexpr uint64_t kSlowestLoadBytesPerMs = 20'000;

constexpr std::array<const char*, Stall::kActivities> kDescriptions = {
    "it had not joined the job",
    "it was still reading input or computing",
    "it was still scoring held-out rows",
    "it was still scoring the previous model",
    "it was still reading its disk",
    "its disk had finished no write",
    "it had acknowledged nothing more to its primary",
    "it was still exporting"};

std::optional<Stall> WorkerStall(const Cluster& cluster, TaskIndex id) {
  const WorkerView& worker = cluster.workers[id];
  if (!worker.heard) {
    // One that an earlier master launched may be at work, and only slow to find this master.
    if (!worker.seen || (worker.launched_on == 0 && cluster.task(id).steps() > 0 &&
                         cluster.job.model() != pb::JobSpec::CUSTOM)) {
      return std::nullopt;
    }
    return Stall{Stall::kStarting, cluster.clock.Since(worker.seen_since)};
  }
  const Duration lasted = Millis(worker.report.unaided_ms());
  if (!cluster.task(id).done()) return Stall{Stall::kStep, lasted};
  if (!worker.sent.scoring) return std::nullopt;
  const pb::Split& split = cluster.plan.eval(static_cast<int>(*worker.sent.scoring));
  if (split.purpose() == pb::Split::COMPARISON) return Stall{Stall::kComparing, lasted};
  // The built-in scorers pull for every few thousand rows, as steps do.
  return Stall{cluster.job.model() == pb::JobSpec::CUSTOM ? Stall::kScoring : Stall::kStep, lasted};
}

// An export reports no progress, so it is timed against the shards that have finished. Once tries
// have used up the promise, each further one gets longer.
std::optional<Stall> ExportStall(const Cluster& cluster, const pb::CopyReport& report) {
  const ShardId shard = report.shard();
  // It cannot begin while its commits wait for a backup.
  if (!report.serving() || Millis(report.commit_wait_ms()) > cluster.clock.overdue())
    return std::nullopt;
  if (cluster.phase() != pb::JobStatus::EXPORTING || cluster.shard(shard).has_part() ||
      std::ranges::none_of(cluster.draft.shards(), &pb::ShardState::has_part)) {
    return std::nullopt;
  }
  const Moment last_part = cluster.observed.last_part_exported;
  const Moment tried_since = std::max(last_part, cluster.shards[shard].changed);
  const Duration usual =
      std::max(last_part, tried_since - kPromise) - cluster.observed.export_began;
  return Stall{Stall::kExport,
               std::max(Duration{}, cluster.clock.Since(tried_since + kTimesUsual * usual))};
}

Stall LoadingStall(const Cluster& cluster, Duration lasted) {
  const Duration needed =
      1ms * static_cast<int64_t>(ServerMemoryBytes(cluster.job) / kSlowestLoadBytesPerMs);
  return {Stall::kLoading, std::max(Duration{}, lasted - needed)};
}

// Of a backup that commits wait for, or of a joiner. Broken links are judged elsewhere.
std::optional<Stall> FollowerStall(const Cluster& cluster, const pb::CopyReport& report,
                                   const pb::Member& follower) {
  const ServerView& primary = cluster.servers[cluster.config(report.shard()).primary().server()];
  // It depends on the primary and on the primary's disk, and its own disk is judged by itself.
  const auto disk_waits = [&](const ServerView& server) {
    return Millis(server.report.disk_wait_ms()) > cluster.clock.overdue();
  };
  const ServerView& own = cluster.servers[follower.server()];
  if (!cluster.Responsive(primary) || disk_waits(primary) || disk_waits(own) ||
      Millis(own.report.load_wait_ms()) > cluster.clock.overdue())
    return std::nullopt;
  Duration lasted{};
  bool loading = false;
  if (Contains(report.lagging(), follower)) {
    lasted = std::min(Millis(report.commit_wait_ms()),
                      cluster.clock.Since(cluster.shards[report.shard()].changed));
  }
  for (const pb::CatchUp& joiner : report.catch_up()) {
    if (!(joiner.member() == follower) || joiner.phase() == pb::CatchUp::CONNECTING) continue;
    lasted = Millis(joiner.idle_ms());
    loading = joiner.phase() == pb::CatchUp::LOADING;
  }
  lasted = std::min(lasted, cluster.clock.Since(primary.steady_since));
  return loading ? LoadingStall(cluster, lasted) : Stall{Stall::kFollowing, lasted};
}

// The longest of its stalls.
std::optional<Stall> ServerStall(const Cluster& cluster, ServerId id) {
  const ServerView& server = cluster.servers[id];
  if (!server.heard) return std::nullopt;
  Stall longest{Stall::kSync, Millis(server.report.disk_wait_ms())};
  const auto consider = [&](std::optional<Stall> stall) {
    if (stall && stall->lasted > longest.lasted) longest = *stall;
  };
  // A write that hangs as well is the better evidence.
  if (longest.lasted < kStallLimit / 2)
    consider(Stall{Stall::kLoading, Millis(server.report.load_wait_ms())});
  if (server.loading_since)
    consider(LoadingStall(cluster, cluster.clock.Since(*server.loading_since)));
  for (const ShardId shard : cluster.map.ShardsOf(id)) {
    const pb::CopyReport* report = cluster.ReportInEpoch(shard);
    if (report == nullptr) continue;
    const ServerId primary = cluster.config(shard).primary().server();
    if (primary == id) consider(ExportStall(cluster, *report));
    if (primary != id) consider(FollowerStall(cluster, *report, cluster.Newest(id)));
  }
  return longest;
}

// A successor is on trial until it saves a step, or shows that it only waits for the others: at the
// staleness bound, it can save none while they hang.
bool IsOnTrial(const Cluster& cluster, Slot slot) {
  if (cluster.attempt(slot).stalls() == 0) return false;
  if (slot.is_server()) return true;
  const WorkerView& worker = cluster.workers[slot.id];
  return !(worker.heard && worker.report.joined() && worker.report.waiting() &&
           Millis(worker.report.waited_ms()) >= kStallLimit / 2);
}

// The least time for an attempt after `stalls` others were replaced at the same point.
Duration SuccessorLimit(uint32_t stalls, Stall::Activity activity) {
  if (stalls == 0) return {};
  // A step may honestly take minutes, but a disk that needs as long for one write is of no use.
  if (stalls < kHangsInARow || activity == Stall::kSync) return kUnprovenStallLimit;
  Duration limit = kPromise;
  for (uint32_t raises = std::min(stalls - kHangsInARow + 1, kMostRaises); raises > 0; --raises) {
    limit *= kTimesPredecessor;
  }
  return limit;
}

}  // namespace

Duration CrowdingAllowance(const MachineView& machine) {
  if (machine.load() <= machine.cores()) return {};
  return std::min(kCrowdingPerProcess * (machine.load() - machine.cores()) / machine.cores(),
                  kMostCrowding);
}

std::optional<Stall> StallOf(const Cluster& cluster, Slot slot) {
  if (!MayLaunch(cluster.attempt(slot))) return std::nullopt;
  return slot.is_server() ? ServerStall(cluster, slot.id) : WorkerStall(cluster, slot.id);
}

bool HangsOnWorkingDisk(const ServerView& server) {
  return server.disk_answered && server.last_heard - *server.disk_answered >= kDiskBacklog;
}

Progress::Progress(const Cluster& cluster) : cluster_(cluster), watches_(cluster.slots.size()) {
  Learn(Stall::kSync, {});
  if (cluster.job.model() != pb::JobSpec::CUSTOM) Learn(Stall::kStarting, {});
  peers_[Stall::kComparing].usual.emplace(kNeverForgetting).Observe({}, kUsualComparison);
}

size_t Progress::IndexOf(Slot slot) const {
  return slot.id + (slot.is_server() ? 0 : cluster_.servers.size());
}

void Progress::Learn(Stall::Activity activity, Duration lasted) {
  // Their length depends on the size of a shard, and one that is empty says nothing of the others.
  if (activity == Stall::kLoading || activity == Stall::kFollowing || activity == Stall::kExport)
    return;
  std::optional<RecentMaximum>& usual = peers_[activity].usual;
  if (!usual) usual.emplace(activity == Stall::kStarting ? kNeverForgetting : kForgetting);
  usual->Observe(cluster_.clock.now(), lasted);
}

void Progress::Follow(Slot slot) {
  const pb::AttemptState& attempt = cluster_.attempt(slot);
  const ProcessView& view = cluster_.view(slot);
  const Watch before = watches_[IndexOf(slot)];
  Watch& now = watches_[IndexOf(slot)] = {.attempt = attempt.number(),
                                          .stall = StallOf(cluster_, slot),
                                          .on_trial = IsOnTrial(cluster_, slot)};
  if (before.on_trial && !now.on_trial) cured_at_[slot.role] = cluster_.clock.now();
  const bool was_stalled = before.stall && before.attempt == now.attempt;
  const bool goes_on = was_stalled && now.stall && now.stall->activity == before.stall->activity &&
                       now.stall->lasted >= before.stall->lasted;
  if (now.stall) {
    const Contact& witness =
        view.heard ? static_cast<const Contact&>(view) : *cluster_.MachineOf(slot);
    now.heard = witness.last_heard;
    const Moment since = std::max(witness.steady_since, goes_on ? before.heard : Moment{});
    now.witnessed = std::min(now.stall->lasted, (goes_on ? before.witnessed : Duration{}) +
                                                    std::max(Duration{}, now.heard - since));
  }
  if (!was_stalled || goes_on || !view.heard) return;
  const Stall::Activity activity = before.stall->activity;
  // Only a start that this master ordered was timed from its beginning.
  if (activity == Stall::kStarting && view.launched_on == 0) return;
  // It went on for some time after the last report of it.
  Learn(activity,
        before.witnessed + std::min(before.witnessed, Millis(cluster_.job.report_interval_ms())));
}

void Progress::Survey() {
  at_work_ = {};
  for (Peers& peers : peers_) peers = {peers.usual, 0, {}};
  for (const Slot slot : cluster_.slots) {
    Follow(slot);
    const Watch& watch = watches_[IndexOf(slot)];
    if (!watch.stall) continue;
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
  return stalled >= 2 && 3 * (stalled + (restarting ? 1 : 0)) > 2 * at_work_[slot.role] && !curable;
}

std::optional<Verdict> Progress::Judge(Slot slot, bool awaited) const {
  const Watch& watch = watches_[IndexOf(slot)];
  if (watch.witnessed < kStallLimit) return std::nullopt;
  const Stall::Activity activity = watch.stall->activity;
  const Peers& peers = peers_[activity];
  const bool common = SharesCause(slot, *watch.stall);
  // A server's successor can show nothing while its peers are hung, so servers have no probe.
  if (common && !slot.is_server() && peers.probe != slot) return std::nullopt;

  const ListeningClock& clock = cluster_.clock;
  const Duration usual = peers.usual ? peers.usual->At(clock.now()) : Duration{};
  const bool proven = peers.usual && awaited && !common;
  const Duration inherited = SuccessorLimit(cluster_.attempt(slot).stalls(), activity);
  // Late reports hint at a busy cluster, which cannot explain why a later write has finished.
  const bool overtaken = slot.is_server() && HangsOnWorkingDisk(cluster_.servers[slot.id]);
  const Duration lateness = overtaken ? Duration{} : clock.lateness();
  // The longer limits already use all that the promise leaves, so lateness does not add to them.
  const Duration limit = std::max({std::max(kStallLimit, kTimesUsual * usual) + 2 * lateness,
                                   proven ? Duration{} : kUnprovenStallLimit, inherited}) +
                         CrowdingAllowance(*cluster_.MachineOf(slot));
  if (watch.witnessed < limit) return std::nullopt;
  return Verdict{
      .cause = activity == Stall::kSync ? pb::Replacement::DISK_FAILED : pb::Replacement::HUNG,
      .detail =
          absl::StrFormat("%s after %.1f s", kDescriptions[activity], Seconds(watch.witnessed)),
      .stalled = watch.witnessed};
}

}  // namespace nightjar
