#include "core/master/judgement/needed_disks.h"

#include <algorithm>

#include "core/master/judgement/placement.h"

namespace nightjar {
namespace {

// The disk is at hand, and its server may be started there. A draining agent stays for that.
bool IsBack(const Cluster& cluster, const pb::ReplicaDisk& disk) {
  const MachineView& machine = cluster.machines[disk.machine()];
  return IsPresent(cluster, machine) && machine.HasDisk(disk.server());
}

// Moving a shard's last replica takes the shard down. That is allowed only if the shard cannot
// commit anyway, as none of its other servers has a machine, and has two disks to recover from.
bool MayLeave(const Cluster& cluster, ServerId server) {
  return std::ranges::all_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    if (cluster.ReplicasWithout(server, shard) > 0) return true;
    for (const ServerId other : cluster.map.ServersOf(shard)) {
      if (other != server && cluster.attempt(Slot::Server(other)).has_machine()) return false;
    }
    const auto stays = [&](const pb::ReplicaDisk& disk) {
      return IsBack(cluster, disk) && !cluster.machines[disk.machine()].report.draining();
    };
    return CountDistinctDisks(cluster, shard, stays) >= 2;
  });
}

// One machine has two of a shard's disks, and can run the server of only one. `disk` gives way if
// it has a twin at hand, and the other disk has no twin or already has its server there.
bool GivesWayToPeer(const Cluster& cluster, ShardId shard, const pb::ReplicaDisk& disk) {
  const auto is_back = [&](const pb::ReplicaDisk& each) { return IsBack(cluster, each); };
  const auto is_here = [&](ServerId server) {
    return cluster.MachineOf(Slot::Server(server)) == &cluster.machines[disk.machine()];
  };
  return AnyTwin(cluster, shard, disk, is_back) &&
         std::ranges::any_of(cluster.shard(shard).in_sync_disks(), [&](const auto& other) {
           return other.machine() == disk.machine() && is_back(other) &&
                  (!AnyTwin(cluster, shard, other, is_back) ||
                   (is_here(other.server()) && !is_here(disk.server())));
         });
}

// A shard with one replica cannot commit until it has been copied to this server, unless the server
// goes back to a disk that lacks nothing. The disk's machine must have returned since the server
// was last placed, so that no move away from it is undone.
std::optional<MachineId> ReturnedDisk(const Cluster& cluster, ServerId server) {
  const Slot slot = Slot::Server(server);
  const auto is_peer = [&](ServerId other) { return cluster.map.ArePeers(server, other); };
  for (const ShardId shard : cluster.map.ShardsOf(server)) {
    if (cluster.config(shard).in_sync_size() != 1 || cluster.HoldsAllCommits(shard, server))
      continue;
    for (const pb::ReplicaDisk& disk : cluster.shard(shard).in_sync_disks()) {
      if (disk.server() != server || AtHome(cluster, disk) || !IsBack(cluster, disk)) continue;
      const MachineView& machine = cluster.machines[disk.machine()];
      // Old trouble counts too, or a bad disk would call back every copy that outlasts it.
      if (machine.steady_since > cluster.servers[server].placed &&
          !machine.health[slot.role].last_failure() && !machine.cut_from &&
          !IsOutgrown(cluster, disk.machine()) && Accepts(cluster, machine, slot) &&
          std::ranges::none_of(machine.servers, is_peer) &&
          HasRoom(machine, slot, Occupancy(cluster.job, machine).With(slot), Needs(cluster.job)) &&
          cluster.ReplicasWithout(server) > 0) {
        return disk.machine();
      }
    }
  }
  return std::nullopt;
}

// A silent member is given up only once a disk has been proven, and for that the disk must be read.
bool NeedsItsDisks(const Cluster& cluster, ShardId shard) {
  const auto is_long_silent = [&](const pb::Member& member) {
    return !cluster.IsCurrent(member) ||
           cluster.Silence(cluster.servers[member.server()]) >= kLastReplicaLimit;
  };
  const auto is_current = [&](const pb::Member& member) { return cluster.IsCurrent(member); };
  const pb::ShardConfig& config = cluster.config(shard);
  return !config.has_primary() || (std::ranges::all_of(config.in_sync(), is_long_silent) &&
                                   std::ranges::any_of(config.in_sync(), is_current));
}

// Both servers have files on that machine which their shards recover from.
bool AreBothAtHome(const Cluster& cluster, ServerId server, ServerId peer, MachineId id) {
  const auto is_home = [&](ServerId holder) {
    return std::ranges::any_of(cluster.map.ShardsOf(holder), [&](ShardId shard) {
      return std::ranges::any_of(cluster.shard(shard).in_sync_disks(), [&](const auto& disk) {
        return disk.server() == holder && disk.machine() == id;
      });
    });
  };
  return cluster.map.PeersMayShare(server) && is_home(server) && is_home(peer);
}

}  // namespace

// A shard without a primary comes first, and of two such machines, the one that the server is on.
std::optional<MachineId> ClaimedDisk(const Cluster& cluster, ServerId server) {
  const MachineView* present = cluster.MachineOf(Slot::Server(server));
  std::optional<MachineId> elsewhere;
  for (const ShardId shard : cluster.map.ShardsOf(server)) {
    if (!NeedsItsDisks(cluster, shard) || cluster.shards[shard].yields) continue;
    for (const pb::ReplicaDisk& disk : cluster.shard(shard).in_sync_disks()) {
      if (disk.server() != server || !IsBack(cluster, disk)) continue;
      if (GivesWayToPeer(cluster, shard, disk)) continue;
      if (present == &cluster.machines[disk.machine()]) return disk.machine();
      if (!elsewhere) elsewhere = disk.machine();
    }
  }
  if (!elsewhere) return ReturnedDisk(cluster, server);
  return MayLeave(cluster, server) ? elsewhere : std::nullopt;
}

std::optional<MachineId> AwaitedDisk(const Cluster& cluster, ServerId server) {
  const auto claimed = ClaimedDisk(cluster, server);
  if (!claimed) return std::nullopt;
  const MachineView& machine = cluster.machines[*claimed];
  const auto clashes = [&](ServerId other) {
    return cluster.map.ArePeers(server, other) && !AreBothAtHome(cluster, server, other, *claimed);
  };
  const bool free =
      machine.report.whole_cluster() || std::ranges::none_of(machine.servers, clashes);
  return free ? claimed : std::nullopt;
}

bool BlocksAwaitedDisk(const Cluster& cluster, ServerId server) {
  const MachineId here = cluster.attempt(Slot::Server(server)).machine();
  if (cluster.machines[here].report.whole_cluster() || ClaimedDisk(cluster, server) == here) {
    return false;
  }
  return std::ranges::any_of(cluster.map.PeersOf(server), [&](ServerId peer) {
    return ClaimedDisk(cluster, peer) == here && !cluster.ShareMachine(server, peer) &&
           !AreBothAtHome(cluster, peer, server, here);
  });
}

}  // namespace nightjar
