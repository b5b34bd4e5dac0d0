#include "core/master/judgement/notices.h"

#include <algorithm>

#include "core/master/judgement/placement.h"

namespace nightjar {
namespace {

// A copy's first moments say little, since its connection is still gaining speed.
constexpr Duration kTimeToShowPace = 2 * kSurveyInterval;
constexpr Duration kEndlessCopy = 24h;

// The machines that report, and hold an in-sync replica of the shard.
std::vector<const MachineView*> PresentHolders(const Cluster& cluster, ShardId shard) {
  std::vector<const MachineView*> holders;
  for (const pb::Member& member : cluster.config(shard).in_sync()) {
    const MachineView* machine = cluster.MachineOf(Slot::Server(member.server()));
    if (machine != nullptr && cluster.Usable(shard, member) && IsPresent(cluster, *machine))
      holders.push_back(machine);
  }
  return holders;
}

}  // namespace

std::optional<Moment> EndOfNotice(const Cluster& cluster, ShardId shard) {
  std::optional<Moment> end;
  for (const MachineView* machine : PresentHolders(cluster, shard)) {
    if (!HasNotice(*machine)) return std::nullopt;
    end = std::max(end, std::optional(machine->notice_ends));
  }
  return end;
}

bool HasReplicaThatStays(const Cluster& cluster, ShardId shard) {
  return std::ranges::any_of(PresentHolders(cluster, shard),
                             [](const MachineView* machine) { return !HasNotice(*machine); });
}

const MachineView* LastMachineForMasters(const Cluster& cluster) {
  const MachineView* last = nullptr;
  for (const MachineView& machine : cluster.machines) {
    if (!machine.report.runs_master() || !IsPresent(cluster, machine)) continue;
    if (!HasNotice(machine)) return nullptr;
    if (last == nullptr || machine.goes_at > last->goes_at) last = &machine;
  }
  return last;
}

std::optional<Duration> TimeToCatchUp(const Cluster& cluster, ServerId server) {
  const CopyProgress& copy = cluster.servers[server].copy;
  if (copy.reported - copy.began < (copy.bytes > 0 ? kTimeToShowPace : kStallLimit) ||
      cluster.clock.Since(copy.reported) > kStallLimit) {
    return std::nullopt;
  }
  if (copy.bytes == 0) return kEndlessCopy;
  uint64_t left = 0;
  for (const auto& [shard, bytes] : copy.shards) {
    if (Contains(cluster.config(shard).joining(), cluster.Newest(server))) left += bytes.left;
  }
  const double seconds = static_cast<double>(left) / copy.BytesPerSecond();
  return std::chrono::duration_cast<Duration>(1.0s * std::min(seconds, Seconds(kEndlessCopy)));
}

bool CopyOutlastsNotice(const Cluster& cluster, ServerId server) {
  const std::optional<Duration> needed = TimeToCatchUp(cluster, server);
  if (!needed) return false;
  // A wrong yes throws away a copy that would have been in time. So the shorter the time over which
  // the pace was measured, the wider the margin.
  const CopyProgress& copy = cluster.servers[server].copy;
  const double margin = 1 + Seconds(kStallLimit) / Seconds(copy.reported - copy.began);
  return std::ranges::any_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    const Duration left = EndOfNotice(cluster, shard).value_or(Moment()) - cluster.clock.now();
    return Contains(cluster.config(shard).joining(), cluster.Newest(server)) &&
           left > kTimeToShowPace && Seconds(*needed) > margin * Seconds(left);
  });
}

std::optional<double> PaceOfLateCopy(const Cluster& cluster, const MachineView& machine) {
  if (!machine.late_copy || cluster.clock.Since(machine.late_copy->seen) >= kTroubleLasts)
    return std::nullopt;
  return machine.late_copy->bytes_per_second;
}

}  // namespace nightjar
