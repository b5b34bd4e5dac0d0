#include "sim/cluster/probes.h"

namespace nightjar::sim {

void Probes::See(const pb::Control& message) {
  if (message.has_refusal()) {
    Hit(Probe::kSupersededRefusal, message.refusal().reason() == pb::Refusal::SUPERSEDED);
    Hit(Probe::kNotPrimaryRefusal, message.refusal().reason() == pb::Refusal::NOT_PRIMARY);
    if (message.refusal().reason() == pb::Refusal::BATCH) {
      Hit(Probe::kBatchOld, message.refusal().detail().ends_with("saved already"));
      Hit(Probe::kBatchFenced, message.refusal().detail().find("attempt") != std::string::npos);
    }
  }
  Hit(Probe::kReadDeferred, message.has_read_again());
  Hit(Probe::kSnapshotStreamed, message.replication().has_snapshot());
  for (const pb::CopyReport& copy : message.server_report().copies()) {
    Hit(Probe::kJoinerCaughtUp, !copy.caught_up().empty());
    Hit(Probe::kCopyFailed, copy.state() == pb::CopyReport::FAILED);
  }
  for (const pb::ShardConfig& shard : message.placement().shards()) {
    Hit(Probe::kShardDown, !shard.has_primary() && shard.epoch() > 1);
  }
}

}  // namespace nightjar::sim
