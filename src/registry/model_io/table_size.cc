#include "registry/model_io/table_size.h"

#include "base/vectorize.h"
#include "core/table/idleness.h"

namespace nightjar {

std::vector<TableUse> MeasureMatrices(const pb::ModelIndex& index) {
  std::vector<TableUse> uses;
  uint64_t weights = 0;
  bool counted = false;  // Models from before expiry only have the number of touched rows.
  for (const pb::MatrixSpec& matrix : index.job().matrices()) {
    weights += uses.emplace_back(TableUse{IsPacked(matrix) ? matrix.rows() : 0}).weights;
    counted |= matrix.expire_after() > 0;
  }
  if (weights == 0) return uses;
  for (const pb::ModelPart& part : index.parts()) {
    const __uint128_t in_all = counted ? part.used_weights() : part.rows();
    for (int i = 0; TableUse & use : uses) {
      // The matrices of earlier releases' models are taken to be equally full.
      const auto share = static_cast<uint64_t>(in_all * use.weights / weights);
      const bool by_matrix = counted && i < part.used_by_matrix_size();
      use.used = std::min(use.used + (by_matrix ? part.used_by_matrix(i) : share), use.weights);
      ++i;
    }
  }
  return uses;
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
