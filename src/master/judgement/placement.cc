#include "master/judgement/placement.h"

#include <algorithm>
#include <tuple>

#include "master/judgement/machine_speeds.h"
#include "weights/matrix_spec.h"

namespace nightjar {
namespace {

constexpr uint64_t kWorkerMemoryBytes = uint64_t{64} << 20;
constexpr uint32_t kServerWeight = 3;  // Servers bind a job, so workers share with them last.
constexpr Duration kProbation = 1s;    // Before healthy work moves to a machine.
// Workers that mostly wait for the servers lose nothing by sharing a core.
constexpr uint32_t kWaitingWorkersPerCore = 2;
constexpr double kShareToJoin = 0.5;
constexpr double kShareToStay = 0.7;

// A machine's load without the slot that is being placed.
struct Occupancy {
  uint32_t workers;
  uint32_t servers;
  uint32_t cores;

  bool full() const { return workers + servers >= cores; }
  // With one more process on it.
  double pressure() const { return (workers + kServerWeight * servers + 1.0) / cores; }
};

Occupancy OthersOn(const Cluster& cluster, const MachineView& machine, Slot slot) {
  Occupancy others{machine.workers, static_cast<uint32_t>(machine.servers.size()), machine.cores()};
  if (cluster.MachineOf(slot) == &machine) --(slot.is_server() ? others.servers : others.workers);
  return others;
}

// An agent that gives no size for its memory or disk sets no limit.
bool HasRoom(const MachineView& machine, Slot slot, Occupancy others, uint64_t server_bytes) {
  const pb::AgentReport& report = machine.report;
  if (report.whole_cluster()) return true;
  const uint64_t servers = others.servers + (slot.is_server() ? 1 : 0);
  const uint64_t workers = others.workers + (slot.is_server() ? 0 : 1);
  if (report.memory_bytes() != 0 &&
      servers * server_bytes + workers * kWorkerMemoryBytes > report.memory_bytes()) {
    return false;
  }
  // A snapshot is written beside the one before it.
  return !slot.is_server() || report.disk_bytes() == 0 || machine.HasDisk(slot.id) ||
         2 * server_bytes <= report.disk_bytes();
}

// The disk is at hand, and its server may be started there.
bool IsBack(const Cluster& cluster, const pb::ReplicaDisk& disk) {
  const MachineView& machine = cluster.machines[disk.machine()];
  return cluster.Responsive(machine) && !machine.report.draining() &&
         machine.HasDisk(disk.server());
}

// A shard's last replica may leave only if no other can join it, so that the shard cannot commit
// anyway, and two disks will be there to recover from.
bool MayLeave(const Cluster& cluster, ServerId server) {
  return std::ranges::all_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    if (cluster.ReplicasWithout(server, shard) > 0) return true;
    for (const ServerId other : cluster.map.ServersOf(shard)) {
      if (other != server && cluster.attempt(Slot::Server(other)).has_machine()) return false;
    }
    const auto is_back = [&](const pb::ReplicaDisk& disk) { return IsBack(cluster, disk); };
    return std::ranges::count_if(cluster.shard(shard).in_sync_disks(), is_back) >= 2;
  });
}

// The machine whose replica of this server's files a shard without a primary needs, if that machine
// is back and the server is free to be there. Of two such machines, the one that it is on comes
// first.
std::optional<MachineId> ClaimedDisk(const Cluster& cluster, ServerId server) {
  const MachineView* present = cluster.MachineOf(Slot::Server(server));
  std::optional<MachineId> elsewhere;
  for (const ShardId shard : cluster.map.ShardsOf(server)) {
    if (cluster.config(shard).has_primary() || cluster.shards[shard].yields) continue;
    for (const pb::ReplicaDisk& disk : cluster.shard(shard).in_sync_disks()) {
      if (disk.server() != server || !IsBack(cluster, disk)) continue;
      if (present == &cluster.machines[disk.machine()]) return disk.machine();
      if (!elsewhere) elsewhere = disk.machine();
    }
  }
  return elsewhere && MayLeave(cluster, server) ? elsewhere : std::nullopt;
}

// For each machine: does a server that shares a shard with this one run there, or claim it?
std::vector<bool> TakenByPeers(const Cluster& cluster, ServerId server) {
  std::vector<bool> taken(cluster.machines.size());
  for (const ServerId peer : cluster.map.PeersOf(server)) {
    const pb::AttemptState& attempt = cluster.attempt(Slot::Server(peer));
    if (attempt.has_machine()) taken[attempt.machine()] = true;
    if (const auto claimed = ClaimedDisk(cluster, peer)) taken[*claimed] = true;
  }
  return taken;
}

