#pragma once

#include "sim/cluster/audit.h"

namespace nightjar::sim {

// The real weights, which also tell the audit about every step that they apply.
std::unique_ptr<Weights> CreateAuditedWeights(Audit& audit, const pb::JobShape& job, ShardId shard);

// As DealChunk, for the snapshots of such weights.
absl::StatusOr<std::vector<Bytes>> DealAuditedChunk(const pb::JobShape& job, ShardId shard,
                                                    const pb::JobShape& resized, ByteView chunk);

}  // namespace nightjar::sim
