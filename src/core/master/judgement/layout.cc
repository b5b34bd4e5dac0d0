#include "core/master/judgement/layout.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "core/master/judgement/placement.h"

namespace nightjar {
namespace {

struct Site {
  MachineId id;
  uint32_t room = 0;  // For servers, were none of them peers.
  uint32_t servers = 0;
};

// The roomiest first.
std::vector<Site> FindSites(const Cluster& cluster) {
  const Needs needs(cluster.job);
  const Slot slot = Slot::Server(0);
  std::vector<Site> sites;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const MachineView& machine = cluster.machines[id];
    if (machine.report.whole_cluster()) return {};
    if (!Accepts(cluster, machine, slot)) continue;
    Site site{id};
    for (Occupancy after = Occupancy(cluster.job, machine).With(slot);
         site.room < cluster.servers.size() && HasRoom(machine, slot, after, needs);
         after = after.With(slot)) {
      ++site.room;
    }
    if (site.room > 0) sites.push_back(site);
  }
  std::ranges::stable_sort(sites, std::greater(), &Site::room);
  return sites;
}

// Whichever machines a server's peers have taken, another has room.
bool HasSlack(const Cluster& cluster, const std::vector<Site>& sites) {
  size_t room = 0;
  for (size_t i = cluster.map.PeersOf(0).size(); i < sites.size(); ++i) room += sites[i].room;
  return sites.size() >= cluster.servers.size() || room >= cluster.servers.size();
}

// Each ring could have a server outside the roomiest domain. But placed one server at a time, the
// first rings might use up that room.
bool DomainsAreTight(const Cluster& cluster, const std::vector<Site>& sites) {
  std::map<std::string, uint32_t> in_domain;
  uint32_t total = 0;
  uint32_t largest = 0;
  for (const Site& site : sites) {
    total += site.room;
    largest = std::max(largest, in_domain[cluster.machines[site.id].report.domain()] += site.room);
  }
  const uint32_t rings = MostServersOnAMachine(cluster.job);
  const uint32_t outside = total - largest;
  return !cluster.map.spread() && !in_domain.contains("") && outside >= rings &&
         outside <= (rings - 1) * (cluster.job.replicas() - 1);
}

// Spreads the servers evenly. False if they do not fit.
bool DealServers(const Cluster& cluster, std::vector<Site>& sites) {
  const uint32_t most = MostServersOnAMachine(cluster.job);
  const auto is_full = [&](const Site& site) { return site.servers == std::min(site.room, most); };
  std::map<std::string, uint32_t> in_domain;
  for (size_t dealt = 0; dealt < cluster.servers.size(); ++dealt) {
    Site& next = *std::ranges::min_element(sites, {}, [&](const Site& site) {
      const MachineView& machine = cluster.machines[site.id];
      return std::tuple(is_full(site), InTrouble(cluster, machine, Slot::Server(0)),
                        site.servers >= machine.cores(), site.servers,
                        in_domain[machine.report.domain()], machine.report.runs_workers(),
                        machine.hosts_master);
    });
    if (is_full(next)) return false;
    ++next.servers;
    const std::string& domain = cluster.machines[next.id].report.domain();
    if (!domain.empty()) ++in_domain[domain];
  }
  return true;
}

// For each machine, if where the servers go may decide whether the workers fit. Otherwise empty.
std::vector<MachineRoom> FindTightRoom(const Cluster& cluster, const std::vector<Site>& sites) {
  const Needs needs(cluster.job);
  std::vector<MachineRoom> machines(cluster.machines.size());
  uint64_t workers = 0;
  for (MachineId id = 0; id < machines.size(); ++id) {
    if (!Accepts(cluster, cluster.machines[id], Slot::Worker(0))) continue;
    machines[id].memory_bytes = cluster.machines[id].report.memory_bytes();
    if (machines[id].memory_bytes == 0) return {};  // It sets no limit.
    workers += machines[id].WorkersBeside(0, needs);
  }
  const uint64_t displaced_by_one =
      (needs.server_memory + needs.worker_memory - 1) / needs.worker_memory;
  if (workers < cluster.workers.size() ||
      workers >= cluster.workers.size() + cluster.servers.size() * displaced_by_one) {
    return {};
  }
  for (const Site& site : sites) {
    machines[site.id].most_servers = std::min(site.room, MostServersOnAMachine(cluster.job));
  }
  return machines;
}

// Packs the servers less evenly, if only that leaves room for the workers.
void MakeRoomForWorkers(const Cluster& cluster, const std::vector<MachineRoom>& machines,
                        std::vector<Site>& sites) {
  const Needs needs(cluster.job);
  std::vector<uint32_t> dealt(machines.size());
  for (const Site& site : sites) dealt[site.id] = site.servers;
  uint64_t workers = 0;
  for (MachineId id = 0; id < machines.size(); ++id) {
    workers += machines[id].WorkersBeside(dealt[id], needs);
  }
  if (workers >= cluster.workers.size()) return;
  const Packing packing = PackForMostWorkers(cluster.job, machines);
  if (packing.workers < cluster.workers.size()) return;
  for (Site& site : sites) site.servers = packing.servers[site.id];
}

// Swaps servers' machines for as long as that leaves fewer shards wholly in one domain. Each
// machine keeps its number of servers, and gets no two peers.
void MixDomains(const Cluster& cluster, std::vector<MachineId>& layout) {
  const auto domain = [&](ServerId id) -> const std::string& {
    return cluster.machines[layout[id]].report.domain();
  };
  const auto is_confined = [&](ShardId shard) {
    const std::vector<ServerId> servers = cluster.map.ServersOf(shard);
    return std::ranges::all_of(servers, [&](ServerId id) {
      return !domain(id).empty() && domain(id) == domain(servers[0]);
    });
  };
  const auto confined = [&](ServerId id) {
    return std::ranges::count_if(cluster.map.ShardsOf(id), is_confined);
  };
  const auto is_with_peer = [&](ServerId id) {
    return std::ranges::any_of(cluster.map.PeersOf(id),
                               [&](ServerId peer) { return layout[peer] == layout[id]; });
  };
  // A shard of both servers has two domains before and after, so none counts twice.
  const auto swap_if_better = [&](ServerId a, ServerId b) {
    const auto before = confined(a) + confined(b);
    std::swap(layout[a], layout[b]);
    if (confined(a) + confined(b) < before && !is_with_peer(a) && !is_with_peer(b)) return true;
    std::swap(layout[a], layout[b]);
    return false;
  };
  for (bool improved = cluster.job.replicas() > 1; std::exchange(improved, false);) {
    for (ServerId a = 0; a < layout.size(); ++a) {
      if (confined(a) == 0) continue;
      for (ServerId b = 0; b < layout.size(); ++b) {
        if (domain(a) != domain(b) && swap_if_better(a, b)) {
          improved = true;
          break;
        }
      }
    }
  }
}

// Where alike machines each take several servers, rings share their machines with other rings, so
// that few sets of machines hold all of a shard: see journal/copysets.md. Otherwise empty.
std::vector<MachineId> StackRings(const Cluster& cluster, std::vector<Site> sites) {
  const auto place = [&](const Site& site) {
    const pb::AgentReport& report = cluster.machines[site.id].report;
    return std::pair(site.servers, report.domain());
  };
  const auto differs = [&](const Site& site) { return place(site) != place(sites[0]); };
  std::set<std::string> hosts;
  for (const Site& site : sites) hosts.insert(cluster.machines[site.id].report.host());
  if (!cluster.job.small_rings() || cluster.map.spread() || hosts.size() < sites.size() ||
      sites.size() < size_t{2} * cluster.job.replicas() || sites.size() >= cluster.servers.size() ||
      !DealServers(cluster, sites) || std::ranges::any_of(sites, differs)) {
    return {};
  }
  std::vector<MachineId> layout;
  for (size_t rings = MostServersOnAMachine(cluster.job); rings > 0; --rings) {
    const auto ring = std::span(sites).first(
        cluster.map.PeersOf(static_cast<uint32_t>(layout.size())).size() + 1);
    // The last ring's machines stay first, until one is full or another needs a place in every
    // ring.
    if (std::ranges::min(ring, {}, &Site::servers).servers == 0 ||
        std::ranges::max(sites, {}, &Site::servers).servers >= rings) {
      std::ranges::stable_sort(sites, std::greater(), &Site::servers);
    }
    for (Site& site : ring) {
      layout.push_back(site.id);
      --site.servers;
    }
  }
  return layout;
}

}  // namespace

