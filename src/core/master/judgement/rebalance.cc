#include "core/master/judgement/rebalance.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <set>

#include "core/master/judgement/relief.h"

namespace nightjar {
namespace {

// Each move of a worker is a fence on every shard, so a mass of them is spread over some rounds.
constexpr size_t kRoundsToMoveAll = 12;
// After trouble, a machine is left alone for this long, and four times as long after each try.
constexpr Duration kFirstTrial = kPromise / 2;

// Whether `there` is less crowded than `here`, whatever the work of a server is to that of a
// worker with one thread. One with several outweighs a server.
bool LessCrowded(Occupancy there, Occupancy here) {
  if (!there.rationed()) return here.rationed();
  const auto workers = there.workers * here.capacity <=> here.workers * there.capacity;
  const auto servers = there.servers * here.capacity <=> here.servers * there.capacity;
  if (here.threads > 1 && workers < 0)
    return there.cores_wanted() * here.capacity < here.cores_wanted() * there.capacity;
  return workers <= 0 && servers <= 0 && (workers < 0 || servers < 0);
}

// How fast each process would run. Equal machines measure up to 1.7 times off the usual speed, so
// a smaller difference than twofold counts as none.
double SpeedOfEach(Occupancy occupancy, double measured) {
  const double speed = measured < 0.5 || measured > 2 ? measured : 1;
  return speed * std::min(1.0, occupancy.capacity / occupancy.cores_wanted());
}

bool HasOnlyFailedWorkers(const MachineView& machine) {
  return machine.trouble && !machine.trained && machine.report.runs_workers();
}

// Reasons not to move a crowded server to a machine, gravest first. The lowest cost wins.
struct ServerMoveCost {
  bool overloaded;
  uint32_t servers;
  bool holds_peers_files;
  bool lacks_files;
  PeerSites::Nearby peers;
  bool runs_workers;
  bool hosts_master;
  int speed_rank;
  double pressure;

  auto operator<=>(const ServerMoveCost&) const = default;
};

}  // namespace

// One plan. It keeps its own count of what each machine would run after the moves so far.
class Rebalancer::Round {
 public:
  explicit Round(const Rebalancer& rebalancer) : cluster_(rebalancer.cluster_) {
    suspect_domains_ = SuspectDomains(cluster_, [&](MachineId id) {
      return cluster_.machines[id].found_slow || !rebalancer.MayTry(id);
    });
    for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
      const MachineView& machine = cluster_.machines[id];
      occupancy_.emplace_back(cluster_.job, machine);
      if (!IsSteady(cluster_, machine) || FoundSlow(cluster_, machine) || !rebalancer.MayTry(id)) {
        continue;
      }
      const bool bad_disk = machine.trouble && machine.disk_failed;
      if (Accepts(cluster_, machine, Slot::Server(0)) && !bad_disk && !IsOutgrown(cluster_, id))
        for_servers_.push_back(id);
      if (Accepts(cluster_, machine, Slot::Worker(0))) for_workers_.push_back(id);
    }
  }

  // Servers that share a machine have the first choice, even those that must wait for their turn.
  // One that shares only with workers moves last, since it has to be copied and they do not.
  std::vector<PlannedMove> Plan() && {
    for (ServerId id = 0; id < cluster_.servers.size(); ++id) PlanMoreMemory(id);
    // Spread backups have the highest numbers, and their moves cost no failover.
    for (size_t id = cluster_.servers.size(); id-- > 0;) PlanOwnDomain(id);
    for (ServerId id = 0; cluster_.map.spread() && id < cluster_.servers.size(); ++id)
      PlanShelter(id);
    std::vector<ServerId> servers = CrowdedServers();
    std::erase_if(servers, [&](ServerId id) { return made_safer_.contains(id); });
    for (const bool reserving : {false, true}) {
      std::erase_if(servers, [&](ServerId id) {
        return Here(Slot::Server(id)).servers > 1 && (reserving || IsFreeToMove(id)) &&
               PlanServer(id);
      });
    }
    if (!PlanWorkers()) return std::move(moves_);
    for (const ServerId id : servers) {
      const Occupancy here = Here(Slot::Server(id));
      if (here.servers == 1 && here.overloaded() && IsFreeToMove(id)) PlanServer(id);
    }
    return std::move(moves_);
  }

 private:
  MachineId Home(Slot slot) const { return cluster_.attempt(slot).machine(); }
  Occupancy& Here(Slot slot) { return occupancy_[Home(slot)]; }

