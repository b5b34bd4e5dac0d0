#include "learn/models/lr/thinning.h"

#include <cmath>
#include <numeric>

#include "base/numbers.h"
#include "base/vectorize.h"
#include "core/table/idleness.h"
#include "learn/models/feature_matrices.h"
#include "learn/models/value_scales.h"

namespace nightjar {
namespace {

// The size of the median feature's value, once scaled, up to 1. A column's value is 1.
float ValueUnit(const Rows& sample, const pb::InputSpec& input) {
  std::vector<float> sizes(sample.size() * input.columns_size(), 1);
  ValueScaler scaler(input);
  for (const float value : scaler.Scale(sample).values) sizes.push_back(std::abs(value));
  if (sizes.empty()) return 1;
  const auto median = sizes.begin() + std::ssize(sizes) / 2;
  std::ranges::nth_element(sizes, median);
  return std::min(*median, 1.0F);
}

template <bool kTraces>
NJ_VECTORIZED void Thin(std::span<float> gradients, const float* weights, float least,
                        uint32_t seed) {
  const float scale = least / (1 << 24);
  for (size_t i = 0; i < gradients.size(); ++i) {
    uint32_t bits = (seed + static_cast<uint32_t>(i)) * 0x9e3779b1;
    bits = (bits ^ bits >> 15) * 0x85ebca6b;
    bits = (bits ^ bits >> 13) * 0xc2b2ae35;
    const float draw = static_cast<float>(static_cast<int32_t>(bits >> 8)) * scale;
    const float size = std::abs(gradients[i]);
    const float raised = std::copysign(size < least ? least : size, gradients[i]);
    float dropped = 0;
    if constexpr (kTraces) dropped = size * weights[i] != 0 ? kTrace : 0;
    gradients[i] = size <= draw ? dropped : raised;
  }
}

}  // namespace

float LeastPush(const ModelRequest& request, const pb::JobSpec& job) {
  constexpr uint64_t kFewestRows = 10'000'000;
  const Rows& sample = request.input.sample;
  if (request.input.estimated_rows < kFewestRows) return 0;
  // Rare clicks make small gradients, so a smaller push drops nearly as many, and adds less noise.
  const float unit = WeightUnit(sample);
  const double weight = sample.weights.empty()
                            ? static_cast<double>(sample.size())
                            : std::reduce(sample.weights.begin(), sample.weights.end(), 0.0);
  const auto rate = static_cast<float>((WeightOfClicks(sample) + unit) / (weight + unit));
  return std::min(0.6F * std::sqrt(rate), 0.1F) * unit * ValueUnit(sample, job.input());
}

bool ThinningLeavesTraces(const pb::JobSpec& job) {
  return job.least_push() > 0 && !job.init().empty() &&
         job.matrices(0).expire_after() < kMaxIdleDays;
}

void ThinPushes(const pb::JobSpec& job, const StepContext& step, std::span<const KeyedValues> parts,
                std::span<const float> weights) {
  if (job.least_push() == 0) return;
  uint64_t seed = Mix64(Mix64(job.seed() + step.task) + step.number);
  for (size_t end = 0; const KeyedValues& part : parts.first(parts.size() - 1)) {
    const auto gradients = std::get<std::span<float>>(part.values);
    const size_t first = std::exchange(end, end + gradients.size());
    const pb::MatrixSpec& matrix = job.matrices(static_cast<int>(part.matrix));
    if (matrix.l1() > 0 || matrix.l2() > 0) continue;
    seed = Mix64(seed + 1);
    if (weights.empty()) {
      Thin<false>(gradients, nullptr, job.least_push(), static_cast<uint32_t>(seed));
    } else {
      Thin<true>(gradients, weights.data() + first, job.least_push(), static_cast<uint32_t>(seed));
    }
  }
}

}  // namespace nightjar
