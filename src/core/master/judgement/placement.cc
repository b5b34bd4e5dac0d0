#include "core/master/judgement/placement.h"

#include <algorithm>

#include "core/master/judgement/layout.h"

namespace nightjar {
namespace {

// All servers together do about this share of the work that all workers do.
constexpr double kServersShare = 0.5;
// Workers that mostly wait for the servers lose nothing by sharing a core.
constexpr uint32_t kWaitingWorkersPerCore = 2;
constexpr double kShareToJoin = 0.5;
constexpr double kShareToStay = 0.7;

// Reasons not to start a server on a machine, gravest first. The lowest cost wins, and the counts
// include the new server.
struct ServerCost {
  BrokenLinks broken_links;
  bool holds_peers_files;               // The server would keep that peer from returning to them.
  std::optional<Moment> launch_failed;  // The longer ago, the likelier that it has been mended.
  std::optional<Moment> cut_off;        // Its agent has yet to reach a server: its last trouble.
  bool in_trouble;
  std::optional<Moment> disk_failed;  // Likewise. Set only while the machine is in trouble.
  bool lacks_room;                    // See FitsAsMeasured.
  bool outgrown;
  bool found_slow;
  bool lacks_latest_files;  // Those that the server's last attempt wrote.
  bool lacks_any_files;
  PeerSites::Nearby peers;
  bool gives_no_shelter;  // See PeerSites::Shelters.
  bool unfit_for_spread;  // It is of the wrong kind, or has too many servers.
  bool overloaded;
  uint32_t servers;
  bool runs_workers;
  bool hosts_master;
  Duration unheard_at_last_loss;
  int speed_rank;
  double pressure;
  MachineId machine;

  auto operator<=>(const ServerCost&) const = default;
};

// Likewise, for a server that must share a machine with a peer.
struct CostBesidePeer {
  bool unsound;
  size_t servers;
  bool lacks_files;

  auto operator<=>(const CostBesidePeer&) const = default;
};

// Likewise, for a slow attempt that moves to a spare machine.
struct SpareCost {
  bool found_slow;
  bool in_suspect_domain;
  bool hosts_master;
  int speed_rank;
  double pressure;

