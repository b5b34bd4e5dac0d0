#include "core/master/judgement/room.h"

#include <algorithm>
#include <numeric>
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

// Each of the server's shards keeps two replicas in sync, even if those that are `gone` were.
bool MayYield(const Cluster& cluster, ServerId server, const std::set<ServerId>& gone) {
  const auto keeps_two = [&](ShardId shard) {
    const auto is_gone = [&](ServerId other) { return gone.contains(other); };
    return cluster.OthersInSync(server, shard) >=
           2 + std::ranges::count_if(cluster.map.ServersOf(shard), is_gone);
  };
  return !gone.contains(server) && std::ranges::all_of(cluster.map.ShardsOf(server), keeps_two);
}

// How many fewer workers the machine has memory for, with one more server.
uint64_t LodgingsTakenByServer(const MachineView& machine, const Needs& needs) {
  const MachineRoom room{.memory_bytes =
                             machine.report.runs_workers() ? machine.report.memory_bytes() : 0};
  return room.WorkersBeside(machine.servers.size(), needs) -
         room.WorkersBeside(machine.servers.size() + 1, needs);
}

// Machines that are alike and run no server need only one try, however many the cluster has.
class Alike {
 public:
  bool IsFirst(const MachineView& machine, const Needs& needs) {
    const pb::AgentReport& report = machine.report;
    const MachineRoom room{.memory_bytes = report.runs_workers() ? report.memory_bytes() : 0};
    return !machine.servers.empty() || !report.server_disks().empty() ||
           seen_
               .emplace(machine.workers, room.WorkersBeside(1, needs), needs.ServersOn(report) > 0,
                        machine.trouble.has_value())
               .second;
  }

 private:
  std::set<std::tuple<uint32_t, uint64_t, bool, bool>> seen_;
};

// A worker that fails there takes the spare's room back, so the next try comes much later.
bool IsFitForHealthyWork(const Cluster& cluster, MachineId id, Slot slot) {
  const MachineView& machine = cluster.machines[id];
  const auto is_forgiven = [&](std::optional<Moment> fault) {
    return !fault || (!slot.is_server() && cluster.clock.Since(*fault) >= kSlownessLasts);
  };
  return IsSteady(cluster, machine) && is_forgiven(machine.trouble) && !machine.MayBeCutOff() &&
         is_forgiven(machine.launch_failed[slot.role]) && !FoundSlow(cluster, machine) &&
         !(slot.is_server() && IsOutgrown(cluster, id));
}

// New machines may all lack the same thing, so the job trains for a while between two tries.
bool MayMoveForSpare(const Cluster& cluster, TaskIndex task) {
  const std::optional<Moment>& failed = cluster.observed.move_for_spare_failed;
  return !cluster.task(task).done() && !cluster.observed.moved_for_spare.contains(task) &&
         !(failed && cluster.clock.Since(*failed) < kTroubleLasts);
}

// Tries to clear one machine. It keeps its own count of what each would run afterwards.
class Clearing {
 public:
  Clearing(const Cluster& cluster, Slot slot, MachineId id)
      : cluster_(cluster), slot_(slot), target_(id) {}

  std::optional<Clearance> Plan() && {
    if (is_spare_ && !IsFitForHealthyWork(cluster_, target_, slot_)) return std::nullopt;
    ++After(target_).OfKind(slot_);
    if (is_spare_) {
      MoveWorkers(target_, slot_, /*spares_yield=*/false);
    } else {
      Relieve(target_, slot_);
    }
    for (const ServerId server : cluster_.machines[target_].servers) {
      if (!is_spare_ && !Fits(target_, slot_)) MoveServer(server);
    }
    if (!Fits(target_, slot_)) return std::nullopt;
    return Clearance{target_, std::move(draft_.evictions)};
  }

 private:
  struct Draft {
    std::vector<Eviction> evictions;
    std::map<MachineId, Occupancy> after;
    std::set<ServerId> gone;
    bool withdraws = false;
  };

