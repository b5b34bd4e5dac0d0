#include "master/safety/membership.h"

#include <algorithm>

#include "master/judgement/leadership.h"

namespace nightjar {
namespace {

bool SameMembers(const Members& a, const Members& b) {
  return std::equal(a.begin(), a.end(), b.begin(), b.end());
}

// Sorts the newest attempts into those in sync and those that must join, in the order of replicas.
pb::ShardConfig NextMembers(const Cluster& cluster, ShardId shard) {
  const pb::ShardConfig& config = cluster.config(shard);
  const pb::CopyReport* report = cluster.ReportInEpoch(shard);
  const std::optional<ServerId>& recovered = cluster.shards[shard].recovery.leader;
  pb::ShardConfig next;
  for (const ServerId server : cluster.map.ServersOf(shard)) {
    const pb::Member member = cluster.Newest(server);
    if (!cluster.Usable(shard, member)) continue;
    const bool caught_up = report != nullptr && Contains(config.joining(), member) &&
                           Contains(report->caught_up(), member);
    const bool in_sync =
        Contains(config.in_sync(), member) || caught_up || recovered == member.server();
    *(in_sync ? next.add_in_sync() : next.add_joining()) = member;
  }
  return next;
}

}  // namespace

void ReviewShard(MasterState& state, ShardId shard) {
  const Cluster& cluster = state.view();
  const pb::ShardConfig& config = cluster.config(shard);
  pb::ShardConfig next = NextMembers(cluster, shard);
  if (!next.in_sync().empty()) {
    // Leaving the shard to silent replicas would gain nothing, and would disqualify the others'
    // disks. An outdated store would reuse epochs, so a resumed job also hears a survivor's first.
    const auto reports = [&](const pb::Member& member) {
      return cluster.Responsive(cluster.servers[member.server()]);
    };
    if (std::none_of(next.in_sync().begin(), next.in_sync().end(), reports) ||
        (cluster.resumed && !cluster.shards[shard].heard)) {
      if (SameMembers(next.in_sync(), config.in_sync())) state.RecordInSyncDisks(shard);
      return;
    }
    *next.mutable_primary() = ChoosePrimary(cluster, shard, next.in_sync());
  }
  const bool new_primary = !(next.primary() == config.primary());
  if (new_primary || !SameMembers(next.in_sync(), config.in_sync()) ||
      !SameMembers(next.joining(), config.joining()) || JoinerHoldsCommits(cluster, shard)) {
    state.InstallConfig(shard, std::move(next));
  }
  state.RecordInSyncDisks(shard);
}

}  // namespace nightjar
