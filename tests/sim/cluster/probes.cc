#include "sim/cluster/probes.h"

namespace nightjar::sim {

void Probes::See(const pb::Control& message) {
  if (message.has_refusal()) {
    Hit(Probe::kSupersededRefusal, message.refusal().reason() == pb::Refusal::SUPERSEDED);
    Hit(Probe::kNotPrimaryRefusal, message.refusal().reason() == pb::Refusal::NOT_PRIMARY);
  }
  Hit(Probe::kReadDeferred, message.has_read_again());
  const pb::Replication& replication = message.replication();
  Hit(replication.snapshot().only_deltas() ? Probe::kDeltaStreamed : Probe::kSnapshotStreamed,
      replication.has_snapshot());
  Hit(Probe::kCheckpointWanted, replication.wants_checkpoint());
  for (const pb::ReplicaReport& replica : message.server_report().replicas()) {
    Hit(Probe::kBackupDropped, replica.has_stalled());
    Hit(Probe::kJoinerCaughtUp, !replica.caught_up().empty());
    Hit(Probe::kCopyFailed, replica.state() == pb::ReplicaReport::FAILED);
  }
  for (const pb::ShardConfig& shard : message.placement().shards()) {
    Hit(Probe::kShardDown, !shard.has_primary() && shard.epoch() > 1);
  }
}

}  // namespace nightjar::sim
