#include "core/master/safety/ending.h"

#include <algorithm>

namespace nightjar {
namespace {

// Whether the shard could recover from its disks, were this server ended now.
bool DisksHaveProof(const Cluster& cluster, ShardId shard, ServerId id, Moment wanted_since) {
  const pb::ReplicaReport* replica = cluster.ReplicaOf(shard, id);
  const bool is_damaged =
      replica != nullptr && (replica->files_damaged() || replica->damage_recurs());
  // A lost machine counts as responsive until its report is overdue.
  const auto is_heard = [&](const MachineView& machine) {
    return cluster.Responsive(machine) && machine.last_heard > wanted_since;
  };
  if (!is_damaged && is_heard(*cluster.MachineOf(Slot::Server(id))) &&
      (cluster.MeetsCommitBound(shard, id) ||
       std::ranges::all_of(cluster.draft.tasks(), &pb::TaskState::retired))) {
    return true;
  }
  const auto is_here = [&](const pb::ReplicaDisk& disk) {
    return is_heard(cluster.machines[disk.machine()]);
  };
  const auto is_whole = [&](const pb::ReplicaDisk& disk) {
    return is_here(disk) && AtHand(cluster, disk) && !(is_damaged && disk.server() == id);
  };
  const bool none_is_away = std::ranges::all_of(cluster.shard(shard).in_sync_disks(), is_here);
  return CountDistinctDisks(cluster, shard, is_whole) >= (none_is_away ? 1 : 2);
}

Ending MayEndReplica(const Cluster& cluster, ShardId shard, ServerId id, Moment wanted_since) {
  if (!cluster.HoldsAllCommits(shard, id)) return Ending::kAllowed;
  const uint32_t others = cluster.OthersInSync(id, shard);
  if (others >= 2) return Ending::kAllowed;
  // A failed replica cannot lead, and its last report has already bounded the commits.
  if (cluster.HasFailed(shard, id)) return Ending::kAllowed;
  const ServerView& server = cluster.servers[id];
  if (others == 1) {
    const bool other_is_alone =
        cluster.config(shard).in_sync_size() == 1 && cluster.ReportInEpoch(shard) != nullptr;
    // A server that reports may yet lower the bound to what its own disk holds.
    const bool has_spoken = cluster.MeetsCommitBound(shard, id) || !cluster.Responsive(server);
    return other_is_alone && has_spoken ? Ending::kAllowed : Ending::kAfterWithdrawal;
  }
  const bool is_given_up = !cluster.Responsive(*cluster.MachineOf(Slot::Server(id))) &&
                           cluster.clock.Since(server.last_heard) >= kLastReplicaLimit &&
                           EnoughDisksAreBack(cluster, shard);
  return is_given_up || DisksHaveProof(cluster, shard, id, wanted_since) ? Ending::kAllowed
                                                                         : Ending::kRefused;
}

}  // namespace

Ending MayEndServer(const Cluster& cluster, ServerId id, Moment wanted_since) {
  // There is no step to lose yet, or the server has never told its address and so holds none.
  if (!cluster.draft.opened() || cluster.server(id).address().empty()) return Ending::kAllowed;
  Ending strictest = Ending::kAllowed;
  for (const ShardId shard : cluster.map.ShardsOf(id)) {
    strictest = std::max(strictest, MayEndReplica(cluster, shard, id, wanted_since));
  }
  return strictest;
}

bool EnoughDisksAreBack(const Cluster& cluster, ShardId shard) {
  const pb::ShardState& state = cluster.shard(shard);
  const auto is_back = [&](const pb::ReplicaDisk& disk) {
    return cluster.Responsive(cluster.machines[disk.machine()]);
  };
  const auto restarted = [&](const pb::ReplicaDisk& disk) {
    const auto is_away = [&](const pb::ReplicaDisk& twin) { return !is_back(twin); };
    return is_back(disk) &&
           (!Contains(state.config().in_sync(), cluster.Newest(disk.server())) ||
            cluster.HasFailed(shard, disk.server()) || AnyTwin(cluster, shard, disk, is_away));
  };
  const auto can_lead = [&](const pb::ReplicaDisk& disk) {
    return cluster.IsWithdrawn(shard, disk.server()) &&
           cluster.Responsive(cluster.servers[disk.server()]);
  };
  const bool one_may_do = state.has_commit_bound() || !cluster.draft.opened() ||
                          std::ranges::any_of(state.in_sync_disks(), can_lead) ||
                          std::ranges::all_of(cluster.draft.tasks(), &pb::TaskState::done) ||
                          std::ranges::all_of(state.in_sync_disks(), is_back);
  return std::ranges::any_of(state.in_sync_disks(), restarted) &&
         (one_may_do || DisksAtHand(cluster, shard) >= 2);
}

bool AnotherDiskIsBack(const Cluster& cluster, ServerId server) {
  for (const ShardId shard : cluster.map.ShardsOf(server)) {
    const Members& in_sync = cluster.config(shard).in_sync();
    if (!Contains(in_sync, cluster.Newest(server)) || AnyMemberReports(cluster, shard)) continue;
    if (cluster.shard(shard).in_sync_disks().empty() || EnoughDisksAreBack(cluster, shard))
      return true;
  }
  return false;
}

}  // namespace nightjar
