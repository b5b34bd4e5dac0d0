#include "learn/models/mf/weak_directions.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "core/table/arithmetic.h"

namespace nightjar {
namespace {

// The last is the median one of the default rank. At a rank far above the number of tastes all are
// spare, and none lags.
constexpr size_t kFollowedDirections = 5;

float DotOfFactors(std::span<const float> a, std::span<const float> b) {
  return std::transform_reduce(a.begin(), a.end(), b.begin(), 0.0F);
}

void SubtractShare(float share, std::span<const float> of, std::span<float> from) {
  for (size_t i = 0; i < of.size(); ++i) from[i] -= share * of[i];
}

}  // namespace

WeakDirections::WeakDirections(size_t rank)
    : directions_(std::min(rank, kFollowedDirections), {std::vector<float>(rank)}) {
  for (size_t number = 0; number < directions_.size(); ++number) {
    DrawNoise(1, number, 1, directions_[number].unit);
    Straighten(number);
  }
}

void WeakDirections::Straighten(size_t number) {
  std::vector<float>& unit = directions_[number].unit;
  for (const Direction& before : directions().first(number)) {
    SubtractShare(DotOfFactors(unit, before.unit), before.unit, unit);
  }
  const float length = std::sqrt(DotOfFactors(unit, unit));
  for (float& part : unit) part /= length;
}

// A subspace iteration with 1 - kStride * G / trace(G), where G sums each row's outer product.
void WeakDirections::Refine(std::span<const float> factors) {
  constexpr int kRounds = 4;
  constexpr float kStride = 0.99F;  // At 1, a direction that holds all the factors would vanish.
  const float all = DotOfFactors(factors, factors);
  for (Direction& direction : directions_) direction.lag = 1;
  if (!std::isnormal(all)) return;
  std::array<float, kFollowedDirections> squares{};
  for (int round = 0; round < kRounds; ++round) {
    for (size_t number = 0; number < directions_.size(); ++number) {
      const std::vector<float> before = directions_[number].unit;
      squares[number] = 0;
      for (size_t first = 0; first < factors.size(); first += before.size()) {
        const std::span row = factors.subspan(first, before.size());
        const float along = DotOfFactors(row, before);
        squares[number] += along * along;
        SubtractShare(kStride * along / all, row, directions_[number].unit);
      }
      Straighten(number);
    }
  }
  const float strongest = std::ranges::max(squares);
  for (size_t number = 0; number < directions_.size(); ++number) {
    if (squares[number] < strongest) {
      directions_[number].lag = squares[number] > 0 ? strongest / squares[number] : INFINITY;
    }
  }
}

}  // namespace nightjar
