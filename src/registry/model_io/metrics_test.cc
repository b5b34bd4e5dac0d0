#include "registry/model_io/metrics.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

namespace nightjar {
namespace {

Metrics Score(ScoreType type, const Rows& rows, const std::vector<float>& scores) {
  pb::EvalSums part;
  AddScores(type, rows, scores, part);
  pb::EvalSums total;
  MergeSums(part, total);
  MergeSums(part, total);
  return Summarize(total);
}

TEST(Metrics, AucMatchesSortingWhenClicksAreRare) {
  std::mt19937_64 random(1);
  std::vector<float> margins(200'000);
  for (float& margin : margins) margin = std::normal_distribution<float>(-6, 0.5)(random);
  std::ranges::sort(margins);
  Rows rows;
  double negatives = 0;
  double ordered_pairs = 0;
  for (const float margin : margins) {
    const bool clicked = std::bernoulli_distribution(1 / (1 + std::exp(-margin)))(random);
    rows.labels.push_back(clicked ? 1 : 0);
    clicked ? ordered_pairs += negatives : ++negatives;
  }
  const double exact = ordered_pairs / negatives / (200'000 - negatives);
  EXPECT_NEAR(Score(ScoreType::kLogOdds, rows, margins).auc.value_or(0), exact, 1e-4);
}

TEST(Metrics, ClickScoresAreWeightedAndSurviveExtremeMargins) {
  const Metrics metrics =
      Score(ScoreType::kLogOdds, {.labels = {1, 0}, .weights = {3, 1}}, {0, 1000});
  EXPECT_EQ(metrics.rows, 4);
  EXPECT_NEAR(metrics.logloss.value_or(0), (3 * std::log(2) + 1000) / 4, 1e-9);
  EXPECT_NEAR(metrics.calibration.value_or(0), 2.5 / 3, 1e-9);
  EXPECT_EQ(metrics.auc, 0);
}

TEST(Metrics, LeavesOutWhatTheDataCannotShow) {
  EXPECT_FALSE(Score(ScoreType::kLogOdds, {.labels = {0, 0}}, {0, 1}).auc);
  EXPECT_FALSE(Summarize({}).loss());
  EXPECT_EQ(ToJson(Score(ScoreType::kRating, {.labels = {4, 1}}, {2, 3})),
            R"({"rmse":2.0,"rows":4,"rows_skipped":0})");
}

}  // namespace
}  // namespace nightjar
