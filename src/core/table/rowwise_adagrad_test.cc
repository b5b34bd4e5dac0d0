#include "core/table/rowwise_adagrad.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

// What is left of a step once the schedule has fallen to a tenth. `squares` are the row's in all.
float FadedShareOfStep(float rare_squares, bool of_bias, float squares) {
  pb::MatrixSpec matrix;
  matrix.set_width(17);
  matrix.set_bias_values(1);
  matrix.set_bias_unit(0.02F);
  matrix.set_learning_rate(0.15F);
  matrix.set_beta(1);
  matrix.mutable_schedule()->set_rare_squares(rare_squares);
  RowwiseAdagrad rule(matrix);
  const float stored = of_bias ? squares : squares / 16;
  const float full = rule.StepSize(of_bias, stored);
  rule.SetShare(0.1F);
  return rule.StepSize(of_bias, stored) / full;
}

TEST(RowwiseAdagrad, AFadeSparesRareRows) {
  for (const bool of_bias : {false, true}) {
    EXPECT_FLOAT_EQ(FadedShareOfStep(64, of_bias, 0), 1);
    EXPECT_FLOAT_EQ(FadedShareOfStep(64, of_bias, 64), 0.55F);
    EXPECT_NEAR(FadedShareOfStep(64, of_bias, 1e6), 0.1, 1e-3);
  }
}

// The logs of earlier releases must replay as they were applied.
TEST(RowwiseAdagrad, AScheduleWithoutRareSquaresFadesAllRowsAlike) {
  for (const float squares : {0.0F, 1e-35F, 1.0F, 1e6F}) {
    EXPECT_FLOAT_EQ(FadedShareOfStep(0, false, squares), 0.1F);
  }
}

}  // namespace
}  // namespace nightjar
