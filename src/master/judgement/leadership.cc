#include "master/judgement/leadership.h"

#include <algorithm>
#include <tuple>

#include "master/judgement/placement.h"

namespace nightjar {
namespace {

// Reasons not to let a replica lead, gravest first.
struct Doubts {
  bool silent;
  bool draining;
  bool slow;
  bool in_trouble;
  auto rank() const { return std::tuple(silent, draining, slow, in_trouble); }
};

Doubts DoubtsAbout(const Cluster& cluster, const pb::Member& member) {
  const MachineView* machine = cluster.MachineOf(Slot::Server(member.server()));
  return {!cluster.Responsive(cluster.servers[member.server()]),
          machine == nullptr || machine->report.draining(),
          machine != nullptr && FoundSlow(cluster, *machine),
          machine != nullptr && InTrouble(cluster, *machine)};
}

}  // namespace

const pb::Member& ChoosePrimary(const Cluster& cluster, ShardId shard, const Members& in_sync) {
  const pb::ShardConfig& config = cluster.config(shard);
  const pb::Member& best =
      *std::min_element(in_sync.begin(), in_sync.end(), [&](const auto& a, const auto& b) {
        return DoubtsAbout(cluster, a).rank() < DoubtsAbout(cluster, b).rank();
      });
  if (!config.has_primary() || !Contains(in_sync, config.primary())) return best;

  // A primary that is still in sync hands over only when all is well.
  const pb::CopyReport* report = cluster.ReportInEpoch(shard);
  const pb::CopyReport* heir = cluster.ReplicaOf(shard, best.server());
  const bool ready = report != nullptr && report->serving() && heir != nullptr &&
                     heir->state() == pb::CopyReport::BACKUP && Contains(config.in_sync(), best) &&
                     !DoubtsAbout(cluster, best).silent && !DoubtsAbout(cluster, best).draining;
  const bool draining = DoubtsAbout(cluster, config.primary()).draining;
  const bool slow = DoubtsAbout(cluster, config.primary()).slow && !DoubtsAbout(cluster, best).slow;
  const bool preferred = !DoubtsAbout(cluster, best).in_trouble &&
                         best.server() == cluster.map.PreferredPrimary(shard);
  const bool exporting = cluster.phase() == pb::JobStatus::EXPORTING;
  return ready && (draining || ((slow || preferred) && !exporting)) ? best : config.primary();
}

bool JoinerHoldsCommits(const Cluster& cluster, ShardId shard) {
  const pb::CopyReport* report = cluster.ReportInEpoch(shard);
  const pb::ShardConfig& config = cluster.config(shard);
  if (report == nullptr || config.in_sync_size() < 2) return false;
  const Duration waited = std::min(Millis(report->commit_wait_ms()),
                                   cluster.clock.Since(cluster.shards[shard].changed));
  return waited >= cluster.clock.overdue() &&
         std::any_of(report->lagging().begin(), report->lagging().end(),
                     [&](const pb::Member& member) { return Contains(config.joining(), member); });
}

}  // namespace nightjar
