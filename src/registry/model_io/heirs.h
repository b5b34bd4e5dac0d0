// Which of a job's matrices takes over each matrix of the model that it starts from.
#pragma once

#include <vector>

#include "job/job.pb.h"
#include "nightjar/types.h"

namespace nightjar {

constexpr int kNoHeir = -1;

// One place among the job's matrices for each of `old`'s, or kNoHeir. A custom worker's matrices
// are in the order of its job file, so they are found by name. A built-in model has been given its
// parent's order, with new linear matrices after the old ones.
std::vector<int> Heirs(const pb::JobSpec& old, const pb::JobSpec& job);

constexpr Key kDroppedRow = ~Key{0};

// A deep model's first layer and cross layers have rows for each column and vector, which follow
// their column when columns come, go or change places. Gives the new key of each row of `old`'s
// matrix, or kDroppedRow. Empty if every row keeps its key.
std::vector<Key> MovedRows(const pb::JobSpec& old, const pb::JobSpec& job, int matrix);

// By how much the job's gradients are larger than `old`'s because its row weights have another
// unit.
float GradientGrowth(const pb::JobSpec& old, const pb::JobSpec& job);

}  // namespace nightjar
