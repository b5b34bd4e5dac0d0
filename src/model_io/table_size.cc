#include "model_io/table_size.h"

#include "base/vectorize.h"
#include "weights/idleness.h"

namespace nightjar {

TableUse MeasureTable(const pb::ModelIndex& index) {
  TableUse use;
  bool counted = false;  // Models from before expiry only have the number of touched rows.
  for (const pb::MatrixSpec& matrix : index.job().matrices()) {
    if (IsPacked(matrix)) use.weights += matrix.rows();
    counted |= matrix.expire_after() > 0;
  }
  for (const pb::ModelPart& part : index.parts()) {
    use.used += counted ? part.used_weights() : part.rows();
  }
  use.used = std::min(use.used, use.weights);
  return use;
}

NJ_VECTORIZED double UsedWeights(const pb::MatrixSpec& matrix, const RowBatch& squares) {
  if (matrix.expire_after() == 0 || !IsPacked(matrix)) return 0;
  constexpr uint64_t kWhole = 1 << 15;
  uint64_t shares = 0;
  for (const float sum : AsSpan<float>(squares.values)) {
    shares += kWhole >> IdlenessOf(sum).doublings;
  }
  return static_cast<double>(shares) / kWhole;
}

uint32_t Doublings(const pb::MatrixSpec& old, const pb::MatrixSpec& grown) {
  // A custom worker's keys are its own, and its matrices do not expire.
  if (!IsPacked(old) || grown.expire_after() == 0 || old.rows() < 2 || grown.rows() <= old.rows()) {
    return 0;
  }
  const auto doublings =
      static_cast<uint32_t>(std::bit_width((grown.rows() - 1) / (old.rows() - 1)) - 1);
  return DoubledRows(old.rows(), doublings) == grown.rows() ? doublings : 0;
}

}  // namespace nightjar
