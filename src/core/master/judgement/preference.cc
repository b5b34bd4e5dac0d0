#include "core/master/judgement/preference.h"

#include <algorithm>

#include "core/master/judgement/notices.h"

namespace nightjar {
namespace {

// Workers that mostly wait for the servers lose nothing by sharing a core.
constexpr uint32_t kWaitingWorkersPerCore = 2;
constexpr double kShareToJoin = 0.5;
constexpr double kShareToStay = 0.7;

enum class OwnFiles : uint8_t { kOfLastAttempt, kOlder, kNone };

struct ServerCost {
  Risk risk;
  bool beside_peer;
  bool too_small;  // For its measured size.
  bool found_slow;
  OwnFiles files;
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

  auto operator<=>(const ServerCost&) const = default;
};

// For a slow attempt that moves to a spare machine.
struct SpareCost {
  bool found_slow;
  bool in_suspect_domain;
  bool hosts_master;
  int speed_rank;
  double pressure;

  auto operator<=>(const SpareCost&) const = default;
};

Risk RiskOf(const Cluster& cluster, Slot slot, MachineId id, bool holds_peers_files) {
  const MachineView& machine = cluster.machines[id];
  const Standing standing = StandingOf(cluster, machine, slot);
  return {.cannot_launch = standing == Standing::kCannotLaunch,
          .broken_links = CountBrokenLinks(cluster, slot, id),
          .holds_peers_files = holds_peers_files,
          .standing = standing,
          .last_failure = standing == Standing::kSound ? std::nullopt
                                                       : machine.health[slot.role].last_failure()};
}

OwnFiles FilesOn(const Cluster& cluster, MachineId id, ServerId server) {
  if (!cluster.machines[id].HasDisk(server)) return OwnFiles::kNone;
  return id == cluster.servers[server].former_machine ? OwnFiles::kOfLastAttempt : OwnFiles::kOlder;
}

// Workers' machines are lost in bulk, but an idle one reports seldom, so its loss shows later than
// theirs. The longer it had been silent when the others were lost, the likelier it has gone too.
Duration UnheardAtLastLoss(const Cluster& cluster, const MachineView& machine) {
  const Duration unheard = cluster.observed.last_machine_loss - machine.last_heard;
  return machine.report.runs_workers() ? std::max(unheard, kWitnessedLimit) : kWitnessedLimit;
}

// The machine runs only workers, and `workers` like them would use less than this share of it.
bool WorkersFit(const MachineView& machine, uint32_t workers, double share) {
  const double busy = machine.busy_cores.value();
  return machine.busy_cores.measured() && busy > 0 && machine.workers > 0 &&
         machine.servers.empty() && workers <= kWaitingWorkersPerCore * machine.cores() &&
         busy * workers / machine.workers < share * machine.capacity();
}

}  // namespace

const MachineSpeeds& ServerChooser::speeds() {
  return speeds_ ? *speeds_ : speeds_.emplace(cluster_);
}

std::optional<MachineId> ServerChooser::Best(ServerId server, const PeerSites& peers,
                                             absl::FunctionRef<bool(MachineId, Occupancy)> passes) {
  const Slot slot = Slot::Server(server);
  std::optional<std::pair<ServerCost, MachineId>> best;
  for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
    const MachineView& machine = cluster_.machines[id];
    const Occupancy after = arrangement_.On(id).With(slot);
    if (!passes(id, after) || !Accepts(cluster_, machine, slot) ||
        !HasRoom(machine, slot, after, needs_) || id == arrangement_.MachineOf(slot)) {
      continue;
    }
    // Once steps are at stake, a machine without workers is worth sharing with one more server.
    const bool may_share = cluster_.draft.opened() && !machine.report.runs_workers();
    const bool is_too_full = cluster_.map.spread() && after.servers > (may_share ? 2 : 1);
    const ServerCost cost{
        .risk = RiskOf(cluster_, slot, id, peers.HoldsFiles(id)),
        .beside_peer = peers.Excludes(id),
        .too_small =
            IsOutgrown(cluster_, id) || !FitsAsMeasured(cluster_, id, server, after, measured_),
        .found_slow = FoundSlow(cluster_, machine) || PaceOfLateCopy(cluster_, machine),
        .files = FilesOn(cluster_, id, server),
        .peers = peers.Near(id),
        .gives_no_shelter = !peers.Shelters(id, after),
        .unfit_for_spread = peers.IsWrongKind(id) || is_too_full,
        .overloaded = after.overloaded(),
        .servers = after.servers,
        .runs_workers = machine.report.runs_workers(),
        .hosts_master = machine.hosts_master,
        .unheard_at_last_loss = UnheardAtLastLoss(cluster_, machine),
        .speed_rank = speeds().Rank(id),
        .pressure = after.Pressure(cluster_)};
    if (!best || cost < best->first) best.emplace(cost, id);
  }
  return best ? std::optional(best->second) : std::nullopt;
}

