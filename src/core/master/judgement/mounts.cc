#include "core/master/judgement/mounts.h"

#include <algorithm>

namespace nightjar {
namespace {

// Storage may refuse the whole job, and each try is a copy of a server.
constexpr size_t kMostAttemptsWithoutOut = 6;

std::optional<Move> ChooseUntriedMachine(const Arrangement& arrangement, ServerChooser& chooser,
                                         ShardId shard) {
  const Cluster& cluster = arrangement.cluster();
  const ServerId server = std::ranges::max(cluster.map.ServersOf(shard));
  const auto& tried = cluster.observed.attempts_without_out;
  if ((tried.contains(server) && tried.at(server).size() >= kMostAttemptsWithoutOut) ||
      arrangement.ReplicasWithout(server) < std::min(2U, cluster.job.replicas() - 1)) {
    return std::nullopt;
  }
  const Slot slot = Slot::Server(server);
  const PeerSites peers(arrangement, server);
  const auto to = chooser.Best(server, peers, [&](MachineId id, Occupancy) {
    return !cluster.machines[id].lacked_out && !peers.Excludes(id) &&
           TakesHealthyWork(cluster, id, slot);
  });
  return to ? std::optional(Move{slot, to}) : std::nullopt;
}

}  // namespace

std::optional<Move> MoveTowardsOut(const Arrangement& arrangement, ServerChooser& chooser,
                                   ShardId shard) {
  const auto is_stuck = [&](ServerId id) {
    return LacksOut(arrangement.cluster(), id) && !arrangement.HasMoved(Slot::Server(id));
  };
  if (!std::ranges::all_of(arrangement.cluster().map.ServersOf(shard), is_stuck))
    return std::nullopt;
  return ChooseUntriedMachine(arrangement, chooser, shard);
}

bool AnotherMachineMayExport(const Cluster& cluster, ShardId shard) {
  const ServerId primary = cluster.config(shard).primary().server();
  const MachineView* own = cluster.MachineOf(Slot::Server(primary));
  const auto may_export = [&](ServerId id) {
    const Slot slot = Slot::Server(id);
    const MachineView* machine = cluster.MachineOf(slot);
    const bool is_starting = machine != nullptr && !cluster.servers[id].heard &&
                             cluster.attempt(slot).crashes() == 0 && IsPresent(cluster, *machine);
    return machine != own && (is_starting || cluster.Responsive(cluster.servers[id])) &&
           !LacksOut(cluster, id);
  };
  const std::vector<ServerId> servers = cluster.map.ServersOf(shard);
  if (std::ranges::any_of(servers, may_export)) return true;
  // If the primary fails too, the planner makes this move.
  const auto lacks_out = [&](ServerId id) { return id == primary || LacksOut(cluster, id); };
  const Arrangement arrangement(cluster);
  ServerChooser chooser(arrangement);
  return std::ranges::all_of(servers, lacks_out) &&
         ChooseUntriedMachine(arrangement, chooser, shard);
}

}  // namespace nightjar
