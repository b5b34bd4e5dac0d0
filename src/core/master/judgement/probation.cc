#include "core/master/judgement/probation.h"

#include <absl/strings/str_format.h>

#include <algorithm>

#include "core/master/judgement/placement.h"
#include "core/master/judgement/preference.h"
#include "core/master/judgement/stall.h"

namespace nightjar {
namespace {

// Time for a new connection, and for three of the periods in which a primary measures a backup.
constexpr Duration kLongestProbation = kPromise / 2;
// Shorter than the period in which a server can pass its probation.
constexpr Duration kLongCommitWait = kOverdueWrite;

bool IsOnProbationIn(const Cluster& cluster, ShardId shard, ServerId server) {
  return Contains(cluster.config(shard).on_probation(), cluster.Newest(server));
}

// The server is on probation in some shard, whose primary has not seen it carry the job.
bool HasYetToPass(const Cluster& cluster, ServerId server) {
  return std::ranges::any_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    const pb::ReplicaReport* report = cluster.PrimaryReport(shard);
    return IsOnProbationIn(cluster, shard, server) &&
           (report == nullptr || !Contains(report->carry_job(), cluster.Newest(server)));
  });
}

// The server still reports, and has got somewhere within this time.
bool MakesProgress(const Cluster& cluster, ServerId server, Duration within) {
  const std::optional<Stall> stall = StallOf(cluster, Slot::Server(server));
  return cluster.Responsive(cluster.servers[server]) && (!stall || stall->lasted < within);
}

// A new attempt on the same machine has the same link and disk.
bool SucceedsSlowServer(const Cluster& cluster, ServerId server) {
  const MachineView* machine = cluster.MachineOf(Slot::Server(server));
  if (machine == nullptr || !machine->slow_server) return false;
  const auto& [member, seen] = *machine->slow_server;
  return member.server() == server && !cluster.IsCurrent(member) &&
         cluster.clock.Since(seen) < kPromise;
}

// If two of a shard's disks are slow, each is sometimes last by far. Leaving one out gains nothing.
bool PeerIsAsSlow(const Cluster& cluster, ServerId server) {
  const auto has_slow_disk = [&](ServerId id) { return !HasQuickDisk(cluster.servers[id]); };
  return !cluster.servers[server].report.link_is_slow() &&
         std::ranges::any_of(cluster.map.PeersOf(server), has_slow_disk);
}

// A server that is catching up on another shard has only part of its link for this one, and will
// soon have all. Unless the link is slow, it may hold a commit up for as long as one fault may.
bool IsExcusedByCopy(const Cluster& cluster, ServerId server, const pb::ReplicaReport& report) {
  const auto joins = [&](ShardId shard) {
    return shard != report.shard() &&
           Contains(cluster.config(shard).joining(), cluster.Newest(server));
  };
  return Contains(report.lagging(), cluster.Newest(server)) &&
         Millis(report.commit_wait_ms()) < kOneFault &&
         !cluster.servers[server].report.link_is_slow() &&
         std::ranges::any_of(cluster.map.ShardsOf(server), joins);
}

// The rule by which the server is too slow for its shards, in words for the log.
std::optional<std::string> WhyTooSlow(const Cluster& cluster, ServerId server) {
  if (SucceedsSlowServer(cluster, server)) return "it succeeds a slow server on the same machine";
  const std::optional<Moment>& set_pace = cluster.servers[server].found_too_slow;
  if (set_pace && cluster.clock.Since(*set_pace) < kSurveyInterval)
    return "the job would be over four times as fast without it";
  for (const ShardId shard : cluster.map.ShardsOf(server)) {
    const pb::ReplicaReport* report = cluster.ReportInEpoch(shard);
    if (report == nullptr || !report->has_too_slow() ||
        report->too_slow() != cluster.Newest(server) || PeerIsAsSlow(cluster, server) ||
        IsExcusedByCopy(cluster, server, *report)) {
      continue;
    }
    if (!Contains(report->lagging(), cluster.Newest(server)))
      return absl::StrFormat("it keeps losing ground on the log of shard %d", shard.value());
    return absl::StrFormat("shard %d keeps waiting for it alone, now for %.1f s", shard.value(),
                           Seconds(Millis(report->commit_wait_ms())));
  }
  return std::nullopt;
}

// The replicas other than the server's whose machines have no notice.
int OthersThatStay(const Cluster& cluster, const Members& in_sync, ServerId server) {
  return static_cast<int>(std::ranges::count_if(in_sync, [&](const pb::Member& member) {
    const MachineView* machine = cluster.MachineOf(Slot::Server(member.server()));
    return member.server() != server && machine != nullptr && !machine->report.draining();
  }));
}

