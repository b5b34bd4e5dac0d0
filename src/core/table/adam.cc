#include "core/table/adam.h"

#include <algorithm>

#include "base/prefetch.h"
#include "base/vectorize.h"
#include "core/table/arithmetic.h"
#include "core/table/rate_schedule.h"

namespace nightjar {
namespace {

// Short memories suit gradients that come late: see journal/deep-model.md.
constexpr float kMomentumDecay = 0.8F;
constexpr float kSquaresDecay = 0.97F;

// The means of a unit that gets no gradient decay for ever, and subnormal numbers are slow.
constexpr float WithoutDust(float x) { return x < 1e-30F && x > -1e-30F ? 0 : x; }

}  // namespace

Adam::Adam(const pb::MatrixSpec& matrix)
    : width_(matrix.width()),
      epsilon_(std::max(matrix.beta(), 1e-12F)),
      full_rate_(matrix.learning_rate()),
      schedule_(matrix.schedule()) {
  SetJobRows(0);
}

bool Adam::IsPossible(std::span<const float> state) {
  const size_t width = state.size() / 3;
  const auto is_momentum = [](float x) { return std::abs(x) <= 2e15F; };
  return std::ranges::all_of(state.first(width), IsValue) &&
         std::ranges::all_of(state.subspan(width, width), IsSquares) &&
         std::ranges::all_of(state.subspan(2 * width, width), is_momentum) &&
         std::ranges::all_of(state.last(2), [](float x) { return x >= 0 && x <= 1; });
}

void Adam::SetJobRows(uint64_t rows) { rate_ = full_rate_ * ShareOfRate(schedule_, rows); }

NJ_VECTORIZED void Adam::Fold(const float* __restrict sums, float share, float* state) const {
  const size_t width = width_;
  const float squares_kept = 1 - (1 - kSquaresDecay) * share;
  const float momentum_kept = 1 - (1 - kMomentumDecay) * share;
  const float squares_weight = state[3 * width] = 1 - squares_kept * (1 - state[3 * width]);
  const float momentum_weight = state[3 * width + 1] =
      1 - momentum_kept * (1 - state[3 * width + 1]);
  const float rate = rate_ * share * std::sqrt(squares_weight) / momentum_weight;
  const float epsilon = epsilon_ * std::sqrt(squares_weight);
  float* __restrict values = state;
  float* __restrict squares = state + width;
  float* __restrict momenta = state + 2 * width;
  // The means of short windows fade slowly, so their sums are cut lower.
  const float largest_sum = 1e15F * share;
  // Rows lie end to end, and have left the cache since the last window. The processor's own
  // prefetching does not follow their three short runs.
  constexpr size_t kRun = 64;
  const size_t ahead = 3 * std::max<size_t>(width, 512);
  for (size_t first = 0; first < width; first += kRun) {
    const size_t end = std::min(first + kRun, width);
    Prefetch(state + 3 * first, ahead, 3 * (end - first));
    for (size_t i = first; i < end; ++i) {
      const float sum = Saturate(sums[i], largest_sum);
      const float square = WithoutDust(squares_kept * squares[i] + (1 - kSquaresDecay) * sum * sum);
      const float momentum = WithoutDust(momentum_kept * momenta[i] + (1 - kMomentumDecay) * sum);
      values[i] = Saturate(values[i] - rate * momentum / (std::sqrt(square) + epsilon));
      squares[i] = square;
      momenta[i] = momentum;
    }
  }
}

}  // namespace nightjar
