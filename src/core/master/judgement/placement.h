// Chooses machines for attempts that have none.
#pragma once

#include <compare>
#include <queue>
#include <set>

#include "core/master/judgement/link_survey.h"
#include "core/master/judgement/machine_speeds.h"
#include "core/master/sizing.h"
#include "core/master/state/cluster.h"

namespace nightjar {

// What runs on a machine.
struct Occupancy {
  Occupancy(const pb::JobShape& job, const MachineView& machine)
      : workers(machine.workers),
        servers(static_cast<uint32_t>(machine.servers.size())),
        threads(CoresOfWorker(job)),
        cores(machine.cores()),
        capacity(machine.capacity()) {}

  uint32_t& OfKind(Slot slot) { return slot.is_server() ? servers : workers; }
  Occupancy With(Slot slot) const;
  uint32_t cores_wanted() const { return workers * threads + servers; }
  bool overloaded() const { return cores_wanted() > cores; }
  // Each thread gets less than a core's time, for lack of cores or of quota.
  bool rationed() const { return cores_wanted() > capacity; }
  // An estimate of the work for each core, in workers' threads.
  double Pressure(const Cluster& cluster) const;

  uint32_t workers;
  uint32_t servers;
  uint32_t threads;  // Of each worker.
  uint32_t cores;
  double capacity;
};

// Where the other replicas of a server's shards are.
class PeerSites {
 public:
  PeerSites(const Cluster& cluster, ServerId server);

  // A peer runs on the machine, or a shard that cannot commit needs one to go there.
  bool Excludes(MachineId id) const;
  // The machine has a peer's files that a shard may yet need.
  bool HoldsFiles(MachineId id) const;
  struct Nearby {
    int in_domain = 0;
    int on_host = 0;
    auto operator<=>(const Nearby&) const = default;
  };
  // How many of the peers share the machine's failure domain, and its host.
  Nearby Near(MachineId id) const;
  // Workers' machines are the likeliest to be preempted together. So a shard with spread replicas
  // keeps one on a machine that runs no workers, and leaves the other such machines to other
  // shards.
  bool IsWrongKind(MachineId id) const;
  // No peer is on a machine without workers, and this is one with a core for the server.
  bool Shelters(MachineId id, Occupancy after) const;
  // A move there would trade the right kind of machine for the wrong one.
  bool IsWorseKind(MachineId id) const;

 private:
  const Cluster& cluster_;
  const pb::AttemptState& attempt_;
  bool sheltered_ = false;  // A peer is on a machine that runs no workers.
  std::vector<MachineId> taken_;
  std::vector<MachineId> holding_;
};

// Reasons not to start a worker on a machine, gravest first. The lowest cost wins, and the counts
// include the new worker.
struct WorkerCost {
  std::optional<Moment> launch_failed;  // The longer ago, the likelier that it has been mended.
  bool lacks_room;                      // Beside its servers, at their measured size.
  BrokenLinks broken_links;
  std::optional<Moment> cut_off;  // Its agent has yet to reach a server: its last trouble.
  bool in_trouble;
  // Set if no worker has trained here, while a task has just crashed on such a machine or moved for
  // a spare: when it was last in trouble.
  std::optional<Moment> unproven;
  bool found_slow;
  // It is idle, or its workers are too busy to share. A machine that is at work has a path to every
  // server, where an idle one's first packets can take seconds, while the job may be waiting.
  // Threads that share a step wait for each other, so they never share cores by choice.
  bool cannot_join_waiting_workers;
  bool rationed;
  bool has_core_beside_server;  // While cores are free, workers leave servers' machines alone.
  double pressure;
  bool has_server;
  bool hosts_master;
  Duration silence;  // A machine that has just reported was not lost with the worker's last one.
  MachineId machine;

  auto operator<=>(const WorkerCost&) const = default;
};

// Places many attempts in a row, without a search of all machines for each worker. Servers come
// first, and between calls nothing may change but that the last choice is assigned.
class Placer {
 public:
  explicit Placer(const Cluster& cluster) : cluster_(cluster) {}

  // The best machine for the slot, if any may take it.
  std::optional<MachineId> Choose(Slot slot);

 private:
  std::optional<MachineId> ChooseForServer(ServerId server);
  std::optional<MachineId> ChooseBesidePeer(ServerId server) const;
  std::optional<MachineId> ChooseForWorker(Slot slot);
  std::optional<WorkerCost> CostForWorker(Slot slot, MachineId id) const;

  const Cluster& cluster_;
  const Needs needs_{cluster_.job};
  const Needs measured_{cluster_.job, cluster_.draft};
  std::optional<MachineSpeeds> speeds_;
  std::optional<std::vector<MachineId>> layout_;
  std::optional<std::priority_queue<WorkerCost, std::vector<WorkerCost>, std::greater<>>> queue_;
};

// Whether any machine may take one more attempt of this slot now. Workers are all alike.
bool CanPlace(const Cluster& cluster, Slot slot);
// Whether a machine besides its own may.
bool CanPlaceElsewhere(const Cluster& cluster, Slot slot);
// Whether such a machine may, on which no launch has failed.
bool HasUntriedMachine(const Cluster& cluster, Slot slot);
// The worker is on a machine where none has trained, though one has elsewhere.
bool IsOnUnprovenMachine(const Cluster& cluster, Slot slot);
// Whether a machine besides its own may take it, that has never been in trouble.
bool HasBlamelessMachine(const Cluster& cluster, Slot slot);
// The job cannot go on with the machines that this master hears.
bool IsStranded(const Cluster& cluster);
// The server is left out of one of its shards, because its machine runs another server of that
// shard, and a sound machine without a peer would take it.
bool CanLeavePeer(const Cluster& cluster, ServerId server);
// Where the server should go, if a shard is confined to its machine and only its move can end that.
std::optional<MachineId> WayOutOfConfinement(const Cluster& cluster, ServerId server);

// The machine reports, is not draining, and runs that role.
bool Accepts(const Cluster& cluster, const MachineView& machine, Slot slot);
// The machine has the memory and disk for `after`, which includes the slot.
bool HasRoom(const MachineView& machine, Slot slot, Occupancy after, const Needs& needs);
// A server has run out of memory there, and the machine has no more than it had then.
bool IsOutgrown(const Cluster& cluster, MachineId id);
// The machine has reported steadily for long enough that healthy work may move there.
bool IsSteady(const Cluster& cluster, const MachineView& machine);
// The machine runs only workers, and they wait so much that sharing its cores costs them nothing.
bool WorkersMostlyWait(const MachineView& machine);

// The machine whose replica of this server's files a shard that cannot commit is waiting for, if
// that machine is back.
std::optional<MachineId> AwaitedDisk(const Cluster& cluster, ServerId server);
// Whether this running server keeps a peer from such a machine.
bool BlocksAwaitedDisk(const Cluster& cluster, ServerId server);

// Other machines with a free core and no server, to which a slow attempt could move, best first.
// Those that were found slow themselves come last, since that verdict may have been wrong.
std::vector<MachineId> SpareMachines(const Cluster& cluster, Slot slot);

// The domains in which some machine `failed`, and no other has a server in sync. The fault may then
// be the whole domain's, such as a slow link to it, so healthy servers do not try its other
// machines.
std::set<std::string> SuspectDomains(const Cluster& cluster,
                                     absl::FunctionRef<bool(MachineId)> failed);

// An attempt there has lately set the job's pace.
bool FoundSlow(const Cluster& cluster, const MachineView& machine);
bool InTrouble(const Cluster& cluster, const MachineView& machine);

}  // namespace nightjar