  // Of two servers on a machine, the one that has moved before may have a disk to go back to. And
  // more can move at once if those with the fewest crowded peers go first.
  std::vector<ServerId> CrowdedServers() const {
    std::map<ServerId, int> crowded_peers;
    for (ServerId id = 0; id < cluster_.servers.size(); ++id) {
      const MachineView* machine = cluster_.MachineOf(Slot::Server(id));
      if (machine == nullptr || !machine->heard) continue;
      const bool crowded =
          machine->servers.size() > 1 || Occupancy(cluster_.job, *machine).overloaded();
      if (crowded && IsWorthCopying(cluster_, id)) crowded_peers[id] = 0;
    }
    std::vector<ServerId> servers;
    for (auto& [id, count] : crowded_peers) {
      servers.push_back(id);
      for (const ServerId peer : cluster_.map.PeersOf(id)) {
        count += crowded_peers.contains(peer) && occupancy_[Home(Slot::Server(peer))].servers > 1;
      }
    }
    std::ranges::stable_sort(servers, {}, [&](ServerId id) {
      return std::pair(cluster_.attempt(Slot::Server(id)).number() == 1, crowded_peers.at(id));
    });
    return servers;
  }

  // Its shards have all their other replicas, at least two, and none of those is about to move.
  bool IsFreeToMove(ServerId server) const {
    const auto moving = [&](ShardId shard) { return moving_shards_.contains(shard); };
    return cluster_.servers[server].whole_since && cluster_.Responsive(cluster_.servers[server]) &&
           cluster_.ReplicasWithout(server) >= std::max(2U, cluster_.job.replicas() - 1) &&
           std::ranges::none_of(cluster_.map.ShardsOf(server), moving);
  }

  // Of the machines for which `cost` gives anything, the cheapest that has room.
  template <typename Cost>
  std::optional<MachineId> Cheapest(Slot slot, const std::vector<MachineId>& among, Cost cost) {
    std::optional<MachineId> best;
    decltype(cost(0, occupancy_[0])) lowest;
    for (const MachineId id : among) {
      const Occupancy there = occupancy_[id].With(slot);
      const auto price = cost(id, there);
      if (price && (!lowest || *price < *lowest) && id != Home(slot) &&
          HasRoom(cluster_.machines[id], slot, there, needs_)) {
        lowest = price;
        best = id;
      }
    }
    return best;
  }

  // Moves the server to the best machine that `is_safer`, if there is one.
  template <typename Test>
  void PlanSaferPlace(ServerId server, const PeerSites& peers, const char* why, Test is_safer) {
    if (!IsWorthCopying(cluster_, server)) return;
    const Slot slot = Slot::Server(server);
    const auto to = Cheapest(slot, for_servers_, [&](MachineId id, Occupancy there) {
      return !peers.Excludes(id) && is_safer(id, there)
                 ? std::optional(std::tuple(peers.HoldsFiles(id), peers.Near(id), there.servers,
                                            !cluster_.machines[id].HasDisk(server),
                                            there.Pressure(cluster_)))
                 : std::nullopt;
    });
    if (!to) return;
    Shift(slot, *to, /*now=*/true);
    moves_.back().evidence = why;
    for (const ShardId shard : cluster_.map.ShardsOf(server)) moving_shards_.insert(shard);
    made_safer_.insert(server);
  }

  void PlanMoreMemory(ServerId server) {
    if (!IsFreeToMove(server)) return;
    const Slot slot = Slot::Server(server);
    const uint64_t memory = cluster_.MachineOf(slot)->report.memory_bytes();
    if (memory == 0 || Here(slot).servers * needs_.server_memory <= memory) return;
    PlanSaferPlace(server, PeerSites(cluster_, server), "it was outgrowing its machine's memory",
                   [](MachineId, Occupancy) { return true; });
  }

  // Each such move leaves fewer pairs of peers in one domain, so they come to an end.
  void PlanOwnDomain(ServerId server) {
    const Slot slot = Slot::Server(server);
    const auto has_domain = [&](MachineId id) {
      return !cluster_.machines[id].report.domain().empty();
    };
    if (!IsFreeToMove(server) || !has_domain(Home(slot))) return;
    const PeerSites peers(cluster_, server);
    const int in_domain = peers.Near(Home(slot)).in_domain;
    if (in_domain == 0) return;
    PlanSaferPlace(server, peers, "it shared its domain with another replica",
                   [&](MachineId id, Occupancy there) {
                     return has_domain(id) &&
                            !suspect_domains_.contains(cluster_.machines[id].report.domain()) &&
                            peers.Near(id).in_domain < in_domain &&
                            there.servers <= std::max(there.cores, Here(slot).servers);
                   });
  }

