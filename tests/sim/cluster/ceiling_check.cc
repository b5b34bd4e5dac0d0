#include "sim/cluster/ceiling_check.h"

#include "core/protocol/control.h"

namespace nightjar::sim {

void CeilingCheck::OnControl(Time now, ByteView payload) {
  if (lone_.empty()) return;
  const pb::Control frame = ParseControl(payload).value_or(pb::Control());
  for (const pb::Control& message : frame.carried()) OnCarried(now, message);
}

void CeilingCheck::OnCarried(Time now, const pb::Control& message) {
  const pb::Member& sender = message.server_report().member();
  for (const pb::ReplicaReport& replica : message.server_report().replicas()) {
    const auto found = lone_.find(replica.shard());
    if (found == lone_.end()) continue;
    auto& [config, first_report] = found->second;
    if (sender.server() != config.primary().server() ||
        sender.attempt() != config.primary().attempt()) {
      continue;
    }
    const bool leads =
        replica.state() == pb::ReplicaReport::PRIMARY && replica.epoch() == config.epoch();
    first_report = leads ? std::optional(first_report.value_or(now)) : std::nullopt;
  }
}

void CeilingCheck::OnSave(Time now, const pb::MasterState& state, Audit& audit) {
  constexpr Duration kTimeToReview = 200ms;
  for (const pb::ShardState& shard : state.shards()) {
    const pb::ShardConfig& config = shard.config();
    if (!config.has_primary() || config.in_sync_size() != 1 || shard.has_commit_bound() ||
        state.summary().state() != pb::JobStatus::RUNNING || state.publishing()) {
      lone_.erase(config.shard());
      continue;
    }
    Lone& lone = lone_[config.shard()];
    if (lone.config.epoch() != config.epoch()) lone = {.config = config};
    audit.Require(now - lone.first_report.value_or(now) <= kTimeToReview, "a commit bound is saved",
                  "shard ", config.shard(), " is in sync alone, and has reported its log");
  }
}

}  // namespace nightjar::sim