  auto operator<=>(const SpareCost&) const = default;
};

// Responsive grows lenient when any machine reports late, so it may still hold for a machine that
// has just been found lost. But that machine has been silent for the least patience.
bool IsPresent(const Cluster& cluster, const MachineView& machine) {
  return cluster.Responsive(machine) && cluster.Silence(machine) < cluster.clock.least_patience();
}

// Workers' machines are lost in bulk, but an idle one reports seldom, so its loss shows later than
// theirs. The longer it had been silent when the others were lost, the likelier it has gone too.
Duration UnheardAtLastLoss(const Cluster& cluster, const MachineView& machine) {
  const Duration unheard = cluster.observed.last_machine_loss - machine.last_heard;
  return machine.report.runs_workers() ? std::max(unheard, kWitnessedLimit) : kWitnessedLimit;
}

// A cost for machines that may all share a fault. The one that has gone longest without showing it
// is tried first.
std::optional<Moment> LastTroubleIf(bool is_suspect, const MachineView& machine) {
  return is_suspect ? std::optional(machine.trouble.value_or(Moment{})) : std::nullopt;
}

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

bool IsSound(const Cluster& cluster, const MachineView& machine) {
  return !InTrouble(cluster, machine) && !machine.launch_failed[pb::ProcessId::SERVER];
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
      if (machine.steady_since > cluster.servers[server].placed && !machine.trouble &&
          IsSound(cluster, machine) && !IsOutgrown(cluster, disk.machine()) &&
          Accepts(cluster, machine, slot) && std::ranges::none_of(machine.servers, is_peer) &&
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

// The machine whose replica of this server's files a shard that cannot commit needs, if that
// machine is back and the server is free to be there. A shard without a primary comes first, and of
// two such machines, the one that the server is on.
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

// The machine runs only workers, and `workers` like them would use less than this share of it.
bool WorkersFit(const MachineView& machine, uint32_t workers, double share) {
  const double busy = machine.busy_cores.value();
  return machine.busy_cores.measured() && busy > 0 && machine.workers > 0 &&
         machine.servers.empty() && workers <= kWaitingWorkersPerCore * machine.cores() &&
         busy * workers / machine.workers < share * machine.capacity();
}

// The margins in `measured` are no reason to keep a server from files that it can still load. Nor
// do they stop a job: a server that its shards cannot spare is tried where it does not fit.
bool FitsAsMeasured(const Cluster& cluster, MachineId id, Slot server, const Needs& measured) {
  const MachineView& machine = cluster.machines[id];
  return (machine.HasDisk(server.id) && !IsOutgrown(cluster, id)) ||
         HasRoom(machine, server, Occupancy(cluster.job, machine).With(server), measured);
}

// A server that its shards can spare waits rather than start where it would only be replaced again.
bool SuitsSpare(const Cluster& cluster, MachineId id, Slot server, const Needs& measured) {
  const MachineView& machine = cluster.machines[id];
  const bool may_miss_peer =
      machine.doubted_link && cluster.map.ArePeers(server.id, *machine.doubted_link);
  return !machine.cut_from && !may_miss_peer && FitsAsMeasured(cluster, id, server, measured);
}

bool AnyMachineTakes(const Cluster& cluster, Slot slot,
                     const std::function<bool(const MachineView&)>& suits) {
  const auto peers = slot.is_server() ? std::optional(PeerSites(cluster, slot.id)) : std::nullopt;
  const Needs needs(cluster.job);
  const Needs measured(cluster.job, cluster.draft);
  const bool is_spare = slot.is_server() && CanSpare(cluster, slot.id);
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const MachineView& machine = cluster.machines[id];
    if (is_spare && !SuitsSpare(cluster, id, slot, measured)) continue;
    if (suits(machine) && Accepts(cluster, machine, slot) && !(peers && peers->Excludes(id)) &&
        HasRoom(machine, slot, Occupancy(cluster.job, machine).With(slot), needs)) {
      return true;
    }
  }
  return false;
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

// The machine's last ports are needed by servers that must return to their disks there.
bool ArePortsPromised(const Cluster& cluster, MachineId id, Occupancy after) {
  const pb::AgentReport& machine = cluster.machines[id].report;
  if (!machine.has_server_ports()) return false;
  const auto is_coming = [&](ServerId server) {
    return server < cluster.servers.size() &&
           !cluster.attempt(Slot::Server(server)).has_machine() &&
           AwaitedDisk(cluster, server) == id;
  };
  return after.servers + std::ranges::count_if(machine.server_disks(), is_coming) >
         machine.server_ports();
}

// Each of the shard's servers is on its primary's machine, or has nowhere to go.
bool IsConfined(const Cluster& cluster, ShardId shard) {
  if (!cluster.config(shard).has_primary()) return false;
  const ServerId primary = cluster.config(shard).primary().server();
  std::vector<ServerId> homeless = cluster.map.ServersOf(shard);
  std::erase_if(homeless,
                [&](ServerId id) { return id == primary || cluster.ShareMachine(id, primary); });
  const auto is_placed = [&](ServerId id) {
    return cluster.attempt(Slot::Server(id)).has_machine();
  };
  const auto has_place = [&](ServerId id) {
    return Placer(cluster).Choose(Slot::Server(id)).has_value();
  };
  return std::ranges::none_of(homeless, is_placed) && std::ranges::none_of(homeless, has_place);
}

// Chooses the server that moves away when a shard is confined to one machine, so that the shard can
// commit again. Say that its servers are s, s + 1 and s + 2. The first choice is s + 1: each of its
// shards also has s or s + 2, which stay, so the move confines no other shard. But a server that is
// some shard's last replica cannot move. Then s goes, and failing that s + 2. Their move may
// confine a neighbouring shard, which chooses in turn. All shards prefer the same side, so the
// confinement travels round the ring, and not back and forth, until it reaches a middle server that
// can move.
std::optional<ServerId> ChooseLeaver(const Cluster& cluster, ShardId shard) {
  std::vector<ServerId> servers = cluster.map.ServersOf(shard);
  std::rotate(servers.begin(), servers.begin() + 1, servers.end() - 1);
  const auto leaver = std::ranges::find_if(servers, [&](ServerId id) {
    return cluster.attempt(Slot::Server(id)).has_machine() && cluster.ReplicasWithout(id) > 0;
  });
  return leaver == servers.end() ? std::nullopt : std::optional(*leaver);
}

}  // namespace

Occupancy Occupancy::With(Slot slot) const {
  Occupancy after = *this;
  ++after.OfKind(slot);
  return after;
}

double Occupancy::Pressure(const Cluster& cluster) const {
  const double server =
      std::max(1.0, kServersShare * cluster.job.workers() * threads / cluster.job.servers());
  return (workers * threads + server * servers) / capacity;
}

PeerSites::PeerSites(const Cluster& cluster, ServerId server)
    : cluster_(cluster), attempt_(cluster.attempt(Slot::Server(server))) {
  for (const ServerId peer : cluster.map.PeersOf(server)) {
    const pb::AttemptState& attempt = cluster.attempt(Slot::Server(peer));
    if (attempt.has_machine()) {
      taken_.push_back(attempt.machine());
      const MachineView& machine = cluster.machines[attempt.machine()];
      sheltered_ |= machine.heard && !machine.report.runs_workers();
    }
    const auto claimed = ClaimedDisk(cluster, peer);
    if (claimed && std::ranges::count(taken_, *claimed) == 0) taken_.push_back(*claimed);
    for (const ShardId shard : cluster.map.ShardsOf(peer)) {
      for (const pb::ReplicaDisk& disk : cluster.shard(shard).in_sync_disks()) {
        if (disk.server() == peer && cluster.machines[disk.machine()].HasDisk(peer)) {
          holding_.push_back(disk.machine());
        }
      }
    }
  }
}

bool PeerSites::Excludes(MachineId id) const {
  return std::ranges::count(taken_, id) > 0 && !cluster_.machines[id].report.whole_cluster();
}

bool PeerSites::HoldsFiles(MachineId id) const { return std::ranges::count(holding_, id) > 0; }

PeerSites::Nearby PeerSites::Near(MachineId id) const {
  const pb::AgentReport& machine = cluster_.machines[id].report;
  Nearby near;
  for (const MachineId taken : taken_) {
    const pb::AgentReport& peer = cluster_.machines[taken].report;
    near.in_domain += !machine.domain().empty() && peer.domain() == machine.domain() ? 1 : 0;
    near.on_host += peer.host() == machine.host() ? 1 : 0;
  }
  return near;
}

bool PeerSites::IsWrongKind(MachineId id) const {
  return cluster_.map.spread() && cluster_.machines[id].report.runs_workers() != sheltered_;
}

bool PeerSites::Shelters(MachineId id, Occupancy after) const {
  return cluster_.map.spread() && !sheltered_ && !IsWrongKind(id) && !after.overloaded();
}

bool PeerSites::IsWorseKind(MachineId id) const {
  return IsWrongKind(id) && !IsWrongKind(attempt_.machine());
}

std::optional<MachineId> Placer::Choose(Slot slot) {
  return slot.is_server() ? ChooseForServer(slot.id) : ChooseForWorker(slot);
}

std::optional<MachineId> Placer::ChooseForServer(ServerId server) {
  if (const auto home = AwaitedDisk(cluster_, server)) return home;
  if (!speeds_) speeds_.emplace(cluster_);
  const Slot slot = Slot::Server(server);
  const PeerSites peers(cluster_, server);
  if (!layout_) layout_ = PlanLayout(cluster_);
  if (!layout_->empty() && !peers.Excludes((*layout_)[server])) return (*layout_)[server];
  const auto cost_of = [&](MachineId id, Occupancy after) {
    const MachineView& machine = cluster_.machines[id];
    const bool has_disk = machine.HasDisk(server);
    const bool stays = has_disk && id == cluster_.servers[server].former_machine;
    // A mere doubt is no reason to copy the server's shards.
    const bool is_cut_off = machine.cut_from || (machine.doubted_link && !has_disk);
    const bool in_trouble = InTrouble(cluster_, machine);
    // Once steps are at stake, a machine without workers is worth sharing with one more server.
    const bool may_share = cluster_.draft.opened() && !machine.report.runs_workers();
    const bool unfit =
        peers.IsWrongKind(id) || (cluster_.map.spread() && after.servers > (may_share ? 2 : 1));
    return ServerCost{.broken_links = CountBrokenLinks(cluster_, slot, id),
                      .holds_peers_files = peers.HoldsFiles(id),
                      .launch_failed = machine.launch_failed[slot.role],
                      .cut_off = LastTroubleIf(is_cut_off, machine),
                      .in_trouble = in_trouble,
                      .disk_failed = in_trouble ? machine.disk_failed : std::nullopt,
                      .lacks_room = !FitsAsMeasured(cluster_, id, slot, measured_),
                      .outgrown = IsOutgrown(cluster_, id),
                      .found_slow = FoundSlow(cluster_, machine),
                      .lacks_latest_files = !stays,
                      .lacks_any_files = !has_disk,
                      .peers = peers.Near(id),
                      .gives_no_shelter = !peers.Shelters(id, after),
                      .unfit_for_spread = unfit,
                      .overloaded = after.overloaded(),
                      .servers = after.servers,
                      .runs_workers = machine.report.runs_workers(),
                      .hosts_master = machine.hosts_master,
                      .unheard_at_last_loss = UnheardAtLastLoss(cluster_, machine),
                      .speed_rank = speeds_->Rank(id),
                      .pressure = after.Pressure(cluster_),
                      .machine = id};
  };
  std::optional<ServerCost> lowest;
  std::optional<MachineId> best, sound;
  const bool is_spare = CanSpare(cluster_, server);
  for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
    const MachineView& machine = cluster_.machines[id];
    if (!Accepts(cluster_, machine, slot) || peers.Excludes(id)) continue;
    const Occupancy after = Occupancy(cluster_.job, machine).With(slot);
    if (!HasRoom(machine, slot, after, needs_) || ArePortsPromised(cluster_, id, after)) continue;
    if (is_spare && !SuitsSpare(cluster_, id, slot, measured_)) continue;
    if (!sound && IsSound(cluster_, machine)) sound = id;
    if (const auto cost = cost_of(id, after); !lowest || cost < *lowest) {
      lowest = cost;
      best = id;
    }
  }
  if (best && IsSound(cluster_, cluster_.machines[*best])) return best;
  const std::optional<MachineId> beside = ChooseBesidePeer(server);
  if (best && !(beside && IsSound(cluster_, cluster_.machines[*beside]))) return best;
  // A server that is placed beside a peer while a sound machine is free would at once move there.
  return sound ? sound : beside;
}

// In a small ring every machine may hold a peer, while a shard is down to one machine and cannot
// commit. The server then joins a peer that lacks that shard. Each shard counts only one of them.
std::optional<MachineId> Placer::ChooseBesidePeer(ServerId server) const {
  const Slot slot = Slot::Server(server);
  // A first attempt is in sync from the start, so no shard could leave it out.
  if (!cluster_.map.PeersMayShare(server) || cluster_.attempt(slot).number() == 1)
    return std::nullopt;
  // With all its servers on one machine, a shard would have none left to place elsewhere.
  const auto confines_a_shard = [&](const MachineView& machine) {
    return std::ranges::any_of(cluster_.map.ShardsOf(server), [&](ShardId shard) {
      return std::ranges::all_of(cluster_.map.ServersOf(shard), [&](ServerId other) {
        return other == server || cluster_.MachineOf(Slot::Server(other)) == &machine;
      });
    });
  };
  std::optional<MachineId> best;
  for (const ShardId shard : cluster_.map.ShardsOf(server)) {
    const pb::ShardConfig& config = cluster_.config(shard);
    const ServerId primary = config.primary().server();
    if (!config.has_primary() || !cluster_.attempt(Slot::Server(primary)).has_machine()) continue;
    const auto is_second = [&](ServerId other) {
      return other != primary && cluster_.attempt(Slot::Server(other)).has_machine() &&
             !cluster_.ShareMachine(other, primary);
    };
    if (std::ranges::any_of(cluster_.map.ServersOf(shard), is_second)) continue;
    for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
      const MachineView& machine = cluster_.machines[id];
      const auto cost = [&](const MachineView& each) {
        return CostBesidePeer{.unsound = !IsSound(cluster_, each),
                              .servers = each.servers.size(),
                              .lacks_files = !each.HasDisk(server)};
      };
      if (&machine != cluster_.MachineOf(Slot::Server(primary)) && !machine.servers.empty() &&
          !confines_a_shard(machine) && Accepts(cluster_, machine, slot) &&
          HasRoom(machine, slot, Occupancy(cluster_.job, machine).With(slot), needs_) &&
          (!best || cost(machine) < cost(cluster_.machines[*best]))) {
        best = id;
      }
    }
  }
  return best;
}

std::optional<WorkerCost> Placer::CostForWorker(Slot slot, MachineId id) const {
  const MachineView& machine = cluster_.machines[id];
  const Occupancy after = Occupancy(cluster_.job, machine).With(slot);
  if (!Accepts(cluster_, machine, slot) || !HasRoom(machine, slot, after, needs_)) return {};
  const Observations& observed = cluster_.observed;
  const bool is_unproven =
      !machine.trained && !(observed.unproven_crashes.empty() && observed.moved_for_spare.empty());
  return WorkerCost{.launch_failed = machine.launch_failed[slot.role],
                    .lacks_room = !HasRoom(machine, slot, after, measured_),
                    .broken_links = CountBrokenLinks(cluster_, slot, id),
                    .cut_off = LastTroubleIf(machine.MayBeCutOff(), machine),
                    .in_trouble = InTrouble(cluster_, machine),
                    .unproven = LastTroubleIf(is_unproven, machine),
                    .found_slow = FoundSlow(cluster_, machine),
                    .cannot_join_waiting_workers =
                        after.threads > 1 || !WorkersFit(machine, after.workers, kShareToJoin),
                    .rationed = after.rationed(),
                    .has_core_beside_server = !after.rationed() && after.servers > 0,
                    .pressure = after.Pressure(cluster_),
                    .has_server = after.servers > 0,
                    .hosts_master = machine.hosts_master,
                    .silence = cluster_.draft.opened() ? cluster_.Silence(machine) : Duration{},
                    .machine = id};
}

// A machine's cost changes only when it is chosen, and so is at the top of the queue.
std::optional<MachineId> Placer::ChooseForWorker(Slot slot) {
  const auto enqueue = [&](MachineId id) {
    if (const auto cost = CostForWorker(slot, id)) queue_->push(*cost);
  };
  if (!queue_) {
    queue_.emplace();
    for (MachineId id = 0; id < cluster_.machines.size(); ++id) enqueue(id);
  } else if (!queue_->empty()) {
    const MachineId last = queue_->top().machine;
    queue_->pop();
    enqueue(last);
  }
  return queue_->empty() ? std::nullopt : std::optional(queue_->top().machine);
}

bool CanPlace(const Cluster& cluster, Slot slot) {
  return (slot.is_server() && AwaitedDisk(cluster, slot.id)) ||
         AnyMachineTakes(cluster, slot, [](const MachineView&) { return true; });
}

bool CanPlaceElsewhere(const Cluster& cluster, Slot slot) {
  return AnyMachineTakes(cluster, slot, [&](const MachineView& machine) {
    return &machine != cluster.MachineOf(slot);
  });
}

bool HasUntriedMachine(const Cluster& cluster, Slot slot) {
  return AnyMachineTakes(cluster, slot, [&](const MachineView& machine) {
    return &machine != cluster.MachineOf(slot) && !machine.launch_failed[slot.role];
  });
}

bool IsOnUnprovenMachine(const Cluster& cluster, Slot slot) {
  return !slot.is_server() && !cluster.MachineOf(slot)->trained &&
         (cluster.observed.trained_before_reboot ||
          std::ranges::any_of(cluster.machines, &MachineView::trained));
}

bool HasBlamelessMachine(const Cluster& cluster, Slot slot) {
  return AnyMachineTakes(cluster, slot, [&](const MachineView& machine) {
    return &machine != cluster.MachineOf(slot) && !machine.trouble && !machine.cut_from &&
           !machine.launch_failed[slot.role];
  });
}

bool IsStranded(const Cluster& cluster) {
  if (cluster.ending() || cluster.draft.publishing()) return false;
  for (ShardId shard = 0; shard < cluster.shards.size(); ++shard) {
    const auto reports = [&](ServerId id) { return cluster.Responsive(cluster.servers[id]); };
    if (!cluster.shard(shard).in_sync_disks().empty() && DisksAtHand(cluster, shard) < 2 &&
        (!AnyMemberReports(cluster, shard) ||
         std::ranges::count_if(cluster.map.ServersOf(shard), reports) < 2)) {
      return true;
    }
  }
  const auto homeless = std::ranges::find_if(cluster.slots, [&](Slot slot) {
    const pb::AttemptState& attempt = cluster.attempt(slot);
    return !attempt.has_machine() && !attempt.vacant() &&
           !(slot.is_server() && cluster.draft.opened());
  });
  return homeless != cluster.slots.end() && !CanPlace(cluster, *homeless);
}

bool CanLeavePeer(const Cluster& cluster, ServerId server) {
  const pb::Member member = cluster.Newest(server);
  const auto leaves_it_out = [&](ShardId shard) {
    const Members& in_sync = cluster.config(shard).in_sync();
    return !Contains(in_sync, member) && std::ranges::any_of(in_sync, [&](const pb::Member& other) {
      return cluster.ShareMachine(server, other.server());
    });
  };
  return std::ranges::any_of(cluster.map.ShardsOf(server), leaves_it_out) &&
         AnyMachineTakes(cluster, Slot::Server(server), [&](const MachineView& machine) {
           return IsSound(cluster, machine) && IsSteady(cluster, machine);
         });
}

std::optional<MachineId> WayOutOfConfinement(const Cluster& cluster, ServerId server) {
  const auto must_leave = [&](ShardId shard) {
    return IsConfined(cluster, shard) && ChooseLeaver(cluster, shard) == server;
  };
  if (std::ranges::none_of(cluster.map.ShardsOf(server), must_leave)) return std::nullopt;
  const Slot slot = Slot::Server(server);
  const Needs needs(cluster.job);
  std::optional<MachineId> best;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const MachineView& machine = cluster.machines[id];
    if (&machine != cluster.MachineOf(slot) && Accepts(cluster, machine, slot) &&
        IsSound(cluster, machine) && IsSteady(cluster, machine) &&
        HasRoom(machine, slot, Occupancy(cluster.job, machine).With(slot), needs) &&
        (!best || machine.servers.size() < cluster.machines[*best].servers.size())) {
      best = id;
    }
  }
  return best;
}

