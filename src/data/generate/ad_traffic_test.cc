#include "data/generate/ad_traffic.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>

namespace nightjar {
namespace {

using IdCounts = std::map<uint64_t, int>;

// Calls `visit` with each block of the rows that are logged evenly from `start` to `end`.
void VisitTraffic(double start, double end, size_t rows, const auto& visit) {
  Draws model(1);
  const AdTraffic traffic(model);
  Draws draws(std::bit_cast<uint64_t>(start));
  BlockFields fields;
  AdFeatures features;
  for (size_t row = 0; row < rows; row += kBlockRows) {
    const double part = static_cast<double>(row) / static_cast<double>(rows);
    traffic.Draw(std::lerp(start, end, part), draws, fields, features);
    visit(features);
  }
}

IdCounts CountIds(size_t column, double start, double end, size_t rows) {
  IdCounts counts;
  VisitTraffic(start, end, rows, [&](const AdFeatures& features) {
    for (const uint64_t id : features.hashes[column]) ++counts[id];
  });
  return counts;
}

// The share of `counts`' rows whose id is not in `known`.
double UnknownShare(const IdCounts& counts, const IdCounts& known) {
  double unknown = 0;
  double rows = 0;
  for (const auto& [id, count] : counts) {
    rows += count;
    if (!known.contains(id)) unknown += count;
  }
  return unknown / rows;
}

bool IsLongTailed(const AdCategory& column) { return column.octaves > 20; }

double ChanceOfFiveOrMore(double mean) {
  return 1 - std::exp(-mean) * (1 + mean * (1 + mean / 2 * (1 + mean / 3 * (1 + mean / 4))));
}

// How many ids of the long-tailed columns occur five times or more in a night. A rank that turns
// over in the night divides its rows between two ids, at an evenly drawn moment.
double RecurringIds(double rows) {
  double ids = 0;
  for (const AdCategory& column : kAdCategories) {
    if (!IsLongTailed(column)) continue;
    for (uint32_t octave = 0; octave < column.octaves; ++octave) {
      const double ranks = std::exp2(octave);
      const double mean = rows * (1 - column.empty) / column.octaves / ranks;
      double divided = 0;
      for (int i = 0; i < 100; ++i) divided += 2 * ChanceOfFiveOrMore(mean * (i + 0.5) / 100) / 100;
      ids += ranks * std::lerp(ChanceOfFiveOrMore(mean), divided, 1 / column.lifetime);
    }
  }
  return ids;
}

TEST(AdTraffic, ABillionIdsRecurInTwelveBillionRows) {
  EXPECT_NEAR(RecurringIds(12e9), 1e9, 0.05e9);
  EXPECT_NEAR(RecurringIds(1.5e9), 140e6, 7e6);
}

TEST(AdTraffic, AsManyIdsRecurAsCalculated) {
  constexpr size_t kRows = 128'000;
  std::vector<uint64_t> ids;
  VisitTraffic(0, 1, kRows, [&](const AdFeatures& features) {
    for (size_t i = 0; i < kCriteoCategories; ++i) {
      if (IsLongTailed(kAdCategories[i])) std::ranges::copy(features.hashes[i], back_inserter(ids));
    }
  });
  std::ranges::sort(ids);
  int recurring = 0;
  for (size_t i = 0; i + 4 < ids.size(); ++i) {
    if (ids[i] == ids[i + 4] && (i == 0 || ids[i] != ids[i - 1])) ++recurring;
  }
  EXPECT_NEAR(recurring / RecurringIds(kRows), 1, 0.03);
}

TEST(AdTraffic, CampaignsBeginAndEndWithinANight) {
  const IdCounts first = CountIds(kCampaignColumn, 0, 0.01, 128'000);
  const IdCounts last = CountIds(kCampaignColumn, 0.99, 1, 128'000);
  EXPECT_LT(UnknownShare(CountIds(kCampaignColumn, 0.005, 0.01, 6400), first), 0.03);
  EXPECT_NEAR(UnknownShare(last, first), 0.5, 0.2);
  EXPECT_NEAR(UnknownShare(first, last), 0.5, 0.2);
}

TEST(AdTraffic, FrequentUsersCarryOverAndTurnOver) {
  IdCounts frequent = CountIds(0, 0, 1, 64'000);
  std::erase_if(frequent, [](const auto& entry) { return entry.second < 10; });
  const auto gone_share = [&](double start) {
    const IdCounts later = CountIds(0, start, start + 1, 64'000);
    const auto gone = std::ranges::count_if(
        frequent, [&](const auto& entry) { return !later.contains(entry.first); });
    return static_cast<double>(gone) / static_cast<double>(frequent.size());
  };
  EXPECT_LT(gone_share(1), 0.12);
  EXPECT_NEAR(gone_share(7), 7.0 / 16, 0.12);
}

TEST(AdTraffic, APageBurstsAndIsGoneAnHourLater) {
  constexpr double kHour = 1.0 / 24;
  int bursts = 0;
  for (int hour = 0; hour < 48; ++hour) {
    const double now = (hour + 0.51) * kHour;
    const IdCounts before = CountIds(kPageColumn, now - 0.02 * kHour, now - 0.02 * kHour, 640);
    const IdCounts after = CountIds(kPageColumn, now + kHour, now + kHour, 640);
    for (const auto& [page, count] : CountIds(kPageColumn, now, now, 640)) {
      if (count > 64 && !before.contains(page) && !after.contains(page)) ++bursts;
    }
  }
  EXPECT_NEAR(bursts, 12, 7);
}

TEST(AdTraffic, ColumnsAreCorrelated) {
  constexpr size_t kSiteColumn = 11;
  constexpr size_t kRows = 12'800;
  std::map<uint64_t, uint64_t> sites;
  double product = 0;
  VisitTraffic(0, 1, kRows, [&](const AdFeatures& features) {
    for (size_t row = 0; row < kBlockRows; ++row) {
      const uint64_t site = features.hashes[kSiteColumn][row];
      ASSERT_EQ(sites.emplace(features.hashes[kPageColumn][row], site).first->second, site);
      product += features.levels[1][row] * features.levels[7][row];
    }
  });
  EXPECT_NEAR(product / kRows, 0.25, 0.08);
}

}  // namespace
}  // namespace nightjar
