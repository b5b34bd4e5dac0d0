#include "core/master/judgement/rearrangement.h"

#include <algorithm>
#include <set>

#include "core/master/judgement/link_survey.h"
#include "core/master/judgement/placement.h"
#include "core/master/judgement/replacement.h"

namespace nightjar {
namespace {

// In machines and shards that are looked at. The master does nothing else meanwhile.
constexpr int64_t kMostSearchWork = 500'000;

// Takes the first thing that is wrong with a placement, and tries each way to mend it.
class RearrangementSearch {
 public:
  explicit RearrangementSearch(const Cluster& cluster)
      : cluster_(cluster), servers_(cluster.servers.size()), counts_(cluster.machines.size()) {
    for (ServerId id = 0; id < servers_.size(); ++id) {
      const pb::AttemptState& attempt = cluster.server(id).attempt();
      if (attempt.has_machine() && !cluster.servers[id].set_aside) Put(id, attempt.machine());
    }
    const auto& tasks = cluster.draft.tasks();
    const auto is_wanted = [](const pb::TaskState& task) { return !task.attempt().vacant(); };
    workers_ = std::max<uint64_t>(std::ranges::count(tasks, false, &pb::TaskState::done),
                                  std::ranges::any_of(tasks, is_wanted) ? 1 : 0);
  }

  std::optional<Rearrangement> Plan() && {
    for (size_t ends = 0; !Mend(ends); ++ends) {
      if (work_ >= kMostSearchWork || !std::exchange(wanted_more_ends_, false)) return std::nullopt;
    }
    Rearrangement plan;
    for (ServerId id = 0; id < servers_.size(); ++id) {
      if (!servers_[id].changed) continue;
      if (cluster_.server(id).attempt().has_machine()) plan.leavers.push_back(cluster_.Newest(id));
      if (servers_[id].machine) plan.arrivals[id] = *servers_[id].machine;
    }
    if (plan.leavers.empty() && plan.arrivals.empty()) return std::nullopt;
    return plan;
  }

 private:
  struct Place {
    std::optional<MachineId> machine;
    bool changed = false;
    bool settled = false;  // This branch of the search leaves it as it is.
  };

  void Put(ServerId id, std::optional<MachineId> machine) {
    if (const auto before = std::exchange(servers_[id].machine, machine)) --counts_[*before];
    if (machine) ++counts_[*machine];
  }

  bool Suits(MachineId id, Slot slot) const {
    const MachineView& machine = cluster_.machines[id];
    return Accepts(cluster_, machine, slot) && !machine.MayBeCutOff() &&
           !machine.launch_failed[slot.role] && !InTrouble(cluster_, machine) &&
           CountBrokenLinks(cluster_, slot, id).in_all == 0;
  }

  // For how many workers the machine has room beside so many servers.
  uint64_t Lodgings(MachineId id, uint32_t servers) const {
    const MachineView& machine = cluster_.machines[id];
    const uint64_t memory = machine.report.memory_bytes();
    const uint64_t most = Suits(id, Slot::Worker(0)) ? workers_ : machine.workers;
    if (memory == 0) return most;
    return std::min(most, MachineRoom{.memory_bytes = memory}.WorkersBeside(servers, needs_));
  }

  bool MayEnd(ServerId id) const {
    return std::ranges::all_of(cluster_.map.ShardsOf(id), [&](ShardId shard) {
      return std::ranges::any_of(cluster_.config(shard).in_sync(), [&](const pb::Member& other) {
        return other.server() != id && !servers_[other.server()].changed &&
               cluster_.Usable(shard, other) &&
               cluster_.Responsive(cluster_.servers[other.server()]);
      });
    });
  }

  std::set<MachineId> MachinesOf(const std::vector<ServerId>& ids) const {
    std::set<MachineId> machines;
    for (const ServerId id : ids) {
      if (servers_[id].machine) machines.insert(*servers_[id].machine);
    }
    return machines;
  }

