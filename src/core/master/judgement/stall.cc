#include "core/master/judgement/stall.h"

#include <algorithm>

namespace nightjar {
namespace {

constexpr std::array<const char*, Stall::kActivities> kDescriptions = {
    "it had not joined the job",
    "it had received no input",
    "it was still reading input or computing",
    "it was still scoring held-out rows",
    "it was still scoring the previous model",
    "its load had made no progress",
    "its disk had finished no write",
    "it had acknowledged nothing more to its primary",
    "its export had made no progress"};

std::optional<Stall> WorkerStall(const Cluster& cluster, TaskIndex id) {
  const WorkerView& worker = cluster.workers[id];
  if (!worker.heard) {
    // One that an earlier master launched may be at work, and only slow to find this master.
    if (!worker.seen ||
        (worker.launched_on == 0 && cluster.task(id).steps() > 0 && !cluster.job.custom_worker())) {
      return std::nullopt;
    }
    return Stall{Stall::kStarting, cluster.clock.Since(StartCountsFrom(cluster, id))};
  }
  const Duration lasted = Millis(worker.report.unaided_ms());
  const bool done = cluster.task(id).done();
  if (done && !worker.sent.scoring) return std::nullopt;
  if (worker.report.awaits_input()) return Stall{Stall::kReading, lasted};
  if (!done) return Stall{Stall::kStep, lasted};
  if (cluster.plan.scoring[*worker.sent.scoring].compares) return Stall{Stall::kComparing, lasted};
  // The built-in scorers pull for every few thousand rows, as steps do.
  return Stall{cluster.job.custom_worker() ? Stall::kScoring : Stall::kStep, lasted};
}

Duration ArrivedFor(const pb::ReplicaReport& report, const pb::Member& follower) {
  for (int i = 0; i < std::min(report.lagging_size(), report.arrived_for_ms_size()); ++i) {
    if (report.lagging(i) == follower) return Millis(report.arrived_for_ms(i));
  }
  return {};
}

// Of a backup that commits wait for, or of a joiner. Broken links are judged elsewhere.
std::optional<Stall> FollowerStall(const Cluster& cluster, const pb::ReplicaReport& report,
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
  // The follower has the entry, so its answer is queued on the primary's slow link.
  const pb::ReplicaReport* replica = cluster.ReplicaOf(report.shard(), follower.server());
  if (primary.report.link_is_slow() && replica != nullptr &&
      replica->last().index() > report.committed()) {
    return std::nullopt;
  }
  Duration lasted{};
  if (Contains(report.lagging(), follower)) {
    lasted = std::min(Millis(report.commit_wait_ms()) - ArrivedFor(report, follower),
                      cluster.clock.Since(cluster.shards[report.shard()].changed));
  }
  for (const pb::CatchUp& joiner : report.catch_up()) {
    // Before that it loads, and reports on that itself.
    if (joiner.member() == follower && joiner.phase() >= pb::CatchUp::SNAPSHOT)
      lasted = Millis(joiner.idle_ms());
  }
  // The primary's report may be older than the write that the wait was for.
  for (const ServerView* server : {&primary, &own}) {
    if (server->report.has_since_slow_write_ms())
      lasted = std::min(lasted, Millis(server->report.since_slow_write_ms()));
  }
  return Stall{Stall::kFollowing, std::min(lasted, cluster.clock.Since(primary.steady_since))};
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
  for (const ShardId shard : cluster.map.ShardsOf(id)) {
    const pb::ReplicaReport* report = cluster.ReportInEpoch(shard);
    if (report == nullptr) continue;
    const ServerId primary = cluster.config(shard).primary().server();
    if (primary != id) {
      consider(FollowerStall(cluster, *report, cluster.Newest(id)));
    } else if (!cluster.shard(shard).has_part()) {
      consider(Stall{Stall::kExport, Millis(report->export_wait_ms())});
    }
  }
  return longest;
}

bool OutlastsCut(const Cluster& cluster, ServerId server, const pb::ReplicaReport& replica) {
  const Moment cut = cluster.observed.last_export_stall;
  const Duration wait = Millis(replica.export_wait_ms());
  return cut > Moment{} && wait >= kStallLimit &&
         cluster.servers[server].last_heard - wait <= cut - kStallLimit / 2;
}

}  // namespace

Moment StartCountsFrom(const Cluster& cluster, TaskIndex id) {
  const WorkerView& worker = cluster.workers[id];
  const MachineView& machine = *cluster.MachineOf(Slot::Worker(id));
  const bool waits_turn =
      (worker.seen && worker.seen->pid() == 0) || machine.load() > machine.cores();
  return std::max(worker.seen ? worker.seen_since : worker.last_heard,
                  waits_turn ? machine.start_advanced : Moment{});
}

std::optional<Stall> StallOf(const Cluster& cluster, Slot slot) {
  if (!MayLaunch(cluster.attempt(slot))) return std::nullopt;
  return slot.is_server() ? ServerStall(cluster, slot.id) : WorkerStall(cluster, slot.id);
}

bool WritesSlowly(const ServerView& server, Duration lately) {
  return server.report.has_since_slow_write_ms() &&
         Millis(server.report.since_slow_write_ms()) < lately;
}

// A slow disk may be idle, and so finish nothing, for as long as its shards wait for another.
bool HasQuickDisk(const ServerView& server) {
  return !WritesSlowly(server, kPromise) && Millis(server.report.disk_wait_ms()) < kOverdueWrite;
}

bool OutlastsCutExport(const Cluster& cluster, ServerId server) {
  return std::ranges::any_of(cluster.servers[server].report.replicas(), [&](const auto& replica) {
    return OutlastsCut(cluster, server, replica);
  });
}

bool ExportShouldMove(const Cluster& cluster, ShardId shard) {
  const ServerId server = cluster.config(shard).primary().server();
  const pb::ReplicaReport* report = cluster.PrimaryReport(shard);
  if (cluster.shard(shard).has_part() || report == nullptr || !OutlastsCutExport(cluster, server))
    return false;
  // Until the cut has helped, the storage may only be slow, and a move would throw work away.
  const auto redone = [&](ShardId cut) { return cluster.shard(cut).has_part(); };
  return !OutlastsCut(cluster, server, *report) ||
         std::ranges::any_of(cluster.observed.cut_exports, redone);
}

const char* Describe(Stall::Activity activity) { return kDescriptions[activity]; }

}  // namespace nightjar
