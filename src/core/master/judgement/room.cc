#include "core/master/judgement/room.h"

#include <algorithm>
#include <set>

#include "core/master/judgement/placement.h"
#include "core/master/judgement/seats.h"

namespace nightjar {
namespace {

bool HasFreeDisk(const Cluster& cluster, ServerId server) {
  return std::ranges::any_of(cluster.machines, [&](const MachineView& machine) {
    return machine.HasDisk(server) && Accepts(cluster, machine, Slot::Server(server));
  });
}

bool MayYield(const Cluster& cluster, ServerId server) {
  return !IsNeeded(cluster, server) && cluster.ReplicasWithout(server) >= 2 &&
         !AwaitedDisk(cluster, server);
}

// Each of the server's shards has two other machines even without `gone`.
bool CanDoWithout(const Cluster& cluster, ServerId server, const std::set<ServerId>& gone) {
  return std::ranges::all_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    std::set<const MachineView*> machines;
    for (const ServerId other : cluster.map.ServersOf(shard)) {
      const MachineView* machine = cluster.MachineOf(Slot::Server(other));
      if (other != server && !gone.contains(other) && machine != nullptr &&
          !cluster.servers[other].set_aside && !cluster.IsWithdrawn(shard, other)) {
        machines.insert(machine);
      }
    }
    return machines.size() >= 2;
  });
}

// Tries to clear one machine. It keeps its own count of what each would run afterwards.
class Clearing {
 public:
  Clearing(const Cluster& cluster, Slot slot, MachineId id)
      : cluster_(cluster), slot_(slot), plan_{id, {}} {}

  std::optional<Clearance> Plan() && {
    if (!Accepts(cluster_, machine_, slot_)) return std::nullopt;
    ++After(plan_.machine).OfKind(slot_);
    // A worker's move costs no replica, so that is tried first.
    MoveWorkers(/*spares_yield=*/false);
    for (const ServerId server : machine_.servers) {
      if (!Fits() && Yield(server)) plan_.evictions.push_back({Slot::Server(server), {}});
    }
    MoveWorkers(/*spares_yield=*/true);
    for (const ServerId server : machine_.servers) {
      if (!Fits() && !yielded_.contains(server) && cluster_.ReplicasWithout(server) > 0 &&
          !AwaitedDisk(cluster_, server) && !Move(Slot::Server(server), /*spares_yield=*/false)) {
        Move(Slot::Server(server), /*spares_yield=*/true);
      }
    }
    return Fits() ? std::optional(std::move(plan_)) : std::nullopt;
  }

 private:
  Occupancy& After(MachineId id) {
    return after_.try_emplace(id, cluster_.job, cluster_.machines[id]).first->second;
  }
  bool Fits() { return HasRoom(machine_, slot_, After(plan_.machine), needs_); }

  bool Yield(ServerId server) {
    if (yielded_.contains(server) || !MayYield(cluster_, server) ||
        !CanDoWithout(cluster_, server, yielded_)) {
      return false;
    }
    yielded_.insert(server);
    --After(cluster_.attempt(Slot::Server(server)).machine()).servers;
    return true;
  }

  void MoveWorkers(bool spares_yield) {
    for (; next_task_ < cluster_.workers.size() && !Fits(); ++next_task_) {
      const Slot worker = Slot::Worker(next_task_);
      if (!slot_.is_server()) return;  // Workers are alike.
      if (cluster_.MachineOf(worker) == &machine_ && !Move(worker, spares_yield)) return;
    }
  }

