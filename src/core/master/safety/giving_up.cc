#include "core/master/safety/giving_up.h"

#include <absl/strings/str_format.h>

#include <algorithm>

#include "core/master/sizing.h"
#include "core/protocol/utf8.h"

namespace nightjar {
namespace {

// When most machines fall silent together, the cause is more likely a power cut or the network than
// their loss. A machine that had left the job before the shard went down does not count.
bool MostMachinesReport(const Cluster& cluster, ShardId shard) {
  const Moment before_loss = cluster.shards[shard].last_present - kPromise;
  int reporting = 0;
  int silent = 0;
  for (const MachineView& machine : cluster.machines) {
    if (cluster.Responsive(machine)) {
      ++reporting;
    } else if (cluster.HasWork(machine) || (machine.heard && machine.last_heard >= before_loss)) {
      ++silent;
    }
  }
  return reporting > silent;
}

// A continuation starts from the job's beginning, so it redoes all training up to the loss.
double SecondsToRedo(const Cluster& cluster, ShardId shard) {
  if (!cluster.draft.opened()) return 0;
  const Duration waited = cluster.clock.Since(cluster.shards[shard].last_present);
  return cluster.observed.seconds - Seconds(waited) - cluster.draft.summary().milestones().loaded();
}

bool TakesNewWork(const Cluster& cluster, const MachineView& machine) {
  return cluster.Responsive(machine) && !machine.report.draining();
}

}  // namespace

Duration PatienceWithLostShard(const Cluster& cluster, ShardId shard) {
  if (cluster.continuation.after) return *cluster.continuation.after;
  const bool is_cheap = SecondsToRedo(cluster, shard) < Seconds(kGoneForGood);
  return is_cheap && MostMachinesReport(cluster, shard) ? kLongerThanAPause : kGoneForGood;
}

// A continuation begins with tables of their planned size, as any new job does. This errs towards
// yes: one that is short of room waits for a machine, as its predecessor would have.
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
  continuation.set_rows_trained_again(summary.rows_trained());
  continuation.set_cpu_seconds(summary.cpu_seconds());
  continuation.set_longest_stall_seconds(summary.longest_stall_seconds());
  continuation.set_agents(std::ranges::count_if(cluster.machines, [&](const MachineView& machine) {
    return TakesNewWork(cluster, machine);
  }));
  return continuation;
}

std::string DescribeOutlook(const Cluster& cluster, ShardId shard) {
  if (!cluster.continuation.allowed) {
    return absl::StrFormat("Otherwise the job fails %.0f s after the loss, and needs --fresh",
                           Seconds(kGoneForGood));
  }
  return absl::StrFormat("Otherwise a continuation starts the job over %.0f s after the loss%s",
                         Seconds(PatienceWithLostShard(cluster, shard)),
                         ContinuationFits(cluster)
                             ? ""
                             : ", once machines have room for two copies of each shard and for "
                               "the workers");
}

}  // namespace nightjar