WorkerChooser::WorkerChooser(const Arrangement& arrangement, std::optional<Needs> needs)
    : arrangement_(arrangement), needs_(needs.value_or(Needs(cluster_.job))) {
  for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
    if (const auto cost = CostOf(id)) queue_.push(*cost);
  }
}

// A machine's cost is out of date once it has been given a worker, which shows at the queue's top.
std::optional<MachineId> WorkerChooser::Best() {
  while (!queue_.empty()) {
    const std::optional<Cost> cost = CostOf(queue_.top().machine);
    if (cost == queue_.top()) return cost->machine;
    queue_.pop();
    if (cost) queue_.push(*cost);
  }
  return std::nullopt;
}

std::optional<WorkerChooser::Cost> WorkerChooser::CostOf(MachineId id) const {
  const Slot slot = Slot::Worker(0);
  const MachineView& machine = cluster_.machines[id];
  const Occupancy after = arrangement_.On(id).With(slot);
  if (!Accepts(cluster_, machine, slot) || !HasRoom(machine, slot, after, needs_)) return {};
  return Cost{.risk = RiskOf(cluster_, slot, id, /*holds_peers_files=*/false),
              .too_small = !HasRoom(machine, slot, after, measured_),
              .found_slow = FoundSlow(cluster_, machine),
              .cannot_join_waiting_workers = after.threads > 1 || after.servers > 0 ||
                                             !WorkersFit(machine, after.workers, kShareToJoin),
              .rationed = after.rationed(),
              .has_core_beside_server = !after.rationed() && after.servers > 0,
              .start_was_cut = machine.start_was_cut,
              .pressure = after.Pressure(cluster_),
              .has_server = after.servers > 0,
              .hosts_master = machine.hosts_master,
              .silence = cluster_.draft.opened() ? cluster_.Silence(machine) : Duration{},
              .machine = id};
}

bool WorkersMostlyWait(const MachineView& machine) {
  return WorkersFit(machine, machine.workers, kShareToStay);
}

std::vector<MachineId> SpareMachines(const Cluster& cluster, Slot slot) {
  std::optional<PeerSites> peers;
  if (slot.is_server()) peers.emplace(Arrangement(cluster), slot.id);
  const Needs needs(cluster.job, cluster.draft);
  // Where workers' threads take every core, a server shares its cores wherever it goes.
  const double pressure_here = Occupancy(cluster.job, *cluster.MachineOf(slot)).Pressure(cluster);
  const auto has_core = [&](Occupancy after) {
    return !after.overloaded() ||
           (slot.is_server() && after.threads > 1 && after.Pressure(cluster) <= pressure_here);
  };
  std::vector<MachineId> spares;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const MachineView& machine = cluster.machines[id];
    const Occupancy after = Occupancy(cluster.job, machine).With(slot);
    if (Accepts(cluster, machine, slot) && &machine != cluster.MachineOf(slot) && has_core(after) &&
        machine.servers.empty() && !(peers && (peers->Excludes(id) || peers->IsWorseKind(id))) &&
        !InTrouble(cluster, machine, slot) && IsSteady(cluster, machine) &&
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
