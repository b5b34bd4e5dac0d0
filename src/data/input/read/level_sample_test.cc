#include "data/input/read/level_sample.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

using ::testing::ElementsAre;

// The input is `rows`, `times` over. A row's residual is its place, from 1, plus 10 for each epoch.
Rows DrawnFrom(Rows rows, int times, const pb::LevelSample& plan, uint32_t epochs = 1) {
  pb::JobSpec job;
  job.set_workers(1);
  job.set_epochs(epochs);
  job.mutable_input()->add_columns("a");
  *job.mutable_level_sample() = plan;
  LevelSampler sampler(job);
  Bytes kept;
  for (uint32_t epoch = 0; epoch < epochs; ++epoch) {
    Bytes sample;
    for (int time = 0; time < times; ++time) {
      rows.runs = {{0, rows.size(), time * rows.size()}};
      sampler.Draw(rows, 1, sample);
    }
    const auto first = static_cast<float>(10 * epoch);
    KeepDrawn(
        job.input(), std::array{first, first + 1, first + 2, first + 3}, {}, sample.view(),
        [&](size_t row, std::vector<float>& gradients) { gradients.assign(row - 1, first); },
        [&](uint64_t, ByteView row) { kept.Append(row); });
  }
  Rows drawn;
  EXPECT_TRUE(SampledRows::Join(job, kept.view()).value().Take(SIZE_MAX, drawn));
  EXPECT_FALSE(SampledRows::Join(job, kept.view().substr(0, kept.size() - 8)).ok());
  return drawn;
}

TEST(LevelSample, ASmallNightIsKeptWhole) {
  const Rows rows{.labels = {0, 1, 0.5},
                  .columns = {{7, 8, 9}},
                  .row_ends = {0, 3, 4},
                  .features = {1, 2, 3, 4},
                  .values = {5, 6, 7, 8}};
  const Rows drawn = DrawnFrom(rows, 1, PlanLevelSample(rows, 3, 2, 2), 2);
  EXPECT_EQ(drawn.labels, rows.labels);
  EXPECT_THAT(drawn.weights, ElementsAre(1, 1, 1));
  EXPECT_THAT(drawn.residuals, ElementsAre(1, 11, 2, 12, 3, 13));
  EXPECT_THAT(drawn.gradients, ElementsAre(0, 10, 0, 0, 10, 10));
  EXPECT_EQ(drawn.columns, rows.columns);
  EXPECT_EQ(drawn.row_ends, rows.row_ends);
  EXPECT_EQ(drawn.features, rows.features);
  EXPECT_EQ(drawn.values, rows.values);
}

TEST(LevelSample, SumsAreUnbiasedAndTheSizeBoundedThoughTheEstimateIsFarTooLow) {
  constexpr int kTimes = 200'000;
  const Rows rows{.labels = {0, 0, 1}, .weights = {1, 10, 1}, .columns = {{0, 1, 2}}};
  for (const auto& [estimate, epochs] :
       {std::pair{3 * kTimes, 1}, {3 * kTimes / 10, 1}, {3 * kTimes / 2, 3}}) {
    const Rows drawn = DrawnFrom(rows, kTimes, PlanLevelSample(rows, estimate, epochs, 2), epochs);
    std::array<double, 3> sums{};
    for (size_t row = 0; row < drawn.size(); ++row)
      sums.at(drawn.columns[0][row]) += drawn.weights[row];
    for (size_t kind = 0; kind < sums.size(); ++kind) {
      EXPECT_NEAR(sums[kind] / kTimes / rows.weights[kind], 1, 0.05);
    }
    EXPECT_LT(drawn.size(), 70'000);
  }
}

}  // namespace
}  // namespace nightjar
