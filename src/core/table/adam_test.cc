#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/table/testing.h"

namespace nightjar {
namespace {

constexpr float kAdamRate = 0.01F;

auto AdamJob(uint64_t rows, uint32_t width) {
  pb::MatrixSpec matrix = TestMatrix(pb::MatrixSpec::WINDOW_ADAM, rows, width);
  matrix.set_learning_rate(kAdamRate);
  matrix.set_beta(1e-3F);
  auto job = TestJob(1, {matrix});
  job.set_window_rows(10);
  return job;
}

// One value under Adam as Kingma and Ba state it.
struct TextbookAdam {
  void Update(double gradient) {
    ++updates;
    momentum = 0.8 * momentum + 0.2 * gradient;
    square = 0.97 * square + 0.03 * gradient * gradient;
    value -= kAdamRate * momentum / (1 - std::pow(0.8, updates)) /
             (std::sqrt(square / (1 - std::pow(0.97, updates))) + 1e-3);
  }

  double value = 0;
  double momentum = 0;
  double square = 0;
  int updates = 0;
};

TEST(Adam, MakesOneTextbookUpdateOfEachRowThatAWindowTouches) {
  for (const uint64_t rows : {0, 2}) {
    constexpr uint32_t kWidth = 37;
    const auto job = AdamJob(rows, kWidth);
    const auto weights = Weights::Create(job, 0).value();
    std::vector<TextbookAdam> expected(2 * kWidth);
    std::mt19937_64 random(rows);
    for (int window = 0; window < 60; ++window) {
      const std::vector<Key> keys = window % 3 == 2 ? std::vector<Key>{0, 1} : std::vector<Key>{0};
      std::vector<double> sums(keys.size() * kWidth);
      for (int step = 0; step < 2; ++step) {
        std::vector<float> gradients;
        for (double& sum : sums) sum += gradients.emplace_back(static_cast<int>(random() % 9) - 3);
        TestStep(job).Add(0, keys, gradients).ApplyTo(*weights, 5);
      }
      for (size_t i = 0; i < sums.size(); ++i) expected[i].Update(sums[i]);
      const std::vector<float> values = ReadRows<float>(job, *weights, 0, {0, 1});
      for (size_t i = 0; i < values.size(); ++i) ASSERT_NEAR(values[i], expected[i].value, 1e-5);
    }
  }
}

TEST(Adam, AReadReflectsTheOpenWindowAsItsCloseWill) {
  const auto job = AdamJob(0, 2);
  const auto weights = Weights::Create(job, 0).value();
  TestStep(job).Add<float>(0, {7}, {3, -1}).ApplyTo(*weights, 10);
  const std::vector<float> before = ReadRows<float>(job, *weights, 0, {7});
  TestStep(job).Add<float>(0, {7}, {1, 2}).ApplyTo(*weights, 1);
  const std::vector<float> open = ReadRows<float>(job, *weights, 0, {7});
  EXPECT_NE(open, before);
  TestStep(job).ApplyTo(*weights, 9);
  EXPECT_EQ(ReadRows<float>(job, *weights, 0, {7}), open);
}

// Under a constant gradient, each update is as long as the rate.
TEST(Adam, FollowsItsScheduleThroughASnapshot) {
  auto job = AdamJob(0, 1);
  pb::RateSchedule& schedule = *job.mutable_matrices(0)->mutable_schedule();
  schedule.set_job_rows(80);
  schedule.set_rising_rows(20);
  schedule.set_falling_rows(40);
  auto weights = Weights::Create(job, 0).value();
  float value = 0;
  for (const float share : {0.5F, 1.F, 1.F, 1.F, 0.75F, 0.5F, 0.25F, 0.02F, 0.02F}) {
    TestStep(job).Add<float>(0, {7}, {-500}).ApplyTo(*weights, 4);
    auto copy = Weights::Create(job, 0).value();
    weights->BeginSnapshot();
    TestStep(job).Add<float>(0, {7}, {9}).ApplyTo(*weights, 30);  // After the snapshot's moment.
    while (const auto chunk = weights->NextSnapshotChunk()) {
      ASSERT_TRUE(copy->Restore(chunk->view()).ok());
    }
    weights = std::move(copy);
    TestStep(job).Add<float>(0, {7}, {-500}).ApplyTo(*weights, 6);
    const float before = std::exchange(value, ReadRows<float>(job, *weights, 0, {7})[0]);
    EXPECT_NEAR(value - before, share * kAdamRate, 1e-6);
  }
}

TEST(Adam, StaysFiniteAndRestorableUnderTheLargestPushes) {
  const auto job = AdamJob(0, 2);
  const auto weights = Weights::Create(job, 0).value();
  for (int step = 0; step < 999; ++step) {
    TestStep(job).Add<float>(0, {7}, {3e38F, step % 7 < 3 ? -3e38F : 0}).ApplyTo(*weights, 4);
  }
  const auto copy = Weights::Create(job, 0).value();
  weights->BeginSnapshot();
  while (const auto chunk = weights->NextSnapshotChunk()) {
    ASSERT_TRUE(copy->Restore(chunk->view()).ok());
  }
  const std::vector<float> values = ReadRows<float>(job, *weights, 0, {7});
  EXPECT_THAT(values, testing::Each(testing::FloatNear(0, 10)));
  EXPECT_EQ(ReadRows<float>(job, *copy, 0, {7}), values);
}

}  // namespace
}  // namespace nightjar
