#include "core/table/adam.h"

#include <algorithm>

#include "base/vectorize.h"
#include "core/table/arithmetic.h"

namespace nightjar {
namespace {

// Short memories suit gradients that come late: see journal/deep-model.md.
constexpr float kMomentumDecay = 0.8F;
constexpr float kSquaresDecay = 0.97F;
// The job's size is an estimate, so rows beyond it must still teach something.
constexpr float kLeastShareOfRate = 0.02F;

// The means of a unit that gets no gradient decay for ever, and subnormal numbers are slow.
constexpr float WithoutDust(float x) { return x < 1e-30F && x > -1e-30F ? 0 : x; }

// One row's update, up to the point where its results are stored.
class AdamUpdate {
 public:
  struct Result {
    float value;
    float square;
    float momentum;
  };

  AdamUpdate(const float* state, size_t width, float rate, float epsilon)
      : squares_weight(kSquaresDecay * state[3 * width] + (1 - kSquaresDecay)),
        momentum_weight(kMomentumDecay * state[3 * width + 1] + (1 - kMomentumDecay)),
        rate_(rate * std::sqrt(squares_weight) / momentum_weight),
        epsilon_(epsilon * std::sqrt(squares_weight)) {}

  [[gnu::always_inline]] Result Of(float sum, float value, float square, float momentum) const {
    sum = Saturate(sum, 1e15F);  // A window's sum may have overflowed to infinity.
    square = WithoutDust(kSquaresDecay * square + (1 - kSquaresDecay) * sum * sum);
    momentum = WithoutDust(kMomentumDecay * momentum + (1 - kMomentumDecay) * sum);
    return {Saturate(value - rate_ * momentum / (std::sqrt(square) + epsilon_)), square, momentum};
  }

  const float squares_weight;
  const float momentum_weight;

 private:
  const float rate_;
  const float epsilon_;
};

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

void Adam::SetJobRows(uint64_t rows) {
  const auto ratio = [](uint64_t part, uint64_t whole) {
    return part >= whole ? 1 : static_cast<float>(part) / static_cast<float>(whole);
  };
  const uint64_t end = schedule_.job_rows();
  const float share = std::min(ratio(rows, schedule_.rising_rows()),
                               ratio(end - std::min(rows, end), schedule_.falling_rows()));
  rate_ = full_rate_ * std::max(share, kLeastShareOfRate);
}

NJ_VECTORIZED void Adam::Fold(const float* __restrict sums, float* state) const {
  const AdamUpdate update(state, width_, rate_, epsilon_);
  float* __restrict values = state;
  float* __restrict squares = state + width_;
  float* __restrict momenta = state + 2 * width_;
  for (size_t i = 0, width = width_; i < width; ++i) {
    const AdamUpdate::Result result = update.Of(sums[i], values[i], squares[i], momenta[i]);
    values[i] = result.value;
    squares[i] = result.square;
    momenta[i] = result.momentum;
  }
  state[3 * width_] = update.squares_weight;
  state[3 * width_ + 1] = update.momentum_weight;
}

NJ_VECTORIZED void Adam::Preview(const float* sums, const float* state,
                                 float* __restrict values) const {
  const AdamUpdate update(state, width_, rate_, epsilon_);
  for (size_t i = 0, width = width_; i < width; ++i) {
    values[i] = update.Of(sums[i], state[i], state[width + i], state[2 * width + i]).value;
  }
}

}  // namespace nightjar
