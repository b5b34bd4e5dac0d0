// Finds a leader for a shard that has lost its whole in-sync set.
#pragma once

#include "core/master/state/state_editor.h"

namespace nightjar {

// Names something of a task that the state takes for committed, and that the ledger lacks.
// `witnessed`, unless it is empty, has the steps that each task says this shard has acknowledged.
std::optional<std::string> FindLackOfTasks(
    const pb::JobShape& job, const pb::MasterState& state,
    const google::protobuf::RepeatedPtrField<pb::TaskMark>& ledger,
    std::span<const uint64_t> witnessed);

// Notes how far the shard's commits can have gone, if a replica's report shows that.
void UpdateCommitBound(StateEditor& state, ShardId shard);

// Chooses the replica that may lead the shard again, or notes the obstacle to one, or fails the job
// if none can come. giving_up.h says when a continuation then takes over.
void ReviewRecovery(StateEditor& state, ShardId shard);

}  // namespace nightjar