// Likewise: does it have a peer's files that a shard may yet need?
std::vector<bool> HoldsPeersFiles(const Cluster& cluster, ServerId server) {
  std::vector<bool> holds(cluster.machines.size());
  for (const pb::ShardState& shard : cluster.draft.shards()) {
    for (const pb::ReplicaDisk& disk : shard.in_sync_disks()) {
      if (cluster.map.ArePeers(server, disk.server()) &&
          cluster.machines[disk.machine()].HasDisk(disk.server())) {
        holds[disk.machine()] = true;
      }
    }
  }
  return holds;
}

// How many of the server's peers are in this machine's failure domain, and on its host.
std::pair<int, int> Neighbours(const std::vector<const MachineView*>& peers,
                               const MachineView& machine) {
  std::pair<int, int> near;
  for (const MachineView* peer : peers) {
    const std::string& domain = machine.report.domain();
    near.first += !domain.empty() && peer->report.domain() == domain ? 1 : 0;
    near.second += peer->report.host() == machine.report.host() ? 1 : 0;
  }
  return near;
}

// The usable machine with the lowest cost; `cost` gives nothing for one that it rules out.
template <typename Cost>
std::optional<MachineId> Cheapest(const Cluster& cluster, Slot slot, Cost cost) {
  const uint64_t server_bytes = ServerMemoryBytes(cluster.job);
  std::optional<MachineId> best;
  decltype(cost(0, Occupancy{})) lowest;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const MachineView& machine = cluster.machines[id];
    const pb::AgentReport& report = machine.report;
    if (!cluster.Responsive(machine) || report.draining()) continue;
    if (!(slot.is_server() ? report.runs_servers() : report.runs_workers())) continue;
    const Occupancy others = OthersOn(cluster, machine, slot);
    if (!HasRoom(machine, slot, others, server_bytes)) continue;
    const auto price = cost(id, others);
    if (price && (!lowest || *price < *lowest)) {
      lowest = price;
      best = id;
    }
  }
  return best;
}

std::optional<MachineId> ChooseForServer(const Cluster& cluster, ServerId server) {
  if (const auto home = AwaitedDisk(cluster, server)) return home;
  const std::vector<bool> taken = TakenByPeers(cluster, server);
  const std::vector<bool> needed = HoldsPeersFiles(cluster, server);
  std::vector<const MachineView*> peers;
  for (MachineId id = 0; id < taken.size(); ++id) {
    if (taken[id]) peers.push_back(&cluster.machines[id]);
  }
  const MachineSpeeds speed(cluster);
  return Cheapest(cluster, Slot::Server(server), [&](MachineId id, Occupancy others) {
    const MachineView& machine = cluster.machines[id];
    const bool has_disk = machine.HasDisk(server);
    const bool stays = has_disk && id == cluster.servers[server].former_machine;
    // If only such machines are left, the disk that failed longest ago may have been mended.
    const bool in_trouble = InTrouble(cluster, machine);
    const auto cost =
        std::tuple(needed[id], in_trouble, in_trouble ? machine.disk_failed : std::nullopt,
                   FoundSlow(cluster, machine), !stays, !has_disk, Neighbours(peers, machine),
                   others.full(), others.servers, machine.report.runs_workers(),
                   machine.hosts_master, speed.Rank(machine), others.pressure());
    return taken[id] && !machine.report.whole_cluster() ? std::nullopt : std::optional(cost);
  });
}

// The machine runs only workers, and `workers` like them would use less than this share of it.
bool WorkersFit(const MachineView& machine, uint32_t workers, double share) {
  const double busy = machine.busy_cores.value();
  return machine.busy_cores.measured() && busy > 0 && machine.workers > 0 &&
         machine.servers.empty() && workers <= kWaitingWorkersPerCore * machine.cores() &&
         busy * workers / machine.workers < share * machine.cores();
}