uint32_t MostServersOnAMachine(const pb::JobShape& job) {
  return ShardMap(job).servers() / job.replicas();
}

std::vector<MachineId> PlanLayout(const Cluster& cluster) {
  const auto has_servers = [](const MachineView& machine) { return !machine.servers.empty(); };
  if (cluster.draft.opened() || std::ranges::any_of(cluster.machines, has_servers)) return {};
  std::vector<Site> sites = FindSites(cluster);
  if (sites.empty()) return {};
  const std::vector<MachineRoom> tight = FindTightRoom(cluster, sites);
  if (tight.empty() && HasSlack(cluster, sites) && !DomainsAreTight(cluster, sites))
    return StackRings(cluster, sites);
  if (!DealServers(cluster, sites)) return {};
  if (!tight.empty()) MakeRoomForWorkers(cluster, tight, sites);
  const uint32_t most = MostServersOnAMachine(cluster.job);
  // The servers are cut into `most` runs, which are arcs of the ring or the replicas of one shard.
  // Each machine in turn takes the next place of successive runs. Those that have a place in every
  // run go first, so that theirs line up. Then no machine's servers are peers.
  std::ranges::stable_sort(sites, {}, [&](const Site& site) {
    return std::pair(site.servers != most, cluster.machines[site.id].report.domain());
  });
  std::vector<std::vector<MachineId>> runs(most);
  std::vector<MachineId> layout;
  for (const Site& site : sites) layout.insert(layout.end(), site.servers, site.id);
  if (cluster.map.spread()) return layout;
  for (size_t place = 0; place < layout.size(); ++place)
    runs[place % most].push_back(layout[place]);
  layout.clear();
  for (const auto& run : runs) layout.insert(layout.end(), run.begin(), run.end());
  MixDomains(cluster, layout);
  return layout;
}

}  // namespace nightjar
