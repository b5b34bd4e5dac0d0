// A finished shard's rows, as its parts hold them.
#pragma once

#include <absl/functional/function_ref.h>

#include "core/table/weights.h"
#include "job/job.pb.h"

namespace nightjar {

// Several parts are laid out as if the job had that many times its shards: for shard s of S, they
// are s, s + S, s + 2S and so on.
struct ShardRows {
  const pb::JobSpec& job;
  const Weights& weights;
  size_t parts = 1;
  float bias_shift = 0;  // 0 unless the shard holds a click model's bias.

  // `visit` also gets the place of the rows' part among the shard's. Every call gives the same
  // rows.
  absl::Status Visit(Plane plane, MatrixId matrix,
                     absl::FunctionRef<absl::Status(size_t, const RowBatch&)> visit) const;
};

}  // namespace nightjar