// A shard with two replicas in sync needs both disks after a power cut. So probation may leave a
// quarter of the shards with two, or those of one server if they are more.
bool LeavesFewShardsShort(const Cluster& cluster, ServerId server) {
  size_t short_shards = 0;
  for (ShardId shard = 0; shard < cluster.shards.size(); ++shard) {
    const pb::ShardConfig& config = cluster.config(shard);
    const bool loses_it = Contains(config.in_sync(), cluster.Newest(server));
    const bool is_touched = loses_it || !config.on_probation().empty();
    if (is_touched && config.in_sync_size() - (loses_it ? 1 : 0) <= 2) ++short_shards;
  }
  return short_shards <= std::max<size_t>(cluster.shards.size() / 4, cluster.job.replicas());
}

}  // namespace

bool IsOnProbation(const Cluster& cluster, ServerId server) {
  return std::ranges::any_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    return IsOnProbationIn(cluster, shard, server);
  });
}

// The job also waits for a server that has hung, but that says nothing about its successor.
bool IsNearProbation(const Cluster& cluster, const Laggard& laggard) {
  const Slot slot = laggard.who.slot;
  return laggard.crippling() && laggard.lagged_seconds >= Seconds(kSlowLimit / 2) &&
         !cluster.MachineOf(slot)->report.whole_cluster() &&
         MakesProgress(cluster, slot.id, kSlowLimit / 3);
}

bool IsTooSlowButNeeded(const Cluster& cluster, ServerId server) {
  return !IsOnProbation(cluster, server) && cluster.ReplicasWithout(server) < 2 &&
         WhyTooSlow(cluster, server);
}

bool MayGoOnProbation(const Cluster& cluster, ServerId server) {
  const auto can_spare_it = [&](ShardId shard) {
    return cluster.ReplicasWithout(server, shard) >= 2;
  };
  const auto disk_hangs = [&](ServerId id) {
    return Millis(cluster.servers[id].report.disk_wait_ms()) >= kStallLimit;
  };
  // Silence and hung disks are not slowness, and have their own verdicts.
  return cluster.Responsive(cluster.servers[server]) && !disk_hangs(server) &&
         std::ranges::none_of(cluster.map.PeersOf(server), disk_hangs) &&
         std::ranges::all_of(cluster.map.ShardsOf(server), can_spare_it) &&
         LeavesFewShardsShort(cluster, server);
}

std::optional<std::string> GroundsForProbation(const Cluster& cluster, ShardId shard,
                                               const pb::Member& member, const Members& in_sync) {
  const ServerId server = member.server();
  if (OthersThatStay(cluster, in_sync, server) < 2) return std::nullopt;
  // The grounds on which one shard did without the server hold for its other shards too.
  std::optional<std::string> grounds;
  if (HasYetToPass(cluster, server)) grounds = cluster.servers[server].probation_grounds;
  if (IsOnProbationIn(cluster, shard, server)) return grounds;
  // A primary first hands its shard over: see ChoosePrimary.
  if (member == cluster.config(shard).primary() || cluster.ReportInEpoch(shard) == nullptr)
    return std::nullopt;
  if (!grounds) grounds = WhyTooSlow(cluster, server);
  const bool can_be_spared =
      grounds && cluster.OthersInSync(server, shard) >= 2 && MayGoOnProbation(cluster, server);
  return can_be_spared ? grounds : std::nullopt;
}

std::optional<Decision> MoveAfterProbation(const Cluster& cluster, ServerId server) {
  // Without a third replica in sync, a shard cannot do without a second slow server. And a job that
  // crawls is easy to keep up with, so the probation would end although the server is still slow.
  const auto stands_still = [&](ShardId shard) {
    const pb::ReplicaReport* report = cluster.ReportInEpoch(shard);
    return IsOnProbationIn(cluster, shard, server) && report != nullptr &&
           std::min(Millis(report->commit_wait_ms()),
                    cluster.clock.Since(cluster.shards[shard].changed)) >= kLongCommitWait;
  };
  const auto has_lasted = [&](ShardId shard) {
    return IsOnProbationIn(cluster, shard, server) &&
           cluster.clock.Since(cluster.shards[shard].changed) >= kLongestProbation;
  };
  const bool is_urgent = std::ranges::any_of(cluster.map.ShardsOf(server), stands_still);
  if ((!is_urgent && std::ranges::none_of(cluster.map.ShardsOf(server), has_lasted)) ||
      cluster.ReplicasWithout(server) < 2) {
    return std::nullopt;
  }
  // A server that has stopped altogether is for Progress to judge.
  if (!is_urgent && !MakesProgress(cluster, server, kStallLimit)) return std::nullopt;
  const Verdict verdict{pb::Replacement::SLOW,
                        is_urgent ? "it could not keep up with the job, and nor can a peer"
                                  : "it could not keep up with the job"};
  const Slot slot = Slot::Server(server);
  for (const MachineId spare : SpareMachines(cluster, slot)) {
    if (TakesHealthyWork(cluster, spare, slot)) return Decision{verdict, spare};
  }
  // The job stands still, so even a machine that has another ring's server is better than this one.
  if (is_urgent && HasMachineForHealthyWork(cluster, slot)) return Decision{verdict};
  return std::nullopt;
}

}  // namespace nightjar
