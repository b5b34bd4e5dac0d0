// How full a model's hashed weights are, and the sizes to which a warm start can grow them.
#pragma once

#include "core/table/weights.h"
#include "job/job.pb.h"

namespace nightjar {

struct TableUse {
  uint64_t weights = 0;
  uint64_t used = 0;

  double fullness() const {
    return weights == 0 ? 0 : static_cast<double>(used) / static_cast<double>(weights);
  }
};
// One for each matrix. Those that are not IsPacked have no weights.
std::vector<TableUse> MeasureMatrices(const pb::ModelIndex& index);

// What a batch of the kSquares plane adds to TableUse::used. The copies that growth made of a
// weight count as one until they are used.
double UsedWeights(const pb::MatrixSpec& matrix, const RowBatch& squares);

// Keys from 1 up divide the hashes into equal ranges. Growth halves each range, so a feature's new
// key is always one of those that its old key became.
constexpr uint64_t DoubledRows(uint64_t rows, uint32_t doublings) {
  return 1 + ((rows - 1) << doublings);
}
// How often `old` was doubled to give `grown`; 0 if that is not how they are related.
uint32_t Doublings(const pb::MatrixSpec& old, const pb::MatrixSpec& grown);

}  // namespace nightjar