  Occupancy& After(MachineId id) {
    return draft_.after.try_emplace(id, cluster_.job, cluster_.machines[id]).first->second;
  }
  bool Fits(MachineId id, Slot slot) {
    return HasRoom(cluster_.machines[id], slot, After(id), needs_);
  }
  bool Suits(MachineId id, Slot mover) const {
    const MachineView& there = cluster_.machines[id];
    return &there != cluster_.MachineOf(mover) && Accepts(cluster_, there, mover) &&
           !there.MayBeCutOff() &&
           (is_spare_ ? IsFitForHealthyWork(cluster_, id, mover)
                      : !there.launch_failed[mover.role]);
  }

  void Evict(Slot slot, std::optional<MachineId> to) {
    --After(cluster_.attempt(slot).machine()).OfKind(slot);
    if (to) ++After(*to).OfKind(slot);
    if (slot.is_server()) draft_.gone.insert(slot.id);
    draft_.evictions.push_back({slot, to});
  }

  // These two evict from the machine until the newcomer, which its count includes, fits.
  bool DropSpares(MachineId id, Slot newcomer) {
    for (const ServerId server : cluster_.machines[id].servers) {
      if (!Fits(id, newcomer) && MayYield(cluster_, server, draft_.gone))
        Evict(Slot::Server(server), std::nullopt);
    }
    return Fits(id, newcomer);
  }
  // A worker's move costs no replica, so that is tried first.
  bool Relieve(MachineId id, Slot newcomer) {
    return MoveWorkers(id, newcomer, /*spares_yield=*/false) || DropSpares(id, newcomer) ||
           MoveWorkers(id, newcomer, /*spares_yield=*/true);
  }

  bool MoveWorkers(MachineId id, Slot newcomer, bool spares_yield) {
    // Workers are alike, so none makes way for another.
    if (!newcomer.is_server() || cluster_.machines[id].workers == 0) return Fits(id, newcomer);
    for (TaskIndex task = 0; task < cluster_.workers.size(); ++task) {
      const Slot worker = Slot::Worker(task);
      if (cluster_.MachineOf(worker) != &cluster_.machines[id] ||
          (is_spare_ && !MayMoveForSpare(cluster_, task)) ||
          std::ranges::count(draft_.evictions, worker, &Eviction::slot) > 0) {
        continue;
      }
      if (Fits(id, newcomer) || !MoveWorker(worker, spares_yield)) break;
    }
    return Fits(id, newcomer);
  }

