#include "core/master/judgement/replacement.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "core/master/judgement/needed_disks.h"
#include "core/master/judgement/placement.h"
#include "core/master/safety/ending.h"

namespace nightjar {
namespace {

constexpr uint32_t kCrashLimit = 4;
constexpr uint32_t kRunningServerCrashLimit = 7;  // With delays between them: 15 s in all.
constexpr uint32_t kKillsByChance = 3;            // So many in a row may be preemptions.
constexpr uint32_t kKillsWithoutDelay = 30;
constexpr Duration kGatherFor = 1s;
constexpr Duration kGatherPerProcess = 5ms;
constexpr Duration kLongestGather = 8s;

std::optional<Verdict> FailedReplica(const ServerView& server) {
  for (const pb::ReplicaReport& replica : server.report.replicas()) {
    if (replica.state() != pb::ReplicaReport::FAILED) continue;
    return Verdict{pb::Replacement::DISK_FAILED, absl::StrCat("its copy of shard ", replica.shard(),
                                                              " failed: ", replica.error())};
  }
  return std::nullopt;
}

// A job that has trained waits for a disk to be freed, as it would for an absent one.
bool ShardsCanWait(const Cluster& cluster, ServerId server) {
  return std::ranges::all_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    const Members& in_sync = cluster.config(shard).in_sync();
    return in_sync.size() - (Contains(in_sync, cluster.Newest(server)) ? 1 : 0) >= 2 ||
           (cluster.draft.opened() &&
            cluster.clock.Since(cluster.shards[shard].last_commit) < kGoneForGood);
  });
}

// Each of its shards has two other servers that do not keep crashing, though one may be away. A
// peer that lost its machine is tried on this server's too, so its crashes there say nothing
// against it.
bool PeersAreSound(const Cluster& cluster, ServerId server) {
  const MachineId here = cluster.attempt(Slot::Server(server)).machine();
  const auto is_sound = [&](ServerId peer) {
    const bool crashed_here = cluster.servers[peer].former_machine == here &&
                              !cluster.machines[here].report.whole_cluster();
    return peer != server &&
           (crashed_here || cluster.attempt(Slot::Server(peer)).crashes() < kCrashLimit);
  };
  return std::ranges::all_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    return std::ranges::count_if(cluster.map.ServersOf(shard), is_sound) >= 2;
  });
}

bool APeerCanBePlaced(const Cluster& cluster, ServerId server) {
  return std::ranges::any_of(cluster.map.PeersOf(server), [&](ServerId peer) {
    const Slot slot = Slot::Server(peer);
    return !cluster.attempt(slot).has_machine() && CanPlace(cluster, slot);
  });
}

// Each shard of which this server has the last replica can get no second one as things stand. Two
// servers may each have failed on the shard that the other holds alone, and one must restart first.
bool KeepsLastReplicasInVain(const Cluster& cluster, ServerId server) {
  return std::ranges::all_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    const auto may_join = [&](ServerId other) {
      const Slot slot = Slot::Server(other);
      if (!cluster.attempt(slot).has_machine()) return CanPlace(cluster, slot);
      return other != server && cluster.Responsive(*cluster.MachineOf(slot)) &&
             !cluster.HasFailed(shard, other) && !cluster.ShareMachine(server, other);
    };
    return cluster.ReplicasWithout(server, shard) > 0 ||
           std::ranges::none_of(cluster.map.ServersOf(shard), may_join);
  });
}

// Before a job opens, agents that all reconnect are arriving again. Later, that must not hold up
// the successors of lost processes.
Moment ArrivalOf(const Cluster& cluster, const MachineView& machine) {
  return cluster.draft.opened() ? machine.first_heard : machine.steady_since;
}

// The slot's crashes may be the fault of machines that lack something, such as a mount: at most one
// of them, counting this one, was on a machine where a worker has trained.
bool MayBeMachinesFault(const Cluster& cluster, Slot slot) {
  const pb::AttemptState& attempt = cluster.attempt(slot);
  const uint32_t unproven = attempt.unproven_crashes() + IsOnUnprovenMachine(cluster, slot);
  return !slot.is_server() && unproven + 1 >= attempt.crashes();
}

Decision MoveAway(const char* why, std::optional<MachineId> to = std::nullopt) {
  return {{pb::Replacement::MOVED, why}, to};
}

}  // namespace

