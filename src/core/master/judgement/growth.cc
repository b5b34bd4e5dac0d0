#include "core/master/judgement/growth.h"

#include "core/master/sizing.h"

namespace nightjar {
namespace {

// The job grows while its tables can still become this much larger, since they go on growing until
// it has paused.
constexpr double kLeastHeadroom = 1.2;
// It takes the fewest servers that leave the first of these that any number does. A smaller gain is
// not worth the pause.
constexpr std::array kWantedHeadrooms = {4.0, 2.0, 1.5};

Needs NeedsOfResized(const Cluster& cluster, const pb::JobShape& resized, double growth) {
  const auto& shards = cluster.draft.shards();
  const auto largest = std::ranges::max_element(shards, {}, &pb::ShardState::bytes)->bytes();
  return Needs{resized, static_cast<uint64_t>(growth * static_cast<double>(largest) *
                                              shards.size() / resized.servers())};
}

// Workers keep the memory that they have.
bool HasRoomForGrownTables(const Cluster& cluster, uint32_t servers, double growth) {
  const pb::JobShape job = ShapeOnServers(cluster, servers);
  const Needs needs = NeedsOfResized(cluster, job, growth);
  uint64_t room = 0;
  for (const MachineView& machine : cluster.machines) {
    if (!cluster.Responsive(machine) || machine.report.draining()) continue;
    if (machine.report.whole_cluster()) return true;
    if (!machine.report.runs_servers()) continue;
    const uint64_t memory = machine.report.memory_bytes();
    const uint64_t free =
        memory - std::min<uint64_t>(memory, machine.workers * needs.worker_memory);
    room += std::min<uint64_t>({needs.ServersOn(machine.report), MostServersOnAMachine(job),
                                free / std::max<uint64_t>(needs.server_memory, 1)});
  }
  return room >= ShardMap(job).servers();
}

}  // namespace

pb::JobShape ShapeOnServers(const Cluster& cluster, uint32_t servers) {
  std::vector<const pb::AgentReport*> machines;
  for (const MachineView& machine : cluster.machines) {
    if (cluster.Responsive(machine) && !machine.report.draining())
      machines.push_back(&machine.report);
  }
  return ShapeForResize(cluster.job, servers, machines);
}

bool HasRoomOnServers(const Cluster& cluster, uint32_t servers) {
  return HasRoomForGrownTables(cluster, servers, 1);
}

bool HasDiskForBoth(const Cluster& cluster, uint32_t servers) {
  const pb::JobShape resized = ShapeOnServers(cluster, servers);
  const uint64_t old_bytes =
      Needs(cluster.job, cluster.draft).server_disk +
      2 * cluster.job.snapshot_log_bytes() * cluster.map.replicas_per_server();
  const uint64_t new_bytes = NeedsOfResized(cluster, resized, 1).server_memory;
  const auto is_used = [](const MachineView& machine) { return !machine.servers.empty(); };
  const uint64_t used = std::max<uint64_t>(std::ranges::count_if(cluster.machines, is_used), 1);
  // A machine's share of the new servers, and one more from a machine that is lost.
  const uint64_t share = (ShardMap(resized).servers() + used - 1) / used + 1;
  return std::ranges::all_of(cluster.machines, [&](const MachineView& machine) {
    return !is_used(machine) ||
           machine.report.disk_bytes() >= machine.servers.size() * old_bytes + share * new_bytes;
  });
}

uint32_t ServersForGrowth(const Cluster& cluster) {
  // Tables that keep to their plan had their room checked when the job was submitted.
  if (Needs(cluster.job, cluster.draft).server_memory <= Needs(cluster.job).server_memory) return 0;
  // New ids get rarer as a job goes on, so tables grow at most in proportion to the rows.
  const double progress = cluster.draft.summary().progress();
  const double most_growth = progress > 0 ? 1 / progress : kWantedHeadrooms[0];
  const uint32_t present = cluster.job.servers();
  if (HasRoomForGrownTables(cluster, present, std::min(most_growth, kLeastHeadroom))) return 0;
  // If even the planned tables have no room, machines were lost, and the tables are not the cause.
  if (!HasRoomForGrownTables(cluster, present, 0)) return 0;
  // More than two servers for each machine would hardly fill them better.
  const auto most = static_cast<uint32_t>(2 * cluster.machines.size());
  for (const double headroom : kWantedHeadrooms) {
    for (uint32_t servers = present + 1; servers <= most; servers += 1 + servers / 32) {
      if (HasRoomForGrownTables(cluster, servers, std::min(most_growth, headroom))) return servers;
    }
  }
  return 0;
}

}  // namespace nightjar
