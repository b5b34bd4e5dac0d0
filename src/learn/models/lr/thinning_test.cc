#include "learn/models/lr/thinning.h"

#include <gmock/gmock.h>

#include <numeric>

#include "core/table/idleness.h"

namespace nightjar {
namespace {

using ::testing::AnyOf;
using ::testing::Each;

class ThinningTest : public testing::Test {
 protected:
  ThinningTest() {
    job_.add_matrices();
    job_.set_least_push(0.25F);
  }

  std::vector<float> Thinned(float gradient, StepNumber step = 0) {
    std::vector<float> gradients(100'000, gradient);
    float bias = 0.01F;
    const KeyedValues parts[] = {{.values = std::span(gradients)}, {.values = std::span(&bias, 1)}};
    ThinPushes(job_, {.number = step}, parts);
    EXPECT_EQ(bias, 0.01F);
    return gradients;
  }

  pb::JobSpec job_;
};

TEST_F(ThinningTest, SmallGradientsKeepTheirMeanAndOthersTheirValue) {
  for (const float small : {0.03F, -0.2F}) {
    const std::vector<float> thinned = Thinned(small);
    EXPECT_THAT(thinned, Each(AnyOf(0, std::copysign(0.25F, small))));
    EXPECT_NEAR(std::reduce(thinned.begin(), thinned.end(), 0.0) / 100'000, small, 0.0015);
  }
  for (const float kept : {0.0F, 0.25F, -0.97F}) EXPECT_THAT(Thinned(kept), Each(kept));
}

TEST_F(ThinningTest, StepsDrawIndependently) {
  const std::vector<float> first = Thinned(0.125F, 0);
  const std::vector<float> second = Thinned(0.125F, 1);
  const double both = std::inner_product(first.begin(), first.end(), second.begin(), 0.0);
  EXPECT_NEAR(both / 100'000, 0.125 * 0.125, 0.0005);
}

TEST_F(ThinningTest, AWeightThatARowHasUsedIsNotLeftIdle) {
  job_.set_init("model");
  job_.mutable_matrices(0)->set_expire_after(30);
  ASSERT_TRUE(ThinningLeavesTraces(job_));
  std::vector<float> gradients{1e-9F, 1e-9F, 0};
  const float weights[] = {0.5F, 0, 0.5F};
  float bias = 0;
  const KeyedValues parts[] = {{.values = std::span(gradients)}, {.values = std::span(&bias, 1)}};
  ThinPushes(job_, {}, parts, weights);
  EXPECT_THAT(gradients, testing::ElementsAre(kTrace, 0, 0));
}

TEST(Trace, ClearsTheIdleMarkButBringsNoPenalty) {
  pb::MatrixSpec matrix;
  matrix.set_width(1);
  matrix.set_learning_rate(0.1F);
  matrix.set_l2(5);
  matrix.set_expire_after(30);
  float weight = 0.25F;
  float squares = MarkIdle(4, {.days = 29});
  Adagrad(matrix).Fold(1, &kTrace, &weight, &squares);
  EXPECT_EQ(weight, 0.25F);
  EXPECT_EQ(IdlenessOf(squares).days, 0);
}

TEST_F(ThinningTest, APenaltyGetsTheTrueGradients) {
  job_.mutable_matrices(0)->set_l1(1);
  EXPECT_THAT(Thinned(0.03F), Each(0.03F));
}

TEST(LeastPush, FollowsTheUnitsOfWeightsAndValuesInALargeJob) {
  const ModelChoices options;
  InputSurvey input{.estimated_rows = 1'000'000'000};
  input.sample.labels = {0};
  input.sample.row_ends = {1};
  input.sample.features = {7};
  input.sample.values = {1};
  const auto least = [&] { return LeastPush({options, input}, {}); };
  const float usual = least();
  EXPECT_GT(usual, 0);
  input.sample.weights = {0.001F};
  input.sample.values = {-0.1F};
  EXPECT_FLOAT_EQ(least(), usual / 10'000);
  input.estimated_rows = 1'000'000;
  EXPECT_EQ(least(), 0);
}

TEST(LeastPush, FallsWithTheRootOfARareClickRate) {
  const ModelChoices options;
  const auto least = [&](size_t rows_for_a_click) {
    InputSurvey input{.estimated_rows = 1'000'000'000};
    for (size_t row = 1; row < 100 * rows_for_a_click; ++row) {
      input.sample.labels.push_back(row % rows_for_a_click == 0 ? 1 : 0);
    }
    return LeastPush({options, input}, {});
  };
  EXPECT_FLOAT_EQ(least(4), least(30));
  EXPECT_FLOAT_EQ(least(400), least(100) / 2);
}

}  // namespace
}  // namespace nightjar
