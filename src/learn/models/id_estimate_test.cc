#include "learn/models/id_estimate.h"

#include <absl/container/flat_hash_map.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace nightjar {
namespace {

// `id_of` turns a uniform draw into an id.
void ExpectRoughIds(double (*id_of)(double)) {
  constexpr uint64_t kRows = 500'000;
  std::mt19937_64 random(1);
  absl::flat_hash_map<Feature, uint32_t> counts;
  Rows sample;
  sample.columns.resize(1);
  sample.labels.resize(5000);
  double admitted = 0;
  for (uint64_t row = 0; row < kRows; ++row) {
    const auto id = static_cast<Feature>(id_of(static_cast<double>(random()) * 0x1p-64));
    admitted += ++counts[id] == 3 ? 1 : 0;
    if (row < sample.size()) sample.columns[0].push_back(id);
  }
  const IdEstimate estimate = EstimateIds(sample, kRows, 3);
  EXPECT_NEAR(static_cast<double>(estimate.distinct) / static_cast<double>(counts.size()), 0.8,
              0.5);
  EXPECT_NEAR(static_cast<double>(estimate.admitted) / admitted, 1, 0.6);
}

TEST(IdEstimate, FollowsZipfsLaw) {
  ExpectRoughIds([](double draw) { return std::exp2(24 * draw); });
}

TEST(IdEstimate, EndsWithIdsThatAreEquallyFrequent) {
  ExpectRoughIds([](double draw) { return 50'000 * draw; });
  ExpectRoughIds([](double draw) { return 20 * draw; });
}

TEST(IdEstimate, OnlyCountsWhereTheSampleIsTheInput) {
  Rows sample;
  sample.columns.resize(1);
  for (Feature id = 0; id < 1000; ++id)
    sample.columns[0].insert(sample.columns[0].end(), id % 5, id);
  sample.labels.resize(sample.columns[0].size());
  const IdEstimate estimate = EstimateIds(sample, sample.size(), 3);
  EXPECT_EQ(estimate.distinct, 800);
  EXPECT_EQ(estimate.admitted, 400);
}

}  // namespace
}  // namespace nightjar