bool Accepts(const Cluster& cluster, const MachineView& machine, Slot slot) {
  const pb::AgentReport& report = machine.report;
  return (slot.is_server() ? report.runs_servers() : report.runs_workers()) && !report.draining() &&
         IsPresent(cluster, machine);
}

// An agent that gives no size for its memory or disk sets no limit.
bool HasRoom(const MachineView& machine, Slot slot, Occupancy after, const Needs& needs) {
  const pb::AgentReport& report = machine.report;
  if (report.whole_cluster()) return true;
  if (slot.is_server() && after.servers > PortsForServers(report)) return false;
  if (report.memory_bytes() != 0 &&
      after.servers * needs.server_memory + after.workers * needs.worker_memory >
          report.memory_bytes()) {
    return false;
  }
  return !slot.is_server() || report.disk_bytes() == 0 || machine.HasDisk(slot.id) ||
         after.servers * needs.server_disk <= report.disk_bytes();
}

bool IsOutgrown(const Cluster& cluster, MachineId id) {
  const uint64_t outgrown = cluster.draft.machines(static_cast<int>(id)).outgrown_memory();
  return outgrown > 0 && cluster.machines[id].report.memory_bytes() <= outgrown;
}

bool IsSteady(const Cluster& cluster, const MachineView& machine) {
  return cluster.clock.Since(machine.steady_since) >= kSurveyInterval;
}