// The whole job may be waiting for a successor. A machine that is at work has a path to every
// server, where an idle one's first packets can take seconds. And one that has just reported did
// not fail together with the last.
std::optional<MachineId> ChooseForWorker(const Cluster& cluster, TaskIndex task) {
  const bool successor = cluster.task(task).attempt().number() > 1;
  return Cheapest(cluster, Slot::Worker(task), [&](MachineId id, Occupancy others) {
    const MachineView& machine = cluster.machines[id];
    const Duration quiet = successor ? cluster.clock.Since(machine.last_heard) : Duration{};
    return std::optional(std::tuple(InTrouble(cluster, machine), FoundSlow(cluster, machine),
                                    !WorkersFit(machine, others.workers + 1, kShareToJoin),
                                    others.full(), !others.full() && others.servers > 0,
                                    others.pressure(), machine.hosts_master, quiet));
  });
}

}  // namespace

uint64_t ServerMemoryBytes(const pb::JobSpec& job) {
  uint64_t shard_bytes = 0;
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    shard_bytes += ShardMap(job).RowsIn(matrix, 0) * HeldRowBytes(matrix);
  }
  return shard_bytes * job.replicas() * 5 / 4;
}

bool InTrouble(const Cluster& cluster, const MachineView& machine) {
  return machine.trouble && !machine.report.whole_cluster() &&
         cluster.clock.Since(*machine.trouble) < kTroubleLasts;
}

std::optional<MachineId> ChooseMachine(const Cluster& cluster, Slot slot) {
  return slot.is_server() ? ChooseForServer(cluster, slot.id) : ChooseForWorker(cluster, slot.id);
}

std::optional<MachineId> AwaitedDisk(const Cluster& cluster, ServerId server) {
  const auto claimed = ClaimedDisk(cluster, server);
  if (!claimed) return std::nullopt;
  const MachineView& machine = cluster.machines[*claimed];
  const auto clashes = [&](ServerId other) { return cluster.map.ArePeers(server, other); };
  const bool free =
      machine.report.whole_cluster() || std::ranges::none_of(machine.servers, clashes);
  return free ? claimed : std::nullopt;
}

bool BlocksAwaitedDisk(const Cluster& cluster, ServerId server) {
  const MachineId here = cluster.attempt(Slot::Server(server)).machine();
  if (cluster.machines[here].report.whole_cluster() || ClaimedDisk(cluster, server) == here) {
    return false;
  }
  return std::ranges::any_of(cluster.map.PeersOf(server),
                             [&](ServerId peer) { return ClaimedDisk(cluster, peer) == here; });
}

std::optional<MachineId> ChooseRoomierMachine(const Cluster& cluster, Slot slot) {
  const MachineView& from = *cluster.MachineOf(slot);
  // Until its agent reports, a machine seems to have one core.
  if (!from.heard || from.load() <= from.cores()) return std::nullopt;
  // A new master has yet to see whether workers that share a core are mostly idle.
  if (!from.busy_cores.measured() || WorkersFit(from, from.workers, kShareToStay))
    return std::nullopt;
  const double pressure_here = OthersOn(cluster, from, slot).pressure();
  const std::vector<bool> taken = slot.is_server() ? TakenByPeers(cluster, slot.id)
                                                   : std::vector<bool>(cluster.machines.size());
  return Cheapest(cluster, slot, [&](MachineId id, Occupancy others) {
    const MachineView& to = cluster.machines[id];
    const bool roomier = !others.full() || (!slot.is_server() && others.pressure() < pressure_here);
    const bool fit = &to != &from && !to.trouble && !FoundSlow(cluster, to) && !taken[id] &&
                     roomier && cluster.clock.Since(to.steady_since) >= kProbation;
    return fit ? std::optional(std::pair(others.full(), others.pressure())) : std::nullopt;
  });
}

bool FoundSlow(const Cluster& cluster, const MachineView& machine) {
  return machine.found_slow && cluster.clock.Since(*machine.found_slow) < kSlownessLasts;
}

std::optional<MachineId> ChooseSpareMachine(const Cluster& cluster, Slot slot) {
  const std::vector<bool> taken = slot.is_server() ? TakenByPeers(cluster, slot.id)
                                                   : std::vector<bool>(cluster.machines.size());
  const MachineSpeeds speed(cluster);
  return Cheapest(cluster, slot, [&](MachineId id, Occupancy others) {
    const MachineView& to = cluster.machines[id];
    const bool spare = &to != cluster.MachineOf(slot) && !others.full() && others.servers == 0 &&
                       !taken[id] && !InTrouble(cluster, to) &&
                       cluster.clock.Since(to.steady_since) >= kProbation;
    return spare ? std::optional(std::tuple(FoundSlow(cluster, to), to.hosts_master, speed.Rank(to),
                                            others.pressure()))
                 : std::nullopt;
  });
}

}  // namespace nightjar