  bool Move(Slot mover, bool spares_yield) {
    const auto peers =
        mover.is_server() ? std::optional(PeerSites(cluster_, mover.id)) : std::nullopt;
    for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
      const MachineView& there = cluster_.machines[id];
      if (id == plan_.machine || !Accepts(cluster_, there, mover) || there.MayBeCutOff() ||
          there.launch_failed[mover.role] || (peers && peers->Excludes(id)) ||
          !MakeRoom(id, mover, spares_yield)) {
        continue;
      }
      ++After(id).OfKind(mover);
      --After(plan_.machine).OfKind(mover);
      plan_.evictions.push_back({mover, id});
      return true;
    }
    return false;
  }

  bool MakeRoom(MachineId id, Slot mover, bool spares_yield) {
    const MachineView& there = cluster_.machines[id];
    const auto fits = [&] { return HasRoom(there, mover, After(id).With(mover), needs_); };
    std::vector<ServerId> gone;
    for (const ServerId server : there.servers) {
      if (spares_yield && !fits() && Yield(server)) gone.push_back(server);
    }
    const bool helped = fits();
    for (const ServerId server : gone) {
      if (helped) {
        plan_.evictions.push_back({Slot::Server(server), {}});
      } else {
        yielded_.erase(server);
        ++After(id).servers;
      }
    }
    return helped;
  }

  const Cluster& cluster_;
  const Slot slot_;
  Clearance plan_;
  const MachineView& machine_ = cluster_.machines[plan_.machine];
  const Needs needs_{cluster_.job};
  std::map<MachineId, Occupancy> after_;
  std::set<ServerId> yielded_;
  uint32_t next_task_ = 0;  // The workers of those before it have left the machine.
};

}  // namespace

// A server that has files somewhere chooses before the others, lest a peer take that machine.
std::vector<Slot> HomelessByNeed(const Cluster& cluster) {
  std::multimap<std::tuple<bool, bool, bool>, Slot> ranked;
  for (const Slot slot : cluster.slots) {
    const pb::AttemptState& attempt = cluster.attempt(slot);
    if (attempt.has_machine() || attempt.vacant()) continue;
    const bool is_ranked = slot.is_server() && cluster.draft.opened();
    ranked.emplace(std::tuple(!slot.is_server(), is_ranked && !IsNeeded(cluster, slot.id),
                              is_ranked && !HasFreeDisk(cluster, slot.id)),
                   slot);
  }
  std::vector<Slot> slots;
  slots.reserve(ranked.size());
  for (const auto& [rank, slot] : ranked) slots.push_back(slot);
  return slots;
}

bool IsNeeded(const Cluster& cluster, ServerId server) {
  return !CanDoWithout(cluster, server, {});
}

bool WouldCrowdOutTasks(const Cluster& cluster, ServerId server, MachineId id) {
  const MachineView& machine = cluster.machines[id];
  if (!cluster.draft.opened() || IsNeeded(cluster, server) || AwaitedDisk(cluster, server) ||
      !Accepts(cluster, machine, Slot::Worker(0)) || MayShedTask(cluster)) {
    return false;
  }
  const Needs needs(cluster.job);
  const MachineRoom room{.memory_bytes = machine.report.memory_bytes()};
  const uint64_t taken = room.WorkersBeside(machine.servers.size(), needs) -
                         room.WorkersBeside(machine.servers.size() + 1, needs);
  const auto is_homeless = [](const pb::TaskState& task) {
    return !task.attempt().has_machine() && !task.attempt().vacant();
  };
  return taken > 0 && std::ranges::any_of(cluster.draft.tasks(), is_homeless) &&
         std::cmp_less(FreeLodgings(cluster, static_cast<int64_t>(taken)), taken);
}

std::optional<Clearance> PlanClearance(const Cluster& cluster, Slot slot) {
  if (slot.is_server() && !IsNeeded(cluster, slot.id)) return std::nullopt;
  const auto peers = slot.is_server() ? std::optional(PeerSites(cluster, slot.id)) : std::nullopt;
  const auto cost = [&](const Clearance& plan) {
    const MachineView& machine = cluster.machines[plan.machine];
    const auto is_server = [](const Eviction& each) { return each.slot.is_server(); };
    const auto is_copied = [&](const Eviction& each) { return is_server(each) && each.to; };
    return std::tuple(InTrouble(cluster, machine) || machine.launch_failed[slot.role],
                      std::ranges::count_if(plan.evictions, is_copied),
                      slot.is_server() && !machine.HasDisk(slot.id),
                      std::ranges::count_if(plan.evictions, is_server), plan.evictions.size());
  };
  std::optional<Clearance> best;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    if (peers && peers->Excludes(id)) continue;
    std::optional<Clearance> plan = Clearing(cluster, slot, id).Plan();
    if (plan && !plan->evictions.empty() && (!best || cost(*plan) < cost(*best)))
      best = std::move(plan);
  }
  return best;
}

}  // namespace nightjar
