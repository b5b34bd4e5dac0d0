#include "learn/models/lr/leave_one_out.h"

#include <gtest/gtest.h>

#include "base/numbers.h"
#include "core/table/arithmetic.h"

namespace nightjar {
namespace {

TEST(LeaveOneOut, ARowWhoseFeaturesNeverRecurScoresAsBeforeItWasTrained) {
  pb::JobSpec job;
  job.mutable_input()->set_format(pb::InputSpec::LIBSVM);
  job.set_epochs(3);
  pb::MatrixSpec& matrix = *job.add_matrices();
  matrix.set_width(1);
  matrix.set_learning_rate(0.2F);
  matrix.set_beta(10);
  matrix.set_l2(3);
  const auto design = DesignMatrix::Create(job);
  const Rows sample{.labels = {1, 0},
                    .weights = {1, 50},
                    .row_ends = {2, 3},
                    .features = {Mix64(1), Mix64(2), Mix64(3)},
                    .values = {0.5, -1, 1},
                    .chances = {1, 1},
                    .residuals = {-0.875F, -0.75F, -0.5F, 40, 3, 0.25F}};
  design->Add(sample);
  std::vector<float> gradients;
  float bias = 0;
  design->Seal(Precision::kFloat32, gradients, bias);
  std::vector<float> values(3);
  std::vector<float> squares(3);
  for (size_t epoch = 0; epoch < 3; ++epoch) {
    std::ranges::fill(gradients, 0);
    design->MultiplyTransposed(std::array{sample.residuals[epoch], sample.residuals[3 + epoch]},
                               gradients);
    Adagrad(matrix).Fold(3, gradients.data(), values.data(), squares.data());
  }
  std::vector<LearntWeight> weights(3);
  for (size_t place = 0; place < 3; ++place) weights[place] = {values[place], squares[place], 0};

  std::vector<float> margins(2);
  design->Multiply(values, margins);
  EXPECT_GT(margins[0], 0.05);
  EXPECT_LT(margins[1], -0.05);
  LeaveOneOut(job, *design, weights, sample, margins);
  EXPECT_NEAR(margins[0], 0, 1e-6);
  EXPECT_NEAR(margins[1], 0, 1e-6);
}

TEST(LeaveOneOut, OverSeveralEpochsARowOfVeryManyTrialsDoesNotMoveTheLevel) {
  pb::JobSpec job;
  job.mutable_input()->set_format(pb::InputSpec::LIBSVM);
  job.set_epochs(2);
  job.add_matrices()->set_width(1);
  job.mutable_matrices(0)->set_learning_rate(0.2F);
  Rows sample;
  sample.labels.assign(100, 0.5F);
  sample.weights.assign(100, 2);
  sample.chances.assign(100, 1);
  sample.residuals.assign(200, 0);
  sample.row_ends.assign(100, 1);
  sample.features = {Mix64(1)};
  sample.values = {1};
  sample.labels[0] = 0.2F;
  sample.weights[0] = 50;
  const auto design = DesignMatrix::Create(job);
  design->Add(sample);
  std::vector<float> values;
  float bias = 0;
  design->Seal(Precision::kFloat32, values, bias);
  std::vector<float> margins(100, 0.3F);
  margins[0] = 2;
  LeaveOneOut(job, *design, std::vector<LearntWeight>(1), sample, margins);
  EXPECT_NEAR(margins[0], std::log(0.25) + 0.3, 1e-5);
  EXPECT_EQ(margins[1], 0.3F);
}

}  // namespace
}  // namespace nightjar
