#include "learn/train/paired_losses.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace nightjar {
namespace {

// The previous model knows each row's true log odds. The new one adds `shift` and `noise`.
pb::Comparison CompareWithTruth(float shift, float noise, unsigned seed) {
  std::mt19937 random(seed);
  std::normal_distribution<float> normal;
  std::vector<PairedRow> rows(5000);
  for (PairedRow& row : rows) {
    const float truth = normal(random) - 1;
    const bool clicked = std::bernoulli_distribution(1 / (1 + std::exp(-truth)))(random);
    row = {1, clicked ? 1.0F : 0.0F, truth + shift + noise * normal(random), truth};
  }
  return CompareLosses(ScoreType::kLogOdds, rows);
}

double Excess(const pb::PairedLosses& losses) { return losses.loss() - losses.previous_loss(); }

TEST(PairedLossesTest, OnlyAnOrdinaryShiftIsForgiven) {
  const pb::Comparison ordinary = CompareWithTruth(0.3F, 0, 1);
  EXPECT_GT(Excess(ordinary.plain()), 0.004);
  EXPECT_NEAR(Excess(ordinary.shifted()), 0, 2e-4);
  EXPECT_GT(Excess(CompareWithTruth(1, 0, 1).shifted()), 0.02);
  EXPECT_GT(Excess(CompareWithTruth(0, 0.5F, 1).shifted()), 0.01);
}

TEST(PairedLossesTest, TheStandardErrorIsTheSpreadOverSamples) {
  constexpr int kSamples = 60;
  double sum = 0;
  double squares = 0;
  double errors = 0;
  for (unsigned seed = 0; seed < kSamples; ++seed) {
    const pb::PairedLosses losses = CompareWithTruth(0, 0.1F, seed).plain();
    sum += Excess(losses);
    squares += Excess(losses) * Excess(losses);
    errors += losses.standard_error();
  }
  const double spread = std::sqrt(squares / kSamples - std::pow(sum / kSamples, 2));
  EXPECT_NEAR(errors / kSamples / spread, 1, 0.35);
}

TEST(PairedLossesTest, NoRowsGiveNoLoss) {
  EXPECT_EQ(CompareLosses(ScoreType::kLogOdds, {}).plain().loss(), 0);
}

}  // namespace
}  // namespace nightjar
