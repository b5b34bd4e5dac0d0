#include "core/master/judgement/leadership.h"

#include <algorithm>
#include <tuple>

#include "core/master/judgement/pace.h"
#include "core/master/judgement/placement.h"
#include "core/master/judgement/probation.h"
#include "core/master/judgement/stall.h"

namespace nightjar {
namespace {

constexpr Duration kSlowJoinerWait = 4s;
constexpr Duration kLeastLead = 3s;
constexpr double kClearlyLessStrain = 0.8;

// Reasons not to let a replica lead, gravest first.
struct Doubts {
  bool silent;
  bool unreadable;
  bool draining;
  bool lacks_out;     // The primary writes the shard's parts of save points and of the model.
  bool export_hangs;  // Another export would wait behind that one.
  bool slow;
  bool in_trouble;
  bool slow_link;   // Frames reach it slowly, for which the sender's link may be to blame.
  bool catches_up;  // On another shard.
  bool strained;    // Its machine loses too much time to its host, or lately did.
  bool crowded;     // Its machine leads another shard.
  auto rank() const {
    return std::tuple(silent, unreadable, draining, lacks_out, export_hangs, slow,
                      in_trouble || slow_link, catches_up, strained, crowded);
  }
  bool only_about_load() const {
    return rank() <= Doubts{.strained = true, .crowded = true}.rank();
  }
};

// In a ring every server leads a shard of its own, so this says nothing there.
bool LeadsAnotherShard(const Cluster& cluster, const MachineView& machine, ServerId server) {
  return cluster.map.spread() && std::ranges::any_of(machine.servers, [&](ServerId other) {
           const pb::ShardConfig& config = cluster.config(cluster.map.ShardsOf(other)[0]);
           return other != server && config.has_primary() && config.primary().server() == other;
         });
}

// Catching up fills a server's link for as long as it lasts. A shard that it led meanwhile would
// commit at a crawl, and the workers' steps would crowd out the catching up.
bool JoinsAnotherShard(const Cluster& cluster, ShardId shard, const pb::Member& member) {
  return std::ranges::any_of(cluster.map.ShardsOf(member.server()), [&](ShardId other) {
    return other != shard && Contains(cluster.config(other).joining(), member);
  });
}

// Among machines that all lose time, a backup need only be no more strained than the primary is.
bool WouldBeStrained(const Cluster& cluster, ShardId shard, ServerId server) {
  const std::optional<Moment>& relieved = cluster.servers[server].relieved;
  // A hand-over stops its shard for a moment, and a host that was crowded often is again.
  if (relieved && cluster.clock.Since(*relieved) < kSlownessLasts) return true;
  const ServerId primary = cluster.config(shard).primary().server();
  return server != primary &&
         Strain(cluster, server, 1) >
             std::max(kClearlyLessStrain * kMostStrain, Strain(cluster, primary));
}

Doubts DoubtsAbout(const Cluster& cluster, ShardId shard, const pb::Member& member) {
  const MachineView* machine = cluster.MachineOf(Slot::Server(member.server()));
  return {!cluster.Responsive(cluster.servers[member.server()]),
          cluster.servers[member.server()].HasUnreadableDisk(),
          machine == nullptr || machine->report.draining(),
          LacksOut(cluster, member.server()),
          OutlastsCutExport(cluster, member.server()),
          (machine != nullptr && FoundSlow(cluster, *machine)) ||
              IsOnProbation(cluster, member.server()),
          (machine != nullptr && InTrouble(cluster, *machine, Slot::Server(0))) ||
              WritesSlowly(cluster.servers[member.server()]) ||
              cluster.servers[member.server()].untried_by_workers,
          cluster.servers[member.server()].report.link_is_slow(),
          JoinsAnotherShard(cluster, shard, member),
          WouldBeStrained(cluster, shard, member.server()),
          machine != nullptr && LeadsAnotherShard(cluster, *machine, member.server())};
}

bool IsReadyBackup(const Cluster& cluster, ShardId shard, const pb::Member& member) {
  const pb::ReplicaReport* report = cluster.ReplicaOf(shard, member.server());
  return report != nullptr && report->state() == pb::ReplicaReport::BACKUP &&
         Contains(cluster.config(shard).in_sync(), member);
}

bool WorkersAreHeldBack(const Cluster& cluster) {
  double waiting = 0;
  double training = 0;
  for (TaskIndex task = 0; task < cluster.workers.size(); ++task) {
    if (!cluster.workers[task].report.joined() || cluster.task(task).done()) continue;
    waiting += cluster.workers[task].waiting.value();
    ++training;
  }
  return waiting > kHeldBackShare * training;
}

// The backup that should take over because the primary's machine gets too little time, or null.
const pb::Member* LessStrainedBackup(const Cluster& cluster, ShardId shard,
                                     const Members& in_sync) {
  const ServerId primary = cluster.config(shard).primary().server();
  if (!IsStrained(cluster, primary) || cluster.phase() != pb::JobStatus::RUNNING ||
      cluster.clock.Since(cluster.shards[shard].changed) < kLeastLead) {
    return nullptr;
  }
  const pb::Member* best = nullptr;
  double least = kClearlyLessStrain * Strain(cluster, primary);
  for (const pb::Member& member : in_sync) {
    const double then = Strain(cluster, member.server(), 1);
    if (then < least && IsReadyBackup(cluster, shard, member) &&
        DoubtsAbout(cluster, shard, member).only_about_load()) {
      best = &member;
      least = then;
    }
  }
  return best != nullptr && WorkersAreHeldBack(cluster) ? best : nullptr;
}

// When all of a shard's replicas have notice, one may be left alone. It can then make a part of the
// last save point only if it has committed as the primary. So the one that goes last takes the lead
// now, and the planner moves the one that goes first. Three replicas that go at about the same time
// keep their leads, and so upload side by side.
const pb::Member* LastToGo(const Cluster& cluster, ShardId shard, const Members& in_sync) {
  const auto has_notice = [&](const pb::Member& member) {
    const MachineView* machine = cluster.MachineOf(Slot::Server(member.server()));
    return machine != nullptr && HasNotice(*machine) &&
           cluster.Responsive(cluster.servers[member.server()]);
  };
  if (!cluster.continuation.save_every || !std::ranges::all_of(in_sync, has_notice)) return nullptr;
  const auto goes_at = [&](const pb::Member& member) {
    return cluster.MachineOf(Slot::Server(member.server()))->goes_at;
  };
  const pb::Member& last = *std::ranges::max_element(in_sync, {}, [&](const pb::Member& member) {
    return std::pair(goes_at(member), member.server());
  });
  const double gap = goes_at(last) - goes_at(cluster.config(shard).primary());
  return in_sync.size() == 2 || gap > Seconds(kStallLimit) ? &last : nullptr;
}

}  // namespace

const pb::Member& ChoosePrimary(const Cluster& cluster, ShardId shard, const Members& in_sync) {
  const pb::ShardConfig& config = cluster.config(shard);
  const auto doubts = [&](const pb::Member& member) { return DoubtsAbout(cluster, shard, member); };
  const pb::Member& best = *std::min_element(
      in_sync.begin(), in_sync.end(),
      [&](const auto& a, const auto& b) { return doubts(a).rank() < doubts(b).rank(); });
  if (!config.has_primary() || !Contains(in_sync, config.primary())) return best;

  // A primary that is still in sync hands over only when all is well.
  const pb::ReplicaReport* report = cluster.ReportInEpoch(shard);
  if (report == nullptr || !report->serving()) return config.primary();
  if (const pb::Member* last = LastToGo(cluster, shard, in_sync))
    return IsReadyBackup(cluster, shard, *last) ? *last : config.primary();
  const pb::Member* heir = LessStrainedBackup(cluster, shard, in_sync);
  if (heir != nullptr) return *heir;
  const bool ready =
      IsReadyBackup(cluster, shard, best) && !doubts(best).silent && !doubts(best).draining;
  const bool draining = doubts(config.primary()).draining;
  const bool unreadable = doubts(config.primary()).unreadable && !doubts(best).unreadable;
  const bool lacks_out = doubts(config.primary()).lacks_out && !doubts(best).lacks_out;
  const bool slow = doubts(config.primary()).slow && !doubts(best).slow;
  // A backup with a machine to itself leads at full speed, so then the lead need not go back.
  const bool evens_load = cluster.map.spread()
                              ? doubts(config.primary()).crowded && !doubts(best).crowded
                              : best.server() == cluster.map.PreferredPrimary(shard);
  // A primary with a slow link makes its backups' links look slow too. It must still give back a
  // second shard, or no shard would wait for it alone, and it would never be found slow.
  const bool has_worse_link = doubts(best).slow_link && !doubts(config.primary()).slow_link;
  const bool preferred =
      evens_load && !doubts(best).in_trouble && !has_worse_link && !doubts(best).strained;
  const bool exporting = cluster.phase() == pb::JobStatus::EXPORTING;
  const bool hangs = ExportShouldMove(cluster, shard) && !doubts(best).export_hangs;
  return ready && (draining || unreadable || lacks_out || hangs ||
                   ((slow || preferred) && !exporting))
             ? best
             : config.primary();
}

bool JoinerHoldsCommits(const Cluster& cluster, ShardId shard) {
  const pb::ReplicaReport* report = cluster.ReportInEpoch(shard);
  const pb::ShardConfig& config = cluster.config(shard);
  if (report == nullptr || config.in_sync_size() < 2) return false;
  const Duration waited = std::min(Millis(report->commit_wait_ms()),
                                   cluster.clock.Since(cluster.shards[shard].changed));
  // One that comes back to do it again is slow, and has not hung. It must get in sync, since only
  // there can it be measured and moved.
  const Duration extra = kSlowJoinerWait * std::min(cluster.shards[shard].repeated_epochs, 2);
  return waited >= cluster.clock.overdue() + extra &&
         std::any_of(report->lagging().begin(), report->lagging().end(),
                     [&](const pb::Member& member) { return Contains(config.joining(), member); });
}

}  // namespace nightjar
