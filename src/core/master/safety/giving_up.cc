#include "core/master/safety/giving_up.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <algorithm>

#include "core/master/judgement/replacement.h"
#include "core/master/sizing.h"
#include "core/protocol/utf8.h"

namespace nightjar {
namespace {

constexpr Duration kLongestSearch = 45s;  // For the save point, in storage that does not answer.

// More machines report, apart from these, than these are. They must be sorted.
template <typename Machines>
bool AreOutnumbered(const Cluster& cluster, const Machines& these) {
  int64_t others = 0;
  for (MachineId id = 0; id < cluster.machines.size(); ++id)
    others += cluster.Responsive(cluster.machines[id]) && !std::ranges::binary_search(these, id);
  return others > std::ssize(these);
}

// When most machines fall silent together, the cause is more likely a power cut or the network than
// their loss.
bool MostMachinesReport(const Cluster& cluster, ShardId shard) {
  return AreOutnumbered(cluster, MachinesSilentWith(cluster, shard));
}

// A continuation redoes the training from the newest save point up to the loss.
double SecondsToRedo(const Cluster& cluster, ShardId shard) {
  if (!cluster.draft.opened()) return 0;
  const Duration waited = cluster.clock.Since(cluster.shards[shard].last_present);
  const pb::JobStatus& summary = cluster.draft.summary();
  const pb::SavePoint* newest = NewestSavePoint(summary);
  return cluster.observed.seconds - Seconds(waited) -
         std::max(summary.milestones().loaded(), newest != nullptr ? newest->seconds() : 0);
}

bool TakesNewWork(const Cluster& cluster, const MachineView& machine) {
  return cluster.Responsive(machine) && !machine.report.draining();
}

bool HasOwnSavePoint(const Cluster& cluster) {
  const pb::SavePoint* newest = NewestSavePoint(cluster.draft.summary());
  return newest != nullptr && newest->job() == cluster.job.id();
}

// While storage is away, no continuation could load, and the job's own machines may yet return. But
// the fault may lie with this machine alone, so that must not keep the job for ever.
bool AwaitsStorage(const Cluster& cluster) {
  const pb::SavePoint* newest = NewestSavePoint(cluster.draft.summary());
  const SavePointSearch& search = cluster.observed.search;
  if (newest == nullptr) return false;
  if (search.found == newest->number() && cluster.clock.Since(search.found_at) < kOneFault)
    return false;
  return !search.unanswered_since || cluster.clock.Since(*search.unanswered_since) < kLongestSearch;
}

// A job that has opened has steps that its base lacks. A disk that has not been read may hold them,
// and is awaited as for any lost shard.
bool AwaitsUnreadDisk(const Cluster& cluster, ShardId shard) {
  const ShardView& view = cluster.shards[shard];
  const auto is_unread = [&](const pb::ReplicaDisk& disk) {
    return !AtHome(cluster, disk) || !view.lack_base.contains(disk.server());
  };
  return cluster.draft.opened() &&
         std::ranges::any_of(cluster.shard(shard).in_sync_disks(), is_unread) &&
         cluster.clock.Since(view.last_present) < PatienceWithLostShard(cluster, shard);
}

// One machine may see other storage than the rest, so two servers must have failed to read the
// part. Any other that reports may yet load it, or have a checkpoint of its own.
std::optional<std::string> FindDamageToBase(const Cluster& cluster, ShardId shard) {
  const auto& lack_base = cluster.shards[shard].lack_base;
  const auto may_have_data = [&](ServerId id) {
    return !lack_base.contains(id) && cluster.Responsive(cluster.servers[id]);
  };
  if (lack_base.size() < 2 || std::ranges::any_of(cluster.map.ServersOf(shard), may_have_data) ||
      AwaitsUnreadDisk(cluster, shard)) {
    return std::nullopt;
  }
  return lack_base.begin()->second;
}

// Whether the machines that report could hold two replicas of every shard, and the fewest workers.
// Tables count at their planned size, as in any new job. This errs towards yes: a continuation
// that is short of room waits for a machine, as its predecessor would have.
bool ContinuationFits(const Cluster& cluster) {
  const Needs needs(cluster.job);
  uint64_t server_machines = 0;
  uint64_t servers = 0;
  uint64_t workers = 0;
  for (const MachineView& machine : cluster.machines) {
    if (!TakesNewWork(cluster, machine)) continue;
    const pb::AgentReport& offer = machine.report;
    if (offer.whole_cluster()) return true;
    if (const uint64_t room = offer.runs_servers() ? needs.ServersOn(offer) : 0; room > 0) {
      ++server_machines;
      servers += std::min<uint64_t>(room, cluster.map.servers());
    }
    if (offer.runs_workers()) {
      workers += offer.memory_bytes() / std::max<uint64_t>(needs.worker_memory, 1);
    }
  }
  return server_machines >= 2 && workers >= LeastWorkers(cluster.job) &&
         servers * cluster.map.replicas_per_server() >= uint64_t{2} * cluster.map.shards();
}

pb::Continuation PlanContinuation(const Cluster& cluster, const std::string& cause) {
  const pb::JobStatus& summary = cluster.draft.summary();
  pb::Continuation continuation;
  continuation.set_continues(cluster.job.id());
  continuation.set_cause(AsUtf8(cause));
  continuation.set_seconds(cluster.observed.seconds);
  *continuation.mutable_save_points() = summary.save_points();
  continuation.set_cuts(cluster.draft.cuts());
  continuation.set_advanced(HasOwnSavePoint(cluster));
  // The rows of the base count even if no server has loaded them.
  const uint64_t rows = std::max(summary.rows_trained(), cluster.job.base().rows());
  const pb::SavePoint* newest = NewestSavePoint(summary);
  continuation.set_rows_trained_again(rows -
                                      std::min(rows, newest != nullptr ? newest->rows() : 0));
  continuation.set_cpu_seconds(summary.cpu_seconds());
  continuation.set_longest_stall_seconds(summary.longest_stall_seconds());
  if (cluster.phase() != pb::JobStatus::EXPORTING)
    continuation.set_advanced_seconds(summary.advanced_seconds());
  continuation.set_agents(std::ranges::count_if(cluster.machines, [&](const MachineView& machine) {
    return TakesNewWork(cluster, machine);
  }));
  return continuation;
}

// No worker learns where the servers are until `opened` is saved, and an ended job saves it never.
// So the fallback's replicas then hold every acknowledged step of the chain.
bool MayFallBack(const Cluster& cluster) {
  return cluster.continuation.has_fallback && !cluster.draft.opened();
}

// Each server of some shard has been replaced as hung, as when storage is away.
bool LoadingHangs(const Cluster& cluster) {
  const auto has_hung = [&](ServerId id) { return cluster.attempt(Slot::Server(id)).stalls() > 0; };
  for (ShardId shard = 0; shard < cluster.shards.size(); ++shard) {
    if (std::ranges::all_of(cluster.map.ServersOf(shard), has_hung)) return true;
  }
  return false;
}

}  // namespace

std::vector<MachineId> MachinesSilentWith(const Cluster& cluster, ShardId shard) {
  const Moment before_loss = cluster.shards[shard].last_present - kPromise;
  const auto& known = cluster.shard(shard).silent_machines();
  const auto& disks = cluster.shard(shard).in_sync_disks();
  // After a power cut, the first machines to come back must not shorten the wait for the others.
  const bool were_most = !AreOutnumbered(cluster, known);
  std::vector<MachineId> silent;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const MachineView& machine = cluster.machines[id];
    if (cluster.Responsive(machine) && !(were_most && std::ranges::binary_search(known, id)))
      continue;
    const bool has_disk = std::ranges::count(disks, id, &pb::ReplicaDisk::machine) > 0;
    if (has_disk || cluster.HasWork(machine) ||
        (machine.heard && machine.last_heard >= before_loss) ||
        std::ranges::binary_search(known, id)) {
      silent.push_back(id);
    }
  }
  return silent;
}

