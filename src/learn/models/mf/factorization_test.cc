#include "learn/models/mf/factorization.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "registry/model_io/features.h"

namespace nightjar {
namespace {

// What the batch pushes for random rows, against the gradient of each rating in turn.
void ExpectGradients(uint32_t rank, uint64_t job_rows, float share) {
  const size_t width = 1 + rank;
  pb::JobSpec job;
  for (int i = 0; i < 2; ++i) job.add_matrices()->set_width(width);
  job.set_factor_l2(0.25F);
  job.set_cooled_at_rows(1000);
  std::mt19937_64 random(rank);
  std::uniform_real_distribution<float> draw(-1, 1);
  Rows rows;
  rows.columns.resize(2);
  for (int i = 0; i < 200; ++i) {
    rows.labels.push_back(3 + draw(random));
    for (auto& column : rows.columns) column.push_back(1 + random() % 30);
  }
  FactorizationBatch batch(job);
  const std::vector<KeyedValues> parts = batch.Hold(rows);
  const auto row_of = [&](size_t side, Key key) {
    const size_t id = std::ranges::find(parts[side].keys, key) - parts[side].keys.begin();
    return std::get<std::span<float>>(parts[side].values).subspan(id * width, width);
  };
  for (const KeyedValues& part : parts) {
    for (float& value : std::get<std::span<float>>(part.values)) value = draw(random);
  }
  const float mean = row_of(2, kBiasKey)[0];

  std::map<const float*, double> expected;
  double loss = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    const auto user = row_of(0, KeyOfFeature(rows.columns[0][i], 0));
    const auto item = row_of(1, KeyOfFeature(rows.columns[1][i], 0));
    double error = mean + user[0] + item[0] - rows.labels[i];
    for (size_t k = 1; k < width; ++k) error += user[k] * item[k];
    loss += error * error;
    for (size_t k = 0; k < width; ++k) {
      expected[&user[k]] += k == 0 ? error : error * item[k] + 0.25 * user[k];
      expected[&item[k]] += k == 0 ? error : error * user[k] + 0.25 * item[k];
    }
  }
  EXPECT_NEAR(batch.Learn({.job_rows = job_rows}), loss, 1e-5 * loss);
  for (const auto& [pushed, gradient] : expected) ASSERT_NEAR(*pushed, share * gradient, 1e-3);
}

TEST(FactorizationBatch, SumsEachRatingsGradientAtAnyRank) {
  for (const uint32_t rank : {0, 1, 7, 8, 9, 16, 50}) ExpectGradients(rank, 0, 1);
}

TEST(FactorizationBatch, GradientsFadeInTheSecondHalfButNeverVanish) {
  ExpectGradients(8, 500, 1);
  ExpectGradients(8, 750, 0.5F);
  ExpectGradients(8, 5000, 0.1F);
}

TEST(FactorizationBatch, AWarmStartRestrainsAFactorLessUntilItHasGrown) {
  pb::JobSpec job;
  for (int i = 0; i < 2; ++i) job.add_matrices()->set_width(3);
  job.set_factor_l2(0.1F);
  job.set_epochs(1);
  job.set_cooled_at_rows(1000);
  job.mutable_series()->set_rows(1'000'000);
  Rows rows;
  rows.columns = {{1}, {1}};
  rows.labels = {5};
  FactorizationBatch batch(job);
  const std::vector<KeyedValues> parts = batch.Hold(rows);
  for (const KeyedValues& part : parts) {
    std::ranges::copy(std::array{0.0F, 1.0F, 0.001F},
                      std::get<std::span<float>>(part.values).begin());
  }
  std::get<std::span<float>>(parts[2].values)[0] = 3;
  batch.Learn({});
  const auto pushed = std::get<std::span<float>>(parts[0].values);
  EXPECT_NEAR(pushed[1], 0.15 * -0.9, 1e-4);
  EXPECT_NEAR(pushed[2], 0.5 * -0.9 * 0.001, 1e-6);
}

// The users' factors are (1, 0.5) times +-2, and across that (-0.5, 1) times +-`weak`. Returns how
// much of the gradient is pushed in each of those two directions.
std::array<float, 2> PushedShares(uint64_t earlier_rows, float weak, float l2 = 0) {
  pb::JobSpec job;
  job.set_factor_l2(l2);
  for (int i = 0; i < 2; ++i) job.add_matrices()->set_width(3);
  job.set_epochs(1);
  job.set_cooled_at_rows(1000);
  job.mutable_series()->set_rows(earlier_rows);
  Rows rows;
  rows.columns = {{1, 2}, {1, 1}};
  rows.labels = {0, 0};
  FactorizationBatch batch(job);
  std::span<float> users;
  for (int step = 0; step < 10; ++step) {
    const std::vector<KeyedValues> parts = batch.Hold(rows);
    const auto values = [&](size_t i) { return std::get<std::span<float>>(parts[i].values); };
    users = values(0);
    std::ranges::copy(std::array{0.0F, 2 - weak / 2, 1 + weak, 0.0F, 2 + weak / 2, 1 - weak},
                      users.begin());
    std::ranges::copy(std::array{0.0F, 0.0F, 1.0F}, values(1).begin());
    values(2)[0] = 3;
    batch.Learn({});
  }
  const float error = 4 + weak;  // The first user's gradient is (0, error).
  return {(users[1] + users[2] / 2) / (error / 2), (users[2] - users[1] / 2) / error};
}

TEST(FactorizationBatch, AWarmStartRestrainsALaggingDirectionLessThoughNoFactorIsSmall) {
  const auto expect = [](std::array<float, 2> found, float strong, float weak) {
    EXPECT_NEAR(found[0], strong, 1e-4);
    EXPECT_NEAR(found[1], weak, 1e-4);
  };
  expect(PushedShares(1'000'000, 0.5F), 0.15F, 0.45F);
  expect(PushedShares(1'000'000, 0), 0.15F, 0.45F);
  expect(PushedShares(1'000'000, 2), 0.15F, 0.15F);
  expect(PushedShares(1000, 0.5F), 0.65F * std::sqrt(0.5F), 5);
  expect(PushedShares(0, 0.5F), 1, 1);
}

TEST(FactorizationBatch, ALaggingDirectionPaysMoreL2OnlyUnderAHighGain) {
  constexpr float kWeak = 0.5F;
  constexpr float kL2 = 0.01F;
  const auto paid = [](uint64_t earlier_rows) {
    const float added =
        PushedShares(earlier_rows, kWeak, kL2)[1] - PushedShares(earlier_rows, kWeak)[1];
    return added * (4 + kWeak) / (kL2 * kWeak * 1.25F);  // The direction's length, squared.
  };
  EXPECT_NEAR(paid(1'000'000), 0.45, 0.01);
  EXPECT_NEAR(paid(1000), 5 + 3 * (5 - 3 * 0.65 * std::sqrt(0.5)), 0.01);
}

}  // namespace
}  // namespace nightjar