  // Gives a shard that is only on workers' machines one replica elsewhere, but no nearer to its
  // peers.
  void PlanShelter(ServerId server) {
    const Slot slot = Slot::Server(server);
    if (!IsFreeToMove(server) || !cluster_.MachineOf(slot)->report.runs_workers()) return;
    if (cluster_.config(cluster_.map.ShardsOf(server)[0]).primary().server() == server) return;
    const PeerSites peers(cluster_, server);
    PlanSaferPlace(server, peers, "all replicas of its shard were on machines that run workers",
                   [&](MachineId id, Occupancy there) {
                     return peers.Shelters(id, there) && peers.Near(id) <= peers.Near(Home(slot));
                   });
  }

  // A server that is not free to move only keeps its place from being taken.
  bool PlanServer(ServerId server) {
    const Slot slot = Slot::Server(server);
    const Occupancy here = Here(slot);
    const PeerSites peers(cluster_, server);
    const double speed = SpeedOfEach(here, speeds_.Of(*cluster_.MachineOf(slot)));
    const int in_domain = peers.Near(Home(slot)).in_domain;
    const auto cost = [&](MachineId id, Occupancy there) {
      const MachineView& machine = cluster_.machines[id];
      // Servers on one machine share its link, its disk and its fate, even if not a core. So a
      // machine of its own is better whatever it measured at its start: if it is slow, that will
      // show. A smaller ration is certain to be slower.
      const bool alone = there.servers == 1 && here.servers > 1 && !there.overloaded() &&
                         SpeedOfEach(there, 1) >= SpeedOfEach(here, 1);
      const bool roomier = LessCrowded(there, here) && there.servers <= here.servers &&
                           SpeedOfEach(there, speeds_.Of(machine)) >= speed;
      const bool better = (alone || roomier) && !peers.Excludes(id) && !peers.IsWorseKind(id) &&
                          peers.Near(id).in_domain <= in_domain;
      return better ? std::optional(ServerMoveCost{.overloaded = there.overloaded(),
                                                   .servers = there.servers,
                                                   .holds_peers_files = peers.HoldsFiles(id),
                                                   .lacks_files = !machine.HasDisk(server),
                                                   .peers = peers.Near(id),
                                                   .runs_workers = machine.report.runs_workers(),
                                                   .hosts_master = machine.hosts_master,
                                                   .speed_rank = speeds_.Rank(id),
                                                   .pressure = there.Pressure(cluster_)})
                    : std::nullopt;
    };
    const std::optional<MachineId> to = Cheapest(slot, for_servers_, cost);
    if (!to) return false;
    const bool now = IsFreeToMove(server);
    Shift(slot, *to, now);
    if (!now) return true;
    for (const ShardId shard : cluster_.map.ShardsOf(server)) moving_shards_.insert(shard);
    return true;
  }

  // Those that get less than a core, taken from the most crowded first.
  std::vector<std::pair<double, TaskIndex>> CrowdedWorkers() const {
    std::vector<Occupancy> left = occupancy_;
    std::vector<std::pair<double, TaskIndex>> crowded;
    for (TaskIndex id = 0; id < cluster_.workers.size(); ++id) {
      const MachineView* machine = cluster_.MachineOf(Slot::Worker(id));
      if (machine == nullptr || cluster_.task(id).done()) continue;
      // It may be in the long step for which its predecessor was taken for hung.
      if (cluster_.task(id).attempt().stalls() > 0) continue;
      // It must make progress between two new machines, or the job waits for the trials of all.
      if (cluster_.observed.unproven_crashes.contains(id) ||
          cluster_.observed.moved_for_spare.contains(id))
        continue;
      Occupancy& here = left[Home(Slot::Worker(id))];
      // A new master has yet to see whether they wait.
      const bool busy = here.servers > 0 || here.threads > 1 ||
                        (machine->busy_cores.measured() && !WorkersMostlyWait(*machine));
      if (!here.rationed() || !machine->heard || !busy ||
          !cluster_.Responsive(cluster_.workers[id]))
        continue;
      crowded.emplace_back(-here.Pressure(cluster_), id);
      --here.workers;
    }
    std::ranges::sort(crowded);
    return crowded;
  }

