// A network with several outputs, as it learns and as it scores.
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "job/label_totals.h"
#include "learn/models/deep/deep_batch.h"
#include "learn/models/deep/testing.h"
#include "registry/model_io/metrics.h"

namespace nightjar {
namespace {

// A click, a conversion that some rows teach, and an amount that varies little. The rows fill more
// than two passes.
class DeepOutputsTest : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr size_t kRows = 200;

  static pb::JobSpec MakeJob() {
    pb::JobSpec job;
    pb::InputSpec& input = *job.mutable_input();
    for (const char* name : {"site", "ad"}) {
      input.add_encodings();
      input.add_columns(name);
    }
    for (const char* label : {"click", "conversion", "profit"})
      input.add_outputs()->set_label(label);
    input.mutable_outputs(2)->set_loss(pb::Output::SQUARED);
    pb::AmountScale& scale = *input.mutable_outputs(2)->mutable_scale();
    scale.set_lowest(-10);
    scale.set_highest(10);
    scale.set_deviation(1);
    AddTestNetwork(3, {7, 3}, GetParam(), 2, job);
    return job;
  }

  DeepOutputsTest() {
    std::mt19937_64 random(1);
    rows_.columns.resize(2);
    rows_.further_labels.resize(2);
    for (size_t row = 0; row < kRows; ++row) {
      for (std::vector<Feature>& column : rows_.columns) column.push_back(Mix64(1 + random() % 6));
      rows_.labels.push_back(static_cast<float>(random() % 2));
      rows_.weights.push_back(static_cast<float>(1 + random() % 3));
      rows_.further_labels[0].push_back(row % 3 == 0 ? static_cast<float>(random() % 2) : NAN);
      rows_.further_labels[1].push_back(
          row % 5 == 0 ? NAN : 0.45F + static_cast<float>(random() % 10) / 100);
    }
    std::normal_distribution<float> normal(0, 0.5);
    for (const KeyedValues& part : batch_.Hold(rows_)) {
      for (float& value : std::get<std::span<float>>(part.values)) {
        value = normal(random);
        values_.push_back(&value);
      }
    }
  }

  double Loss() {
    const std::span<const float> margins = batch_.Score();
    double loss = 0;
    for (int output = 0; output < 3; ++output) {
      for (size_t row = 0; row < kRows; ++row) {
        const float rate = RatesOf(rows_, output)[row];
        if (std::isnan(rate)) continue;
        loss += rows_.weights[row] * TrialsOfRow(job_.input().outputs(output)) *
                LossOf(ScoreType::kLogOdds, margins[output * kRows + row], rate);
      }
    }
    return loss;
  }

  const pb::JobSpec job_ = MakeJob();
  DeepBatch batch_{job_, kFloatMultiplier};
  Rows rows_;
  std::vector<float*> values_;
};

TEST_P(DeepOutputsTest, GradientsAreThoseOfTheLossesOfTheRowsThatTeachEachOutput) {
  ASSERT_TRUE(IsDeepModel(job_));
  std::vector<double> differences;
  for (float* value : values_) {
    constexpr float kNudge = 1.0F / 4096;
    const float usual = std::exchange(*value, *value + kNudge);
    const double above = Loss();
    *value = usual - kNudge;
    differences.push_back((above - Loss()) / (2 * kNudge));
    *value = usual;
  }
  batch_.Learn({});
  for (size_t i = 0; i < values_.size(); ++i) {
    EXPECT_NEAR(*values_[i], differences[i], 0.2 + std::abs(differences[i]) / 100) << i;
  }
  const std::vector<double> sums = batch_.OutputSums();
  EXPECT_EQ(sums.at(kTaughtRows), 200);
  EXPECT_EQ(sums.at(kOutputSums + kTaughtRows), 67);
  EXPECT_EQ(sums.at(2 * kOutputSums + kTaughtRows), 160);
}

INSTANTIATE_TEST_SUITE_P(CrossLayers, DeepOutputsTest, testing::Values(0, 1));

}  // namespace
}  // namespace nightjar
