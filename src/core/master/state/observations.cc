#include "core/master/state/observations.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "core/protocol/report_rates.h"
#include "core/protocol/shard_map.h"

namespace nightjar {
namespace {

// Reports that come faster than usual make no machine more punctual.
Duration ReportInterval(const pb::JobShape& job) {
  return std::max<Duration>({Millis(job.report_interval_ms()), 500ms,
                             Duration(1s) * ShardMap(job).servers() / kTroubledReportsPerSecond});
}

}  // namespace

std::string Slot::Name() const { return absl::StrCat(is_server() ? "server " : "task ", id); }

pb::ProcessId Slot::Process(AttemptNumber attempt) const {
  pb::ProcessId process;
  process.set_role(role);
  process.set_id(id);
  process.set_attempt(attempt);
  return process;
}

bool MachineView::HasDisk(ServerId server) const {
  const auto& disks = report.server_disks();
  return std::find(disks.begin(), disks.end(), server) != disks.end();
}

bool ServerView::HasUnreadableDisk() const {
  return std::ranges::any_of(report.replicas(), &pb::ReplicaReport::damage_recurs);
}

Observations::Observations(const pb::JobShape& job, const pb::MasterState& state)
    : clock(ReportInterval(job)),
      machines(static_cast<size_t>(state.machines_size())),
      servers(ShardMap(job).servers()),
      shards(static_cast<size_t>(state.shards_size())) {
  for (int id = 0; id < state.machines_size(); ++id)
    machines[id].trained = state.machines(id).trained();
  for (int id = 0; id < state.shards_size(); ++id)
    shards[id].last_present = -1ms * static_cast<int64_t>(state.shards(id).waited_ms());
  for (ServerId id = 0; id < servers.size(); ++id) {
    slots.push_back(Slot::Server(id));
    const pb::AttemptState& attempt = state.servers(static_cast<int>(id)).attempt();
    if (attempt.has_machine()) machines[attempt.machine()].servers.push_back(id);
  }
  for (const pb::TaskState& task : state.tasks()) {
    AddTask(-kStallLimit);  // An election may have come before.
    if (task.attempt().has_machine()) ++machines[task.attempt().machine()].workers;
  }
}

void Observations::AddTask(Moment advanced) {
  slots.push_back(Slot::Worker(static_cast<uint32_t>(workers.size())));
  workers.emplace_back();
  task_advanced.push_back(advanced);
  for (ShardView& shard : shards) shard.witnessed.push_back(0);
}

ProcessView& Observations::view(Slot slot) {
  if (slot.is_server()) return servers[slot.id];
  return workers[slot.id];
}

}  // namespace nightjar
