#include "learn/models/mf/weakest_direction.h"

#include <cmath>
#include <numeric>

namespace nightjar {
namespace {

float DotOfFactors(std::span<const float> a, std::span<const float> b) {
  return std::transform_reduce(a.begin(), a.end(), b.begin(), 0.0F);
}

}  // namespace

WeakestDirection::WeakestDirection(size_t rank) : direction_(rank) {
  for (float& value : direction_) value = 1 / std::sqrt(static_cast<float>(rank));
}

// A power iteration with 1 - G / trace(G), where G sums each row's outer product.
void WeakestDirection::Refine(std::span<const float> factors) {
  constexpr int kRounds = 4;
  const size_t rank = direction_.size();
  const float squares = DotOfFactors(factors, factors);
  lag_ = 1;
  if (rank < 2 || !std::isnormal(squares)) return;
  for (int round = 0; round < kRounds; ++round) {
    std::vector<float> next = direction_;
    float own_squares = 0;
    for (size_t first = 0; first < factors.size(); first += rank) {
      const std::span row = factors.subspan(first, rank);
      const float along = DotOfFactors(row, direction_);
      own_squares += along * along;
      const float share = along / squares;
      for (size_t i = 0; i < rank; ++i) next[i] -= share * row[i];
    }
    const float length = std::sqrt(DotOfFactors(next, next));
    if (!std::isnormal(length)) return;
    lag_ = own_squares > 0 ? squares / static_cast<float>(rank) / own_squares : INFINITY;
    for (size_t i = 0; i < rank; ++i) direction_[i] = next[i] / length;
  }
}

}  // namespace nightjar
