#include "core/master/judgement/probation.h"

#include <algorithm>

#include "core/master/judgement/placement.h"
#include "core/master/judgement/preference.h"
#include "core/master/judgement/stall.h"

namespace nightjar {
namespace {

// Time for a new connection, and for three of the periods in which a primary measures a backup.
constexpr Duration kLongestProbation = kPromise / 2;

bool IsOnProbationIn(const Cluster& cluster, ShardId shard, ServerId server) {
  return Contains(cluster.config(shard).on_probation(), cluster.Newest(server));
}

// The server is on probation in some shard, whose primary has not seen it carry the job.
bool HasYetToPass(const Cluster& cluster, ServerId server) {
  return std::ranges::any_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    const pb::ReplicaReport* report = cluster.PrimaryReport(shard);
    return IsOnProbationIn(cluster, shard, server) &&
           (report == nullptr || !Contains(report->carry_job(), cluster.Newest(server)));
  });
}

// The server still reports, and has got somewhere within this time.
bool MakesProgress(const Cluster& cluster, ServerId server, Duration within) {
  const std::optional<Stall> stall = StallOf(cluster, Slot::Server(server));
  return cluster.Responsive(cluster.servers[server]) && (!stall || stall->lasted < within);
}

// A new attempt on the same machine has the same link and disk.
bool SucceedsSlowServer(const Cluster& cluster, ServerId server) {
  const MachineView* machine = cluster.MachineOf(Slot::Server(server));
  if (machine == nullptr || !machine->slow_server) return false;
  const auto& [member, seen] = *machine->slow_server;
  return member.server() == server && !cluster.IsCurrent(member) &&
         cluster.clock.Since(seen) < kPromise;
}

// If two of a shard's disks are slow, each is sometimes last by far. Leaving one out gains nothing.
bool PeerIsAsSlow(const Cluster& cluster, ServerId server) {
  const auto has_slow_disk = [&](ServerId id) { return !HasQuickDisk(cluster.servers[id]); };
  return !cluster.servers[server].report.link_is_slow() &&
         std::ranges::any_of(cluster.map.PeersOf(server), has_slow_disk);
}

// A server that is catching up on another shard has only part of its link for this one, and will
// soon have all. Unless the link is slow, it may hold a commit up for as long as one fault may.
bool IsExcusedByCopy(const Cluster& cluster, ServerId server, const pb::ReplicaReport& report) {
  const auto joins = [&](ShardId shard) {
    return shard != report.shard() &&
           Contains(cluster.config(shard).joining(), cluster.Newest(server));
  };
  return Contains(report.lagging(), cluster.Newest(server)) &&
         Millis(report.commit_wait_ms()) < kOneFault &&
         !cluster.servers[server].report.link_is_slow() &&
         std::ranges::any_of(cluster.map.ShardsOf(server), joins);
}

bool WasFoundTooSlow(const Cluster& cluster, ServerId server) {
  if (SucceedsSlowServer(cluster, server)) return true;
  const std::optional<Moment>& set_pace = cluster.servers[server].found_too_slow;
  if (set_pace && cluster.clock.Since(*set_pace) < kSurveyInterval) return true;
  return std::ranges::any_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    const pb::ReplicaReport* report = cluster.ReportInEpoch(shard);
    return report != nullptr && report->has_too_slow() &&
           report->too_slow() == cluster.Newest(server) && !PeerIsAsSlow(cluster, server) &&
           !IsExcusedByCopy(cluster, server, *report);
  });
}

// The replicas other than the server's whose machines have no notice.
int OthersThatStay(const Cluster& cluster, const Members& in_sync, ServerId server) {
  return static_cast<int>(std::ranges::count_if(in_sync, [&](const pb::Member& member) {
    const MachineView* machine = cluster.MachineOf(Slot::Server(member.server()));
    return member.server() != server && machine != nullptr && !machine->report.draining();
  }));
}

// A shard with two replicas in sync needs both disks after a power cut. So probation may leave a
// quarter of the shards with two, or those of one server if they are more.
bool LeavesFewShardsShort(const Cluster& cluster, ServerId server) {
  size_t short_shards = 0;
  for (ShardId shard = 0; shard < cluster.shards.size(); ++shard) {
    const pb::ShardConfig& config = cluster.config(shard);
    const bool loses_it = Contains(config.in_sync(), cluster.Newest(server));
    const bool is_touched = loses_it || !config.on_probation().empty();
    if (is_touched && config.in_sync_size() - (loses_it ? 1 : 0) <= 2) ++short_shards;
  }
  return short_shards <= std::max<size_t>(cluster.shards.size() / 4, cluster.job.replicas());
}

}  // namespace

bool IsOnProbation(const Cluster& cluster, ServerId server) {
  return std::ranges::any_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    return IsOnProbationIn(cluster, shard, server);
  });
}

// The job also waits for a server that has hung, but that says nothing about its successor.
bool IsNearProbation(const Cluster& cluster, const Laggard& laggard) {
  const Slot slot = laggard.who.slot;
  return laggard.crippling() && laggard.lagged_seconds >= Seconds(kSlowLimit / 2) &&
         !cluster.MachineOf(slot)->report.whole_cluster() &&
         MakesProgress(cluster, slot.id, kSlowLimit / 3);
}

bool MayGoOnProbation(const Cluster& cluster, ServerId server) {
  const auto can_spare_it = [&](ShardId shard) {
    return cluster.ReplicasWithout(server, shard) >= 2;
  };
  const auto disk_hangs = [&](ServerId id) {
    return Millis(cluster.servers[id].report.disk_wait_ms()) >= kStallLimit;
  };
  // Silence and hung disks are not slowness, and have their own verdicts.
  return cluster.Responsive(cluster.servers[server]) && !disk_hangs(server) &&
         std::ranges::none_of(cluster.map.PeersOf(server), disk_hangs) &&
         std::ranges::all_of(cluster.map.ShardsOf(server), can_spare_it) &&
         LeavesFewShardsShort(cluster, server);
}

bool BelongsOnProbation(const Cluster& cluster, ShardId shard, const pb::Member& member,
                        const Members& in_sync) {
  const ServerId server = member.server();
  if (OthersThatStay(cluster, in_sync, server) < 2) return false;
  if (IsOnProbationIn(cluster, shard, server)) return HasYetToPass(cluster, server);
  // A primary first hands its shard over: see ChoosePrimary.
  if (member == cluster.config(shard).primary() || cluster.ReportInEpoch(shard) == nullptr)
    return false;
  return (HasYetToPass(cluster, server) || WasFoundTooSlow(cluster, server)) &&
         cluster.OthersInSync(server, shard) >= 2 && MayGoOnProbation(cluster, server);
}

std::optional<MachineId> MoveAfterProbation(const Cluster& cluster, ServerId server) {
  const auto has_lasted = [&](ShardId shard) {
    return IsOnProbationIn(cluster, shard, server) &&
           cluster.clock.Since(cluster.shards[shard].changed) >= kLongestProbation;
  };
  if (std::ranges::none_of(cluster.map.ShardsOf(server), has_lasted) ||
      cluster.ReplicasWithout(server) < 2) {
    return std::nullopt;
  }
  // A server that has stopped altogether is for Progress to judge.
  if (!MakesProgress(cluster, server, kStallLimit)) return std::nullopt;
  const Slot slot = Slot::Server(server);
  for (const MachineId spare : SpareMachines(cluster, slot)) {
    if (TakesHealthyWork(cluster, spare, slot)) return spare;
  }
  return std::nullopt;
}

}  // namespace nightjar