std::optional<Decision> DecideOnServer(const Cluster& cluster, const Liveness& liveness,
                                       ServerId id) {
  const Slot slot = Slot::Server(id);
  const MachineView* machine = cluster.MachineOf(slot);
  if (machine == nullptr) return std::nullopt;
  const ServerView& server = cluster.servers[id];
  const uint32_t others = cluster.ReplicasWithout(id);
  const std::optional<Verdict> verdict = liveness.Judge(slot);
  // Ending the attempt gains nothing while no successor could start, and its shards need none.
  const bool is_away =
      verdict ? verdict->may_return : server.set_aside && !cluster.Responsive(server);
  if (is_away && others >= 2 && CanSpare(cluster, id) && !cluster.server(id).address().empty() &&
      !CanPlaceElsewhere(cluster, slot)) {
    return Decision{.verdict = {pb::Replacement::MACHINE_LOST}, .sets_aside = true};
  }
  if (verdict) {
    // A shard's last replica is worth more silent than gone, unless another disk can stand in.
    // One that has never told its address holds nothing.
    const bool dispensable =
        verdict->certain || others > 0 || cluster.server(id).address().empty() ||
        verdict->cause == pb::Replacement::STOPPED || verdict->stalled >= kLastReplicaLimit ||
        (verdict->stalled > Duration{} && HangsOnWorkingDisk(server)) ||
        (cluster.clock.Since(server.last_heard) >= kLastReplicaLimit &&
         AnotherDiskIsBack(cluster, id));
    if (dispensable) return Decision{*verdict};
    if (verdict->stalled == Duration{}) return std::nullopt;
  }
  if (const auto failed = FailedReplica(server);
      failed && (others > 0 || KeepsLastReplicasInVain(cluster, id)))
    return Decision{*failed};
  // Its memory is still right, so it helps to commit until its shards can do without it.
  if (server.HasUnreadableDisk() && others > 0 &&
      (CanSpare(cluster, id) || cluster.job.replicas() == 2)) {
    return Decision{{pb::Replacement::DISK_FAILED, "it could not read back what it had written"}};
  }
  const auto disk = AwaitedDisk(cluster, id);
  if (disk && &cluster.machines[*disk] != machine &&
      (others > 0 || !APeerCanBePlaced(cluster, id))) {
    // The machine is named now, since the move may take down another shard that wants it back.
    return MoveAway("a shard needs its earlier disk", disk);
  }
  if (others == 0) return std::nullopt;
  if (BlocksAwaitedDisk(cluster, id))
    return MoveAway("a peer needs its earlier disk on this machine");
  return std::nullopt;
}

std::optional<Decision> DecideOnWorker(const Cluster& cluster, const Liveness& liveness,
                                       TaskIndex id, bool workers_can_be_placed) {
  const Slot slot = Slot::Worker(id);
  const MachineView* machine = cluster.MachineOf(slot);
  if (machine == nullptr) return std::nullopt;
  if (const auto verdict = liveness.Judge(slot)) return Decision{*verdict};
  if (machine->report.draining() && (cluster.task(id).done() || workers_can_be_placed)) {
    return MoveAway("its machine is draining");
  }
  return std::nullopt;
}

std::optional<std::string> FindOtherRelease(const Cluster& cluster, ServerId id) {
  for (const pb::ReplicaReport& replica : cluster.servers[id].report.replicas()) {
    if (!replica.other_release() || replica.shard() >= cluster.shards.size() ||
        cluster.config(replica.shard()).has_primary()) {
      continue;
    }
    return absl::StrCat("another release wrote shard ", replica.shard(), " on ",
                        cluster.HostOf(Slot::Server(id)), ": ", replica.error(),
                        ". Resume the job with that release, or start over with --fresh");
  }
  return std::nullopt;
}

bool StartsWithout(const Cluster& cluster, ServerId id) {
  const auto has_servers = [](const MachineView& machine) { return !machine.servers.empty(); };
  return cluster.attempt(Slot::Server(id)).number() == 1 && cluster.clock.now() >= kOneFault &&
         std::ranges::any_of(cluster.machines, has_servers);
}

bool AgentsAreStillArriving(const Cluster& cluster) {
  size_t cores = 0;
  size_t worker_cores = 0;
  size_t server_machines = 0;
  size_t machines = 0;
  Moment last_arrival{};
  for (const MachineView& machine : cluster.machines) {
    if (!cluster.Responsive(machine)) continue;
    if (machine.report.whole_cluster()) return false;
    ++machines;
    cores += machine.cores();
    if (machine.report.runs_workers()) worker_cores += machine.cores();
    if (machine.report.runs_servers()) ++server_machines;
    last_arrival = std::max(last_arrival, ArrivalOf(cluster, machine));
  }
  const Duration quiet = cluster.clock.Since(last_arrival);
  const auto processes = static_cast<int>(cluster.slots.size());
  // Servers that start on one machine move apart later, so known agents are worth a longer wait.
  if (!cluster.draft.opened() && machines < cluster.expected_agents &&
      server_machines < cluster.servers.size() && quiet < kLongestGather) {
    return true;
  }
  const bool enough = cores >= cluster.slots.size() && server_machines >= cluster.servers.size() &&
                      worker_cores >= cluster.workers.size() * CoresOfWorker(cluster.job);
  const bool nearly_all =
      cluster.expected_agents > 0 && 10 * machines >= size_t{9} * cluster.expected_agents;
  // Lost machines may keep coming back, and the job waits for the successors meanwhile.
  if (machines > 0 && cluster.draft.opened() && cluster.clock.now() >= kLongestGather) return false;
  const Duration wait = nearly_all
                            ? kGatherFor
                            : std::min(kGatherFor + kGatherPerProcess * processes, kLongestGather);
  // A job that has run may have more agents by now than it was submitted to.
  const bool all = nearly_all && machines >= cluster.expected_agents && !cluster.draft.opened();
  return machines == 0 || quiet < (enough || all ? kTick : wait);
}

