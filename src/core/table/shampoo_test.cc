#include "core/table/shampoo.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <numeric>
#include <random>

namespace nightjar {
namespace {

TEST(InverseRoot, SquaresToTheInverseAtAnyRankOnEachInstructionSet) {
  constexpr float kTestRidge = 1e-5F;
  std::mt19937_64 random(1);
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const size_t rank : {0, 1, 20, 200}) {
      constexpr size_t kSide = 80;
      SmallMatrix samples(rank, kSide), turned, matrix, half, whole;
      for (float& value : samples.values().first(rank * kSide)) {
        value = std::normal_distribution<float>(1)(random);
      }
      Transpose(samples, turned);
      SetToProduct(turned, samples, matrix);
      const SmallMatrix root = InverseRoot(matrix, kTestRidge);
      if (rank > 0) matrix.Scale(1 / std::sqrt(matrix.SquaredNorm()));
      for (size_t i = 0; i < kSide; ++i) matrix[i][i] += kTestRidge;
      SetToProduct(root, matrix, half);
      SetToProduct(half, root, whole);
      for (size_t i = 0; i < kSide * kSide; ++i) {
        ASSERT_NEAR(whole.values()[i], i / kSide == i % kSide ? 1 : 0, 0.06) << rank;
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

// Noise, plus a far stronger part that all rows share. Adam's scaling of single values cannot
// remove such a part.
class SharedGradients {
 public:
  static constexpr size_t kRows = 40;    // Two bands, of which one is short,
  static constexpr size_t kWidth = 150;  // and likewise two blocks in each.

  std::vector<float> Draw() {
    std::vector<float> sums(kRows * kWidth);
    for (size_t column = 0; column < kWidth; ++column) {
      const float shared = 10 * normal_(random_);
      for (size_t row = 0; row < kRows; ++row)
        sums[row * kWidth + column] = shared + normal_(random_);
    }
    return sums;
  }

  // The mean product of the values of these two rows.
  static float Covariance(const std::vector<float>& sums, size_t a, size_t b) {
    const auto row = [&](size_t i) { return sums.data() + i * kWidth; };
    return std::inner_product(row(a), row(a + 1), row(b), 0.0F) / kWidth;
  }

 private:
  std::mt19937_64 random_{1};
  std::normal_distribution<float> normal_;
};

TEST(Shampoo, WeakensCorrelationAndKeepsTheSize) {
  SharedGradients source;
  Shampoo shampoo(SharedGradients::kRows, SharedGradients::kWidth, 32, RunWhenAwaited);
  std::vector<float> sums;
  for (int window = 0; window < 70; ++window) shampoo.Whiten({true, true}, 1, sums = source.Draw());
  for (const size_t row : {0, 38}) {
    EXPECT_NEAR(SharedGradients::Covariance(sums, row, row), 101, 40);
    EXPECT_LT(SharedGradients::Covariance(sums, row, row + 1), 60);  // It was 100.
  }
}

// So do those of rare clicks: one window in ten pulls up, nine times as hard as the others pull
// down.
TEST(Shampoo, GradientsThatCancelStillCancel) {
  const std::vector<float> direction = SharedGradients().Draw();
  Shampoo shampoo(SharedGradients::kRows, SharedGradients::kWidth, 32, RunWhenAwaited);
  double up = 0;
  double down = 0;
  for (int window = 0; window < 400; ++window) {
    const float size = window % 10 == 0 ? -9 : 1;
    std::vector<float> sums = direction;
    for (float& sum : sums) sum *= size;
    shampoo.Whiten({true, true}, 1, sums);
    if (window < 10) continue;  // The first have no roots yet.
    (size < 0 ? up : down) += std::inner_product(sums.begin(), sums.end(), direction.begin(), 0.0);
  }
  EXPECT_NEAR(-up / down, 1, 0.01);
}

TEST(Shampoo, TakesRootsFromAThreadAndLeavesOtherBandsAlone) {
  SharedGradients source;
  Shampoo shampoo(SharedGradients::kRows, SharedGradients::kWidth, 32, RunOnNewThread);
  for (int whitened = 0; whitened < 20;) {
    const std::vector<float> pushed = source.Draw();
    std::vector<float> sums = pushed;
    shampoo.Whiten({true, false}, 1, sums);
    whitened += sums != pushed ? 1 : 0;
    ASSERT_EQ(sums.back(), pushed.back());
  }
}

}  // namespace
}  // namespace nightjar
