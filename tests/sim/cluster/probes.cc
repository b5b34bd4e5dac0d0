#include "sim/cluster/probes.h"

#include <map>

namespace nightjar::sim {

void Probes::See(const pb::Control& message) {
  if (message.has_refusal()) {
    Hit(Probe::kSupersededRefusal, message.refusal().reason() == pb::Refusal::SUPERSEDED);
    Hit(Probe::kNotPrimaryRefusal, message.refusal().reason() == pb::Refusal::NOT_PRIMARY);
  }
  for (const pb::TaskMark& mark : message.fence().tasks()) {
    Hit(Probe::kJoinerReplaced, mark.stage() != pb::JOINED && mark.attempt() > 1);
    Hit(Probe::kJoinerDropped, mark.stage() == pb::NUMBERED && mark.retired());
    if (mark.stage() != pb::HELD || mark.clocks().empty()) continue;
    const uint64_t first = held_at_.emplace(mark.task(), mark.clocks(0)).first->second;
    Hit(Probe::kHoldsDiffered, first != mark.clocks(0));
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
    if (replica.upload().done()) {
      done_by_backup_.try_emplace({replica.upload().number(), replica.shard()},
                                  replica.state() == pb::ReplicaReport::BACKUP);
    }
  }
  for (const pb::ShardConfig& shard : message.placement().shards()) {
    Hit(Probe::kShardDown, !shard.has_primary() && shard.epoch() > 1);
  }
  std::map<uint32_t, bool> in_sync;  // Of some shard, for each server that a shard names.
  for (const pb::ShardConfig& shard : message.placement().shards()) {
    for (const pb::Member& member : shard.in_sync()) in_sync[member.server()] = true;
    for (const pb::Member& member : shard.joining()) in_sync.emplace(member.server(), false);
  }
  for (const pb::ServerAddress& server : message.placement().servers()) {
    const std::pair process(server.member().server(), server.member().attempt());
    const auto named = in_sync.find(process.first);
    if (named != in_sync.end()) {
      Hit(Probe::kServerCameBack, named->second && left_out_.contains(process));
    } else if (!in_sync.empty() && !server.address().empty()) {
      left_out_.insert(process);
    }
  }
}

void Probes::SeeNamedSavePoint(uint32_t number) {
  for (auto part = done_by_backup_.lower_bound({number, 0});
       part != done_by_backup_.end() && part->first.first == number; ++part) {
    Hit(Probe::kPartOutlastedLead, part->second);
  }
}

}  // namespace nightjar::sim