bool ServersAgentsHaveArrived(const Cluster& cluster) {
  size_t machines = 0;
  size_t without_workers = 0;
  Moment last_arrival{};
  for (const MachineView& machine : cluster.machines) {
    if (!cluster.Responsive(machine) || !machine.report.runs_servers()) continue;
    ++machines;
    if (machine.report.runs_workers()) continue;
    ++without_workers;
    last_arrival = std::max(last_arrival, ArrivalOf(cluster, machine));
  }
  // A server that has run before may be wanted where its disk is.
  return !cluster.draft.opened() && machines >= cluster.servers.size() &&
         without_workers >= cluster.shards.size() && cluster.clock.Since(last_arrival) >= kTick;
}

Duration LaunchDelay(const Cluster& cluster, Slot slot) {
  // It is killed wherever it goes, and each try leaves a log.
  if (cluster.attempt(slot).kills() > kKillsWithoutDelay) return 1s;
  const uint32_t crashes = cluster.attempt(slot).crashes();
  const bool starting = cluster.draft.summary().state() == pb::JobStatus::STARTING;
  if (!slot.is_server() || crashes < (starting ? kCrashLimit : 3)) return {};
  return 1s * (1 << std::min(crashes - 3, 3U));
}

bool MayStart(const Cluster& cluster, Slot slot) {
  return cluster.clock.Since(cluster.view(slot).last_heard) >= LaunchDelay(cluster, slot);
}

bool IsOwnFault(const Cluster& cluster, Slot slot, const Verdict& verdict) {
  // A failed launch is the machine's fault, until there is no other to try. A server is also sent
  // back to such a machine if a shard needs its disk.
  if (verdict.never_ran) {
    return !HasUntriedMachine(cluster, slot) ||
           (slot.is_server() && cluster.MachineOf(slot)->health[slot.role].CannotLaunch());
  }
  return verdict.cause == pb::Replacement::CRASHED || verdict.cause == pb::Replacement::DISK_FAILED;
}

bool BlamesMachine(const Cluster& cluster, Slot slot, const Verdict& verdict) {
  // The task was healthy until it moved here, so any failure of its own speaks against the machine.
  if (cluster.attempt(slot).moved_for_spare()) {
    return verdict.cause != pb::Replacement::MOVED &&
           verdict.cause != pb::Replacement::MACHINE_LOST;
  }
  if (verdict.cuts_start) return false;
  // A program that crashes twice in one place may do better in another. Once is enough to fail a
  // machine's trial.
  if (verdict.cause == pb::Replacement::CRASHED)
    return cluster.attempt(slot).crashes() >= 2 || verdict.never_ran ||
           cluster.MachineOf(slot)->health[slot.role].last_failure() ||
           IsOnUnprovenMachine(cluster, slot);
  if (verdict.cause == pb::Replacement::KILLED)
    return cluster.attempt(slot).kills() > kKillsByChance;
  // Its disk has just taken the agent's write, and holds replicas that its shards may need.
  if (slot.is_server() && cluster.attempt(slot).stalls() == 0 && verdict.stalled > Duration{} &&
      cluster.servers[slot.id].disk_answered) {
    return false;
  }
  return verdict.cause == pb::Replacement::DISK_FAILED || verdict.cause == pb::Replacement::HUNG ||
         verdict.cause == pb::Replacement::UNREACHABLE ||
         verdict.cause == pb::Replacement::SILENT || verdict.cause == pb::Replacement::NOT_STARTED;
}

bool CrashedTooOften(const Cluster& cluster, Slot slot, const Verdict& verdict) {
  const bool started = cluster.phase() != pb::JobStatus::STARTING;
  const uint32_t limit = slot.is_server() && started ? kRunningServerCrashLimit : kCrashLimit;
  if (slot.is_server() && CanSpare(cluster, slot.id)) return false;
  // A damaged save point ends in a continuation from an older one: see safety/giving_up.h.
  const auto lacks_base = [&](const ShardView& shard) { return shard.lack_base.contains(slot.id); };
  if (slot.is_server() && std::ranges::any_of(cluster.shards, lacks_base)) return false;
  if (MayBeMachinesFault(cluster, slot) && HasBlamelessMachine(cluster, slot)) return false;
  const bool bad_machine =
      verdict.cause == pb::Replacement::DISK_FAILED ||
      (slot.is_server() && (verdict.never_ran || PeersAreSound(cluster, slot.id)));
  return cluster.attempt(slot).crashes() >= limit &&
         !(bad_machine && ShardsCanWait(cluster, slot.id));
}

}  // namespace nightjar
