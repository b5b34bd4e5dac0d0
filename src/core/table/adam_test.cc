#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "core/table/dense_window.h"
#include "core/table/noise.h"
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
  job.set_step_rows(5);
  return job;
}

// Takes steps as a primary does.
class DenseShard {
 public:
  explicit DenseShard(pb::JobShape job) : job_(std::move(job)) {}

  void Push(const std::vector<Key>& keys, const std::vector<float>& gradients) {
    TestStep step(job_);
    step.Add(0, keys, gradients);
    std::vector<Section> sections(step.sections().begin(), step.sections().end());
    window_.Take(sections);
    weights_->Apply(sections, job_.step_rows());
    if (window_.full()) CloseWindow();
  }
  void CloseWindow() {
    const std::vector<Section> sums = window_.Close();
    ASSERT_TRUE(weights_->Check(sums).ok());
    weights_->Apply(sums, 0);
  }
  std::vector<float> Read(const std::vector<Key>& keys) const {
    return ReadRows<float>(job_, *weights_, 0, keys);
  }
  // Goes back to the present state, by way of a snapshot that is written after `meanwhile`.
  void Rewind(const std::function<void()>& meanwhile) {
    auto copy = Weights::Create(job_, 0).value();
    weights_->BeginSnapshot();
    meanwhile();
    while (const auto chunk = weights_->NextSnapshotChunk()) {
      ASSERT_TRUE(copy->Restore(chunk->view()).ok());
    }
    weights_ = std::move(copy);
  }
  Weights& weights() { return *weights_; }

 private:
  const pb::JobShape job_;
  std::unique_ptr<Weights> weights_ = Weights::Create(job_, 0).value();
  DenseWindow window_{job_, 0, RunWhenAwaited};
};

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
  constexpr uint32_t kWidth = 37;
  DenseShard shard(AdamJob(2, kWidth));
  std::vector<TextbookAdam> expected(2 * kWidth);
  std::mt19937_64 random(2);
  for (int window = 0; window < 60; ++window) {
    const std::vector<Key> keys = window % 3 == 2 ? std::vector<Key>{0, 1} : std::vector<Key>{0};
    std::vector<double> sums(keys.size() * kWidth);
    for (int step = 0; step < 2; ++step) {
      std::vector<float> gradients;
      for (double& sum : sums) sum += gradients.emplace_back(static_cast<int>(random() % 9) - 3);
      shard.Push(keys, gradients);
    }
    for (size_t i = 0; i < sums.size(); ++i) expected[i].Update(sums[i]);
    const std::vector<float> values = shard.Read({0, 1});
    for (size_t i = 0; i < values.size(); ++i) ASSERT_NEAR(values[i], expected[i].value, 1e-5);
  }
}

// Without the smaller steps, windows of a sixteenth would wander four times as far.
TEST(Adam, ShortWindowsGoAsFarAsWholeOnes) {
  constexpr uint32_t kWidth = 2000;
  auto job = AdamJob(1, kWidth);
  job.set_window_rows(uint64_t{16} * job.step_rows());
  DenseShard whole(job);
  DenseShard cut(job);
  std::mt19937_64 random(1);
  std::vector<float> gradients(kWidth);
  for (int step = 0; step < 1600; ++step) {
    for (float& gradient : gradients) gradient = static_cast<float>(random() % 101) - 51;
    whole.Push({0}, gradients);
    cut.Push({0}, gradients);
    cut.CloseWindow();
  }
  const auto travel = [](const std::vector<float>& row) {
    return std::reduce(row.begin(), row.end());
  };
  EXPECT_NEAR(travel(cut.Read({0})) / travel(whole.Read({0})), 1, 0.05);
}

// Under a constant gradient, each update is as long as the rate.
TEST(Adam, FollowsItsScheduleThroughASnapshot) {
  auto job = AdamJob(9, 1);
  pb::RateSchedule& schedule = *job.mutable_matrices(0)->mutable_schedule();
  schedule.set_job_rows(80);
  schedule.set_rising_rows(20);
  schedule.set_falling_rows(40);
  DenseShard shard(job);
  float value = 0;
  for (const float share : {0.5F, 1.F, 1.F, 1.F, 0.75F, 0.5F, 0.25F, 0.02F, 0.02F}) {
    shard.Rewind([&] {
      for (int step = 0; step < 4; ++step) shard.Push({7}, {9});
    });
    for (int step = 0; step < 2; ++step) shard.Push({7}, {-500});
    const float before = std::exchange(value, shard.Read({7})[0]);
    EXPECT_NEAR(value - before, share * kAdamRate, 1e-6);
  }
}

TEST(Adam, StaysFiniteAndRestorableUnderTheLargestAndSmallestPushes) {
  for (const auto rule : {pb::MatrixSpec::WINDOW_ADAM, pb::MatrixSpec::SHAMPOO}) {
    auto job = AdamJob(9, 2);
    job.mutable_matrices(0)->set_rule(rule);
    DealBands(1, *job.mutable_matrices());
    job.set_window_rows(500);
    DenseShard shard(job);
    for (int step = 0; step < 999; ++step) {
      const float size = step / 100 % 3 == 1 ? 1e-44F : 3e38F;
      shard.Push({7, 7}, {size, step % 7 < 3 ? -size : 0, size, 0});
      if (step % 3 > 0) shard.CloseWindow();
    }
    const std::vector<float> values = shard.Read({6, 7});
    EXPECT_THAT(values, testing::Each(testing::FloatNear(0, 10)));
    EXPECT_LT(values[2], 0);
    shard.Rewind([] {});
    EXPECT_EQ(shard.Read({6, 7}), values);
  }
}

TEST(DenseTable, StartsAsTheNoiseOfItsKeysAndKeepsImportedZeros) {
  auto job = AdamJob(200, 2);
  job.set_servers(2);
  pb::MatrixSpec& matrix = *job.mutable_matrices(0);
  matrix.set_init_scale(1);
  DealBands(2, *job.mutable_matrices());
  DenseShard shard(job);
  std::vector<float> row(2);
  const Key zeroed = 3;
  ASSERT_TRUE(shard.weights().Import(Plane::kValues, {0, {&zeroed, 1}, AsBytes<float>(row)}).ok());
  shard.Rewind([] {});
  EXPECT_EQ(shard.Read({zeroed}), row);
  Noise(matrix, NoiseSeed(matrix, job.seed(), 0)).Fill(129, row);
  EXPECT_EQ(shard.Read({65}), row);
}

TEST(DenseTable, ManySmallMatricesSpreadOverTheShards) {
  auto job = TestJob(4, std::vector(8, TestMatrix(pb::MatrixSpec::SHAMPOO, 64, 100)));
  DealBands(4, *job.mutable_matrices());
  std::vector<int> held(4);
  for (const pb::MatrixSpec& matrix : job.matrices()) ++held[ShardMap(job).ShardOf(matrix, 63)];
  EXPECT_THAT(held, testing::Each(2));
}

TEST(DenseTable, IsRefusedWithoutASizeOrBeyondALogEntry) {
  EXPECT_THAT(CheckMatrices(AdamJob(0, 4)).ToString(), testing::HasSubstr("need its size"));
  auto job = AdamJob(20'000, 1000);
  EXPECT_THAT(CheckMatrices(job).ToString(), testing::HasSubstr("77 MiB"));
  job.set_servers(2);
  EXPECT_TRUE(CheckMatrices(job).ok());
}

}  // namespace
}  // namespace nightjar
