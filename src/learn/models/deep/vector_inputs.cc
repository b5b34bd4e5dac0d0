#include "learn/models/deep/vector_inputs.h"

#include <algorithm>
#include <cmath>

#include "base/vectorize.h"

namespace nightjar {
namespace {

// A step of the first layer moves a unit by about the inputs' length, so a wide vector must not be
// longer than a narrow one. The constants are measured in journal/vectors.md.
float GainOfVector(size_t width) {
  return std::min(0.5F, 1.5F / std::sqrt(static_cast<float>(width)));
}

NJ_VECTORIZED void ScaleVectorNumbers(std::span<const float> means, const float* inverse_deviations,
                                      const float* gains, float* __restrict numbers) {
  for (size_t i = 0; i < means.size(); ++i) {
    const float distance = (numbers[i] - means[i]) * inverse_deviations[i];
    const float known = std::isnan(distance) ? 0 : distance;
    numbers[i] = gains[i] * std::min(std::max(known, -kMostDeviations), kMostDeviations);
  }
}

}  // namespace

VectorInputs::VectorInputs(const pb::InputSpec& input) {
  for (int column = 0; column < input.encodings_size(); ++column) {
    const pb::ColumnEncoding& encoding = input.encodings(column);
    if (!IsVector(encoding)) continue;
    columns_.emplace_back(input.columns(column), VectorWidth(encoding));
    std::ranges::copy(encoding.vector().means(), std::back_inserter(means_));
    for (const float deviation : encoding.vector().deviations())
      inverse_deviations_.push_back(1 / deviation);
    gains_.resize(means_.size(), GainOfVector(VectorWidth(encoding)));
  }
}

void VectorInputs::Write(const Rows& rows, size_t first, size_t count, float* to,
                         size_t step) const {
  if (columns_.empty()) return;
  for (size_t row = first; row < first + count; ++row, to += step) {
    for (float* own = to; const VectorColumn& column : columns_) {
      column.Copy(rows, row, own);
      own += column.width();
    }
    ScaleVectorNumbers(means_, inverse_deviations_.data(), gains_.data(), to);
  }
}

}  // namespace nightjar