  // False if more would move in the next round.
  bool PlanWorkers() {
    size_t allowed = 8 + cluster_.workers.size() / kRoundsToMoveAll;
    // Machines that are alike need only one search to find that there is nothing better.
    std::set<std::tuple<uint32_t, uint32_t, double, int>> fruitless;
    for (const auto& [pressure, task] : CrowdedWorkers()) {
      const Slot slot = Slot::Worker(task);
      const Occupancy here = Here(slot);
      const std::tuple kind(here.workers, here.servers, here.capacity, speeds_.Rank(Home(slot)));
      if (fruitless.contains(kind)) continue;
      const double speed = SpeedOfEach(here, speeds_.OfProcessor(*cluster_.MachineOf(slot)));
      const auto to = Cheapest(slot, for_workers_, [&](MachineId id, Occupancy there) {
        const bool better = LessCrowded(there, here) &&
                            SpeedOfEach(there, speeds_.OfProcessor(cluster_.machines[id])) >= speed;
        return better ? std::optional(std::pair(there.rationed(), there.Pressure(cluster_)))
                      : std::nullopt;
      });
      if (!to) {
        fruitless.insert(kind);
        continue;
      }
      Shift(slot, *to, /*now=*/true);
      if (--allowed == 0) return false;
    }
    return true;
  }

  void Shift(Slot slot, MachineId to, bool now) {
    Occupancy& here = Here(slot);
    Occupancy& there = occupancy_[to];
    if (now) {
      moves_.push_back({slot, to,
                        absl::StrFormat("another machine has more room (servers, workers and cores "
                                        "here: %d, %d, %g; there: %d, %d, %g)",
                                        here.servers, here.workers, here.capacity, there.servers,
                                        there.workers, there.capacity)});
    }
    --here.OfKind(slot);
    ++there.OfKind(slot);
  }

  const Cluster& cluster_;
  const MachineSpeeds speeds_{cluster_};
  const Needs needs_{cluster_.job, cluster_.draft};
  std::vector<Occupancy> occupancy_;
  std::vector<MachineId> for_servers_;
  std::vector<MachineId> for_workers_;
  std::set<std::string> suspect_domains_;
  std::set<ShardId> moving_shards_;
  std::set<ServerId> made_safer_;  // By this plan.
  std::vector<PlannedMove> moves_;
};

// Trouble that comes long after a try is new, and says nothing against that try.
int Rebalancer::FailedTries(MachineId id, Moment trouble) const {
  const auto found = tries_.find(id);
  const bool failed = found != tries_.end() && trouble - found->second.last < kTroubleLasts;
  return failed ? found->second.count : 0;
}

bool Rebalancer::IsInDoubt(MachineId id) const {
  const std::optional<Moment>& trouble = cluster_.machines[id].trouble;
  return trouble && !(tries_.contains(id) && tries_.at(id).last > *trouble);
}

bool Rebalancer::MayTry(MachineId id) const {
  const MachineView& machine = cluster_.machines[id];
  if (machine.MayBeCutOff()) return false;
  if (!IsInDoubt(id)) return true;
  if (HasOnlyFailedWorkers(machine) && cluster_.clock.now() < unproven_rest_until_) return false;
  const int failed = FailedTries(id, *machine.trouble);
  return cluster_.clock.Since(*machine.trouble) >= kFirstTrial * (1 << 2 * std::min(failed, 4));
}

std::vector<PlannedMove> Rebalancer::Plan() {
  if (cluster_.phase() != pb::JobStatus::RUNNING ||
      cluster_.clock.Since(planned_) < kSurveyInterval) {
    return {};
  }
  planned_ = cluster_.clock.now();
  // Machines on which no worker has trained may all lack the same thing. One that fails again
  // speaks for the others, or their tries would follow each other for many minutes.
  for (const auto& [id, tries] : tries_) {
    const MachineView& machine = cluster_.machines[id];
    if (tries.by_worker && HasOnlyFailedWorkers(machine) && IsInDoubt(id))
      unproven_rest_until_ = std::max(unproven_rest_until_, *machine.trouble + kTroubleLasts);
  }
  std::vector<PlannedMove> moves = Round(*this).Plan();
  for (const PlannedMove& move : moves) {
    if (!IsInDoubt(move.to)) continue;
    const int failed = FailedTries(move.to, *cluster_.machines[move.to].trouble);
    tries_[move.to] = {planned_, failed + 1, !move.slot.is_server()};
  }
  return moves;
}

}  // namespace nightjar
