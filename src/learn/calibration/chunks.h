// Divides a job's input into chunks, in the order of the input, whichever worker reads them and
// whenever it does. Workers count cells by chunk, and the chunks are later joined into parts.
//
// One ledger holds a counter for each cell and chunk, so the number of chunks must not grow with
// the input. A long split is several chunks, and short splits in a row share one.
#pragma once

#include "base/status.h"
#include "job/job.pb.h"
#include "job/level_table.pb.h"

namespace nightjar {

// Completes the plan of each output's table, once the splits are known.
absl::Status PlanChunks(const pb::InputPlan& input, pb::JobSpec& job);

// For a plan with several parts. `row_id` is as in Rows::Run.
uint32_t ChunkOf(uint64_t row_id, const pb::TablePlan& plan);

}  // namespace nightjar
