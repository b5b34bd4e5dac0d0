// How many of the job's rows the weights that a step reads may lack. No promise depends on it.
#pragma once

#include <algorithm>

#include "core/table/matrix_spec.h"

namespace nightjar {

// For one shard's weights, by the end of the step. Usually this is the job's rows in flight. But
// with standing turns, a shard that has no part of the job's network may fall further behind, so
// that the job rides out a spell in which it is slow. It holds a small share of the frequent ids,
// whose steps are damped for late rows. See journal/stand-ins.md.
inline uint64_t MostLateRows(const pb::JobShape& job, ShardId shard) {
  constexpr uint64_t kTimesWithoutNetwork = 3;
  const auto is_here = [&](const pb::MatrixSpec& matrix) {
    return UsesAdam(matrix) && ShardMap(job).RowsIn(matrix, shard) > 0;
  };
  const bool may_lag = job.standing_turns() && std::ranges::any_of(job.matrices(), UsesAdam) &&
                       std::ranges::none_of(job.matrices(), is_here);
  return job.rows_in_flight() * (may_lag ? kTimesWithoutNetwork : 1);
}

}  // namespace nightjar
