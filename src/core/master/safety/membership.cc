#include "core/master/safety/membership.h"

#include <algorithm>

#include "core/master/judgement/leadership.h"
#include "core/master/judgement/probation.h"

namespace nightjar {
namespace {

bool SameMembers(const Members& a, const Members& b) {
  return std::equal(a.begin(), a.end(), b.begin(), b.end());
}

// Sorts the newest attempts into those in sync and those that must join, in the order of replicas.
pb::ShardConfig NextMembers(const Cluster& cluster, ShardId shard) {
  const pb::ShardConfig& config = cluster.config(shard);
  const pb::ReplicaReport* report = cluster.ReportInEpoch(shard);
  const std::optional<ServerId>& recovered = cluster.shards[shard].recovery.leader;
  const auto stays = [&](ServerId server) {
    const pb::Member member = cluster.Newest(server);
    return cluster.Usable(shard, member) &&
           (Contains(config.in_sync(), member) || recovered == server);
  };
  std::vector<ServerId> admitted = cluster.map.ServersOf(shard);
  std::erase_if(admitted, std::not_fn(stays));
  const auto is_withdrawn = [&](ServerId server) { return cluster.IsWithdrawn(shard, server); };
  // A withdrawn replica is wanted after all if no other is left to lead.
  const bool withdraws = !std::ranges::all_of(admitted, is_withdrawn);
  // A shard without an in-sync replica has nobody to catch up from, so every disk must be read.
  const bool has_leader = !admitted.empty();
  pb::ShardConfig next;
  for (const ServerId server : cluster.map.ServersOf(shard)) {
    const pb::Member member = cluster.Newest(server);
    if (!cluster.Usable(shard, member) || (withdraws && is_withdrawn(server))) continue;
    // Two replicas on one machine would pass for two copies, so the later one is left out.
    const auto beside = [&](ServerId other) { return cluster.ShareMachine(server, other); };
    if (has_leader && !stays(server) && std::ranges::any_of(admitted, beside)) continue;
    admitted.push_back(server);
    const bool caught_up = report != nullptr && Contains(config.joining(), member) &&
                           Contains(report->caught_up(), member);
    *(stays(server) || caught_up ? next.add_in_sync() : next.add_joining()) = member;
  }
  return next;
}

// Makes a joiner of a backup that alone holds commits up, if two replicas that report remain.
void DropStalledBackup(const Cluster& cluster, ShardId shard, pb::ShardConfig& next) {
  const pb::ReplicaReport* report = cluster.ReportInEpoch(shard);
  if (report == nullptr || !report->has_stalled()) return;
  Members& in_sync = *next.mutable_in_sync();
  const auto stalled = std::find(in_sync.begin(), in_sync.end(), report->stalled());
  const auto remains = [&](const pb::Member& member) {
    return member != report->stalled() && cluster.Responsive(cluster.servers[member.server()]);
  };
  if (stalled == in_sync.end() || std::count_if(in_sync.begin(), in_sync.end(), remains) < 2)
    return;
  *next.add_joining() = *stalled;
  in_sync.erase(stalled);
}

// A replica on probation is a joiner, so a backup that is put there leaves the in-sync set.
void ReviewProbation(StateEditor& state, ShardId shard, pb::ShardConfig& next) {
  const Cluster& cluster = state.view();
  Members& in_sync = *next.mutable_in_sync();
  for (const ServerId server : cluster.map.ServersOf(shard)) {
    const pb::Member member = cluster.Newest(server);
    const auto listed = std::find(in_sync.begin(), in_sync.end(), member);
    if (listed == in_sync.end() && !Contains(next.joining(), member)) continue;
    std::optional<std::string> grounds = GroundsForProbation(cluster, shard, member, in_sync);
    if (!grounds) continue;
    state.NoteProbation(server, *std::move(grounds));
    *next.add_on_probation() = member;
    if (listed == in_sync.end()) continue;
    in_sync.erase(listed);
    *next.add_joining() = member;
  }
}

// Whether `in_sync` is a proper subset of the last set that could commit, whose disks are listed.
bool HasShrunk(const Cluster& cluster, ShardId shard, const Members& in_sync) {
  const auto is_kept = [&](const pb::ReplicaDisk& disk) {
    return AtHome(cluster, disk) && Contains(in_sync, cluster.Newest(disk.server()));
  };
  return CountDistinctDisks(cluster, shard, is_kept) == in_sync.size() &&
         CountDistinctDisks(cluster, shard, [](const auto&) { return true; }) > in_sync.size();
}

// Each member has reported in this epoch, and none would keep the primary from committing.
bool HasShownItWorks(const Cluster& cluster, ShardId shard) {
  const pb::ReplicaReport* primary = cluster.ReportInEpoch(shard);
  return primary != nullptr &&
         std::ranges::all_of(cluster.config(shard).in_sync(), [&](const pb::Member& member) {
           const pb::ReplicaReport* replica = cluster.ReplicaOf(shard, member.server());
           return replica != nullptr && replica->epoch() == primary->epoch() &&
                  !Contains(primary->lagging(), member);
         });
}

// The disk of a replica that has left is as good as the others until they commit without it, and
// they may have stopped together with it. So they commit nothing until they are known to work. One
// save then releases them, and forgets that disk.
bool MustHold(const Cluster& cluster, ShardId shard, const Members& in_sync) {
  const pb::ShardConfig& config = cluster.config(shard);
  if (SameMembers(in_sync, config.in_sync()))
    return config.on_hold() && !HasShownItWorks(cluster, shard);
  return cluster.draft.opened() && in_sync.size() >= 2 && HasShrunk(cluster, shard, in_sync);
}

}  // namespace

void ReviewShard(StateEditor& state, ShardId shard) {
  const Cluster& cluster = state.view();
  const pb::ShardConfig& config = cluster.config(shard);
  pb::ShardConfig next = NextMembers(cluster, shard);
  DropStalledBackup(cluster, shard, next);
  ReviewProbation(state, shard, next);
  if (!next.in_sync().empty()) {
    // Keep the configuration while no in-sync replica reports: a change would gain nothing, and
    // would disqualify the disks that it drops. A resumed job also waits to hear the shard's epoch,
    // since a store that was restored from a backup would use that epoch again.
    const auto reports = [&](const pb::Member& member) {
      return cluster.Responsive(cluster.servers[member.server()]);
    };
    if (std::none_of(next.in_sync().begin(), next.in_sync().end(), reports) ||
        (cluster.resumed && !cluster.shards[shard].heard)) {
      if (SameMembers(next.in_sync(), config.in_sync())) state.RecordInSyncDisks(shard);
      return;
    }
    *next.mutable_primary() = ChoosePrimary(cluster, shard, next.in_sync());
    NJ_CHECK(Contains(next.in_sync(), next.primary()));
    next.set_on_hold(MustHold(cluster, shard, next.in_sync()));
  }
  const bool new_primary = !(next.primary() == config.primary());
  if (new_primary || next.on_hold() != config.on_hold() ||
      !SameMembers(next.in_sync(), config.in_sync()) ||
      !SameMembers(next.joining(), config.joining()) ||
      !SameMembers(next.on_probation(), config.on_probation()) ||
      JoinerHoldsCommits(cluster, shard)) {
    state.InstallConfig(shard, std::move(next));
  }
  state.RecordInSyncDisks(shard);
}

}  // namespace nightjar