  bool MoveWorker(Slot worker, bool spares_yield) {
    for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
      const MachineView& there = cluster_.machines[id];
      const Occupancy now = draft_.after.contains(id) ? After(id) : Occupancy(cluster_.job, there);
      const bool may_fit =
          HasRoom(there, worker, now.With(worker), needs_) || (spares_yield && now.servers > 0);
      if (!may_fit || !Suits(id, worker)) continue;
      const Draft before = draft_;
      Evict(worker, id);
      if (DropSpares(id, worker)) return true;
      draft_ = before;
    }
    return false;
  }

  // Workers in its way may take the room that it leaves.
  void MoveServer(ServerId server) {
    const Slot mover = Slot::Server(server);
    const auto is_peer = [&](ServerId other) { return cluster_.map.ArePeers(server, other); };
    const uint32_t others = cluster_.ReplicasWithout(server);
    if (draft_.gone.contains(server) || std::ranges::any_of(draft_.gone, is_peer) ||
        others < (draft_.withdraws ? 2 : 1) || AwaitedDisk(cluster_, server)) {
      return;
    }
    const PeerSites peers(cluster_, server);
    std::vector<MachineId> ids(cluster_.machines.size());
    std::iota(ids.begin(), ids.end(), 0);
    std::ranges::stable_sort(ids, {}, [&](MachineId id) {
      const MachineView& there = cluster_.machines[id];
      return std::pair(LodgingsTakenByServer(there, needs_), there.servers.size());
    });
    Alike alike;
    for (const MachineId id : ids) {
      if (!Suits(id, mover) || peers.Excludes(id) || !alike.IsFirst(cluster_.machines[id], needs_))
        continue;
      const Draft before = draft_;
      Evict(mover, id);
      if (others == 1) {
        draft_.withdraws = true;
        std::swap(draft_.evictions.front(), draft_.evictions.back());
      }
      if (Relieve(id, mover)) return;
      draft_ = before;
    }
  }

  const Cluster& cluster_;
  const Slot slot_;
  const MachineId target_;
  // Only workers make way for a spare, and only into free room.
  const bool is_spare_ = slot_.is_server() && !IsNeeded(cluster_, slot_.id);
  const Needs needs_ = is_spare_ ? Needs(cluster_.job, cluster_.draft) : Needs(cluster_.job);
  Draft draft_;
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
  return std::ranges::any_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    std::set<const MachineView*> machines;
    for (const ServerId other : cluster.map.ServersOf(shard)) {
      const MachineView* machine = cluster.MachineOf(Slot::Server(other));
      if (other != server && machine != nullptr && !cluster.servers[other].set_aside &&
          !cluster.IsWithdrawn(shard, other)) {
        machines.insert(machine);
      }
    }
    return machines.size() < 2;
  });
}

bool WouldCrowdOutTasks(const Cluster& cluster, ServerId server, MachineId id) {
  const MachineView& machine = cluster.machines[id];
  if (!cluster.draft.opened() || IsNeeded(cluster, server) || AwaitedDisk(cluster, server) ||
      !Accepts(cluster, machine, Slot::Worker(0)) || MayShedTask(cluster)) {
    return false;
  }
  const uint64_t taken = LodgingsTakenByServer(machine, Needs(cluster.job));
  const auto is_homeless = [](const pb::TaskState& task) {
    return !task.attempt().has_machine() && !task.attempt().vacant();
  };
  return taken > 0 && std::ranges::any_of(cluster.draft.tasks(), is_homeless) &&
         std::cmp_less(FreeLodgings(cluster, static_cast<int64_t>(taken)), taken);
}

std::optional<Clearance> PlanClearance(const Cluster& cluster, Slot slot) {
  // An elastic job makes room for a spare by letting a task leave.
  const bool helps_spares = cluster.phase() == pb::JobStatus::RUNNING && !MayShedTask(cluster);
  if (slot.is_server() && !helps_spares && !IsNeeded(cluster, slot.id)) return std::nullopt;
  const auto peers = slot.is_server() ? std::optional(PeerSites(cluster, slot.id)) : std::nullopt;
  const auto cost = [&](const Clearance& plan) {
    const MachineView& machine = cluster.machines[plan.machine];
    const auto is_server = [](const Eviction& each) { return each.slot.is_server(); };
    const auto is_copied = [&](const Eviction& each) { return is_server(each) && each.to; };
    return std::tuple(InTrouble(cluster, machine) || machine.launch_failed[slot.role],
                      !slot.is_server() && !machine.trained,
                      std::ranges::count_if(plan.evictions, is_copied),
                      slot.is_server() && !machine.HasDisk(slot.id),
                      std::ranges::count_if(plan.evictions, is_server), plan.evictions.size());
  };
  const Needs needs(cluster.job);
  std::optional<Clearance> best;
  Alike alike;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    if (!Accepts(cluster, cluster.machines[id], slot) || (peers && peers->Excludes(id)) ||
        !alike.IsFirst(cluster.machines[id], needs)) {
      continue;
    }
    std::optional<Clearance> plan = Clearing(cluster, slot, id).Plan();
    if (plan && !plan->evictions.empty() && (!best || cost(*plan) < cost(*best)))
      best = std::move(plan);
  }
  return best;
}

}  // namespace nightjar