Duration PatienceWithLostShard(const Cluster& cluster, ShardId shard) {
  if (cluster.continuation.after) return *cluster.continuation.after;
  const bool is_cheap = SecondsToRedo(cluster, shard) < Seconds(kGoneForGood);
  return is_cheap && MostMachinesReport(cluster, shard) ? kLongerThanAPause : kGoneForGood;
}

bool MayGiveUp(const Cluster& cluster) {
  return cluster.continuation.allowed &&
         (!cluster.continuation.is_spent || HasOwnSavePoint(cluster));
}

void GiveUp(StateEditor& state, const std::string& cause) {
  const Cluster& cluster = state.view();
  const pb::SavePoint* newest = NewestSavePoint(cluster.draft.summary());
  const bool has_base = newest != nullptr && newest->number() == cluster.job.base().number();
  if (!has_base && MayFallBack(cluster)) return FailOrFallBack(state, cause);
  if (!MayGiveUp(cluster))
    return state.Fail(absl::StrCat(cause, ". ", cluster.continuation.advice));
  if (!ContinuationFits(cluster)) return;
  if (!AwaitsStorage(cluster)) return state.GiveUp(PlanContinuation(cluster, cause));
  state.search().is_wanted = true;
}

void YieldToResizedJob(StateEditor& state, const std::string& cause, bool keeps_replicas) {
  pb::Continuation continuation = PlanContinuation(state.view(), cause);
  continuation.set_resizes(true);
  continuation.set_keeps_replicas(keeps_replicas);
  state.GiveUp(std::move(continuation));
}

