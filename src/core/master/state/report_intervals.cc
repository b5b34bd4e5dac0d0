#include "core/master/state/report_intervals.h"

#include <algorithm>

namespace nightjar {
namespace {

// Trouble that comes and goes must not cost a new schedule each time.
constexpr Duration kWatchedAfterTrouble = kStallLimit;

bool IsQuiet(const Cluster& cluster, ShardId shard, ServerId id) {
  const ServerView& server = cluster.servers[id];
  const pb::ReplicaReport* replica = cluster.ReplicaOf(shard, id);
  return cluster.Responsive(server) && server.report.silent_servers().empty() &&
         Millis(server.report.disk_wait_ms()) < kWitnessedLimit && server.seen &&
         server.seen->state() == pb::ProcessReport::RUNNING && replica != nullptr &&
         (replica->state() == pb::ReplicaReport::PRIMARY ||
          replica->state() == pb::ReplicaReport::BACKUP);
}

}  // namespace

bool ReportIntervals::IsWell(ShardId shard) const {
  const Members& in_sync = cluster_.config(shard).in_sync();
  return cluster_.ReportInEpoch(shard) != nullptr && cluster_.shards[shard].calm_since &&
         std::cmp_equal(in_sync.size(), cluster_.job.replicas()) &&
         std::ranges::all_of(in_sync, [&](const pb::Member& member) {
           return IsQuiet(cluster_, shard, member.server());
         });
}

void ReportIntervals::Survey() {
  machines_gone_ = std::ranges::count_if(cluster_.machines, [&](const MachineView& machine) {
    return machine.load() == 0 && cluster_.Silence(machine) >= kPromise;
  });
  for (ShardId shard = 0; shard < troubled_at_.size(); ++shard) {
    if (!IsWell(shard)) troubled_at_[shard] = cluster_.clock.now();
  }
}

Duration ReportIntervals::TurnOf(const MachineView& machine) const {
  // Others may still be on their way to a new master.
  const size_t expected = cluster_.clock.now() < kPromise ? cluster_.expected_agents : 0;
  const auto machines =
      static_cast<uint32_t>(std::max(cluster_.machines.size() - machines_gone_, expected));
  const auto turn = [&](uint32_t sharers, uint32_t per_second) {
    return Duration(1s) * std::min(machines, sharers) / per_second;
  };
  Duration shortest = turn(machines, cluster_.reports_per_second);
  for (const ServerId server : machine.servers) {
    for (const ShardId shard : cluster_.map.ShardsOf(server)) {
      if (cluster_.clock.Since(troubled_at_[shard]) < kWatchedAfterTrouble) {
        shortest = std::min(shortest, turn(cluster_.map.servers(), kTroubledReportsPerSecond));
      } else if (cluster_.config(shard).primary().server() == server) {
        shortest = std::min(shortest, turn(cluster_.map.shards(), cluster_.reports_per_second));
      }
    }
  }
  return shortest;
}

}  // namespace nightjar