  // Each of these may end so many more servers, and changes nothing if it fails.
  bool Mend(size_t ends) {
    work_ += static_cast<int64_t>(counts_.size() + cluster_.shards.size());
    if (work_ >= kMostSearchWork) return false;
    uint64_t lodgings = 0;
    for (MachineId id = 0; id < counts_.size(); ++id) lodgings += Lodgings(id, counts_[id]);
    if (lodgings < workers_) {
      return EndOne(ends, [&](ServerId id) {
        const MachineId machine = *servers_[id].machine;
        return Lodgings(machine, 0) > Lodgings(machine, counts_[machine]);
      });
    }
    for (ServerId id = 0; id < servers_.size(); ++id) {
      const std::optional<MachineId> machine = servers_[id].machine;
      if (servers_[id].changed && machine && !Fits(id, *machine, counts_[*machine]))
        return EndOne(ends, [&](ServerId other) { return servers_[other].machine == machine; });
    }
    for (ShardId shard = 0; shard < cluster_.shards.size(); ++shard) {
      const std::vector<ServerId> holders = cluster_.map.ServersOf(shard);
      if (MachinesOf(holders).size() >= 2) continue;
      const auto is_holder = [&](ServerId id) { return std::ranges::count(holders, id) > 0; };
      return PlaceOne(ends, holders) || EndOne(ends, is_holder);
    }
    return true;
  }

  bool EndOne(size_t ends, absl::FunctionRef<bool(ServerId)> would_help) {
    std::vector<ServerId> tried;
    for (ServerId id = 0; id < servers_.size(); ++id) {
      const Place before = servers_[id];
      if (!before.machine || before.changed || before.settled || !would_help(id) || !MayEnd(id))
        continue;
      if (ends == 0) {
        wanted_more_ends_ = true;
        break;
      }
      Put(id, std::nullopt);
      servers_[id].changed = true;
      if (Mend(ends - 1)) return true;
      Put(id, before.machine);
      servers_[id] = {.machine = before.machine, .settled = true};
      tried.push_back(id);
    }
    for (const ServerId id : tried) servers_[id].settled = false;
    return false;
  }

  bool PlaceOne(size_t ends, const std::vector<ServerId>& holders) {
    const std::set<MachineId> taken = MachinesOf(holders);
    for (const ServerId id : holders) {
      if (servers_[id].machine || !MayPlace(id)) continue;
      const bool was_changed = std::exchange(servers_[id].changed, true);
      for (const MachineId machine : Candidates(id)) {
        if (taken.contains(machine)) continue;
        Put(id, machine);
        if (Mend(ends)) return true;
      }
      Put(id, std::nullopt);
      servers_[id].changed = was_changed;
    }
    return false;
  }

  bool MayPlace(ServerId id) const {
    const Slot slot = Slot::Server(id);
    return cluster_.MachineOf(slot) != nullptr ||
           cluster_.clock.Since(cluster_.view(slot).last_heard) >= LaunchDelay(cluster_, slot);
  }

  bool Fits(ServerId server, MachineId id, uint32_t servers) const {
    Occupancy after(cluster_.job, cluster_.machines[id]);
    after.workers = 0;
    after.servers = servers;
    return HasRoom(cluster_.machines[id], Slot::Server(server), after, needs_);
  }

  // Those without a peer come first, and then those where the fewest workers would have to move.
  std::vector<MachineId> Candidates(ServerId server) const {
    const Slot slot = Slot::Server(server);
    std::vector<MachineId> ids;
    for (MachineId id = 0; id < counts_.size(); ++id) {
      if (&cluster_.machines[id] != cluster_.MachineOf(slot) && Suits(id, slot) &&
          Fits(server, id, 1))
        ids.push_back(id);
    }
    const std::set<MachineId> with_peers = MachinesOf(cluster_.map.PeersOf(server));
    std::ranges::stable_sort(ids, {}, [&](MachineId id) {
      return std::pair(with_peers.contains(id), cluster_.machines[id].workers);
    });
    return ids;
  }

  const Cluster& cluster_;
  const Needs needs_{cluster_.job};
  std::vector<Place> servers_;
  std::vector<uint32_t> counts_;  // Of servers, by machine.
  uint64_t workers_;              // That need room.
  int64_t work_ = 0;
  bool wanted_more_ends_ = false;
};

}  // namespace

std::optional<Rearrangement> PlanRearrangement(const Cluster& cluster) {
  // Recovery has its own claims on machines, and no placement would train before it is done.
  for (ShardId shard = 0; shard < cluster.shards.size(); ++shard) {
    if (!AnyMemberReports(cluster, shard)) return std::nullopt;
  }
  return RearrangementSearch(cluster).Plan();
}

}  // namespace nightjar