bool WorkersMostlyWait(const MachineView& machine) {
  return WorkersFit(machine, machine.workers, kShareToStay);
}

bool InTrouble(const Cluster& cluster, const MachineView& machine) {
  if (machine.report.whole_cluster()) return false;
  return machine.cut_from ||
         (machine.trouble && cluster.clock.Since(*machine.trouble) < kTroubleLasts);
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

bool FoundSlow(const Cluster& cluster, const MachineView& machine) {
  return machine.found_slow && cluster.clock.Since(*machine.found_slow) < kSlownessLasts;
}

std::set<std::string> SuspectDomains(const Cluster& cluster,
                                     absl::FunctionRef<bool(MachineId)> failed) {
  std::set<std::string> suspect;
  std::set<std::string> proven = {""};
  const auto is_whole = [&](ServerId id) { return cluster.servers[id].whole_since.has_value(); };
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const MachineView& machine = cluster.machines[id];
    if (failed(id)) {
      suspect.insert(machine.report.domain());
    } else if (std::ranges::any_of(machine.servers, is_whole)) {
      proven.insert(machine.report.domain());
    }
  }
  for (const std::string& domain : proven) suspect.erase(domain);
  return suspect;
}

std::vector<MachineId> SpareMachines(const Cluster& cluster, Slot slot) {
  const auto peers = slot.is_server() ? std::optional(PeerSites(cluster, slot.id)) : std::nullopt;
  const Needs needs(cluster.job, cluster.draft);
  std::vector<MachineId> spares;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const MachineView& machine = cluster.machines[id];
    const Occupancy after = Occupancy(cluster.job, machine).With(slot);
    if (Accepts(cluster, machine, slot) && &machine != cluster.MachineOf(slot) &&
        !after.overloaded() && machine.servers.empty() &&
        !(peers && (peers->Excludes(id) || peers->IsWorseKind(id))) &&
        !InTrouble(cluster, machine) && IsSteady(cluster, machine) &&
        HasRoom(machine, slot, after, needs)) {
      spares.push_back(id);
    }
  }
  const MachineSpeeds speeds(cluster);
  const std::set<std::string> suspect = SuspectDomains(cluster, [&](MachineId id) {
    return FoundSlow(cluster, cluster.machines[id]) ||
           (slot.is_server() && id == cluster.attempt(slot).machine());
  });
  std::ranges::stable_sort(spares, {}, [&](MachineId id) {
    const MachineView& machine = cluster.machines[id];
    return SpareCost{.found_slow = FoundSlow(cluster, machine),
                     .in_suspect_domain = suspect.contains(machine.report.domain()),
                     .hosts_master = machine.hosts_master,
                     .speed_rank = speeds.Rank(id),
                     .pressure = Occupancy(cluster.job, machine).With(slot).Pressure(cluster)};
  });
  return spares;
}

}  // namespace nightjar