void FailOrFallBack(StateEditor& state, const std::string& cause) {
  if (!MayFallBack(state.view())) return state.Fail(cause);
  pb::Continuation continuation = PlanContinuation(state.view(), cause);
  continuation.set_falls_back(true);
  continuation.clear_rows_trained_again();
  state.GiveUp(std::move(continuation));
}

bool ReviewBase(StateEditor& state) {
  const Cluster& cluster = state.view();
  if (MayFallBack(cluster) && cluster.draft.base_failure().empty() && LoadingHangs(cluster)) {
    FailOrFallBack(state, "the new servers get nowhere with loading the save point");
    return false;
  }
  for (ShardId shard = 0; shard < cluster.shards.size(); ++shard) {
    if (!cluster.draft.base_failure().empty()) break;
    if (const auto damage = FindDamageToBase(cluster, shard)) state.LoseBase(*damage);
  }
  if (cluster.draft.base_failure().empty()) return true;
  state.DropSavePoint(cluster.job.base().number());
  // The continuation is told how many agents to expect.
  if (!AgentsAreStillArriving(cluster)) GiveUp(state, cluster.draft.base_failure());
  return false;
}

std::string DescribeDelay(const Cluster& cluster) {
  if (!ContinuationFits(cluster)) {
    return ", once machines have room for two copies of each shard and for the workers";
  }
  return cluster.observed.search.unanswered_since ? ", once storage has shown its save point" : "";
}

std::string DescribeOutlook(const Cluster& cluster, ShardId shard) {
  if (!MayGiveUp(cluster)) {
    return absl::StrFormat(
        "Otherwise the job fails %.0f s after the loss, and needs --give-up-after or --fresh",
        Seconds(kGoneForGood));
  }
  const pb::SavePoint* newest = NewestSavePoint(cluster.draft.summary());
  return absl::StrFormat("Otherwise a continuation %s %.0f s after the loss%s",
                         newest == nullptr
                             ? "starts the job over"
                             : absl::StrCat("goes on from save point ", newest->number(), ","),
                         Seconds(PatienceWithLostShard(cluster, shard)), DescribeDelay(cluster));
}

}  // namespace nightjar
