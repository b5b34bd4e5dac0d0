#include "core/master/state/save_points.h"

namespace nightjar {
namespace {

// Crashes and timeouts are forgotten, as when a failed job is resumed.
pb::AttemptState AttemptAfterSavePoint(const pb::TaskState& task) {
  const pb::AttemptState& before = task.attempt();
  pb::AttemptState attempt;
  attempt.set_number(before.number() + (task.done() ? 0 : 1));
  attempt.set_shown(before.shown());
  attempt.set_needs_fence(before.needs_fence() || !task.done());
  attempt.set_vacant(task.done());
  return attempt;
}

}  // namespace

pb::MasterState StateForSavePoint(const pb::MasterState& state) {
  pb::MasterState kept;
  *kept.mutable_tasks() = state.tasks();
  kept.set_next_split(state.next_split());
  *kept.mutable_returned_splits() = state.returned_splits();
  *kept.mutable_program() = state.program();
  if (state.has_longest_start_seconds()) {
    kept.set_longest_start_seconds(state.longest_start_seconds());
  }
  for (const pb::ShardState& shard : state.shards()) kept.add_shards()->set_bytes(shard.bytes());
  // The totals are left out, since the continuation counts them from its ledgers.
  *kept.mutable_summary()->mutable_history() = state.summary().history();
  return kept;
}

void ResumeFromSavePoint(const pb::SavePointManifest& manifest, pb::MasterState& state) {
  pb::MasterState kept = manifest.state();
  for (pb::TaskState& task : *kept.mutable_tasks()) {
    *task.mutable_attempt() = AttemptAfterSavePoint(task);
  }
  uint64_t bytes = 0;
  for (const pb::ShardState& shard : kept.shards()) bytes += shard.bytes();
  for (int id = 0; id < state.shards_size(); ++id) {
    const bool is_same = state.shards_size() == kept.shards_size();
    state.mutable_shards(id)->set_bytes(is_same ? kept.shards(id).bytes()
                                                : bytes / state.shards_size());
  }
  kept.clear_shards();
  auto& history = *kept.mutable_summary()->mutable_history();
  while (!history.empty() && history.rbegin()->rows() > manifest.save_point().rows()) {
    history.RemoveLast();
  }
  state.clear_tasks();
  state.MergeFrom(kept);
}

}  // namespace nightjar
