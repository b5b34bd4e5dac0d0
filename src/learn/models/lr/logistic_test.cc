#include "learn/models/lr/logistic.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/numbers.h"

namespace nightjar {
namespace {

struct Pushed {
  float bias = 0;
  std::vector<float> gradients;  // The first is that of the first row's feature.
};

// One of 800 workers, at the start of a job.
class LogisticBatchTest : public testing::Test {
 protected:
  static pb::JobSpec MakeJob() {
    pb::JobSpec job;
    job.mutable_input()->set_format(pb::InputSpec::LIBSVM);
    job.add_matrices()->set_rows(1 << 20);
    job.set_window_rows(uint64_t{800} * 400);
    job.mutable_series()->set_weight_unit(1);
    return job;
  }

  // Each row has one of two features, and the first `clicks` rows are clicked.
  Pushed Learn(size_t size, size_t clicks, float weight = 1) {
    Rows rows;
    for (size_t row = 0; row < size; ++row) {
      rows.labels.push_back(row < clicks ? 1 : 0);
      rows.weights.push_back(weight);
      rows.features.push_back(Mix64(row % 2 + 1));
      rows.values.push_back(1);
      rows.row_ends.push_back(row + 1);
    }
    batch_.Clear();
    batch_.Add(rows);
    const std::vector<KeyedValues> parts = batch_.Seal();
    const auto values = std::get<std::span<float>>(parts.front().values);
    float& bias = std::get<std::span<float>>(parts.back().values)[0];
    std::ranges::fill(values, 0);
    bias = std::log(predicted_ / (1 - predicted_));
    batch_.Learn({});
    return {bias, {values.begin(), values.end()}};
  }

  float predicted_ = 0.005F;  // For every row.
  const pb::JobSpec job_ = MakeJob();
  LogisticBatch batch_{job_};
};

TEST_F(LogisticBatchTest, TheErrorInTheClickRateIsKeptFromTheWeights) {
  for (const size_t size : {16, 400}) {
    const Pushed pushed = Learn(size, 1);
    EXPECT_NEAR(pushed.gradients[0], -0.5, 1e-3) << size;
    EXPECT_NEAR(pushed.gradients[1], 0.5, 1e-3) << size;
  }
}

TEST_F(LogisticBatchTest, RowsMoveTheBiasAlikeInSmallStepsAndLargeOnes) {
  const float whole = Learn(400, 1).bias;
  EXPECT_LT(whole, 0);
  EXPECT_NEAR((Learn(16, 1).bias + 24 * Learn(16, 0).bias) / whole, 1, 0.01);
}

TEST_F(LogisticBatchTest, AClickAfterALongSilenceDoesNotThrowTheBias) {
  const float usual = Learn(16, 1).bias;
  predicted_ = 1e-6F;
  EXPECT_LT(Learn(16, 1).bias, 5 * usual);
}

TEST_F(LogisticBatchTest, ALoneRowIsLearnt) { EXPECT_LT(Learn(1, 1).gradients[0], -0.9); }

TEST_F(LogisticBatchTest, RowsThatWeighNothingChangeNothing) {
  const Pushed pushed = Learn(16, 1, 0);
  EXPECT_EQ(pushed.bias, 0);
  EXPECT_EQ(pushed.gradients, std::vector<float>(2));
  EXPECT_EQ(Learn(0, 0).bias, 0);
}

}  // namespace
}  // namespace nightjar
