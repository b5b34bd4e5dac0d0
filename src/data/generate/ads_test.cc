#include "data/generate/ads.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <charconv>
#include <cmath>

namespace nightjar {
namespace {

using AdFields = std::vector<std::string_view>;

// Calls `visit` with the fields of each row of a night.
void VisitAds(const AdOptions& options, int rows, const auto& visit) {
  const auto source = PlantAds(options, 1);
  Draws draws(options.night);
  for (int row = 0; row < rows; row += 1000) {
    Bytes text;
    source->AppendRows(1000, static_cast<double>(row) / rows, draws, text);
    for (const auto line : absl::StrSplit(std::string(text.view()), '\n', absl::SkipEmpty())) {
      AdFields fields;
      for (const auto field : absl::StrSplit(line, '\t')) {
        fields.emplace_back(field.data(), field.size());
      }
      ASSERT_EQ(fields.size(), 40);
      visit(fields);
    }
  }
}

int CountIn(std::string_view field) {
  int count = 0;
  std::from_chars(field.data(), field.data() + field.size(), count);
  return count;
}

struct ClickTally {
  double clicks = 0;
  double others = 0;

  void Add(const AdFields& fields) { ++(fields[0] == "1" ? clicks : others); }
  double LogOdds() const { return std::log(clicks / others); }
};

TEST(PlantAds, NightsHaveTheClickRate) {
  for (const double rate : {0.005, 0.1}) {
    ClickTally tally;
    for (uint32_t night = 1; night <= 7; ++night) {
      VisitAds({rate, night}, 10'000, [&](const AdFields& fields) { tally.Add(fields); });
    }
    EXPECT_NEAR(tally.clicks / 70'000 / rate, 1, 0.2);
  }
}

TEST(PlantAds, ANightBeginsWhereTheLastOneEnds) {
  const auto text = [](uint32_t night, double time) {
    Draws draws(5);
    Bytes rows;
    PlantAds({.night = night}, 1)->AppendRows(1000, time, draws, rows);
    return std::string(rows.view());
  };
  EXPECT_EQ(text(2, 0), text(1, 1));
  EXPECT_NE(text(2, 0), text(1, 0));
}

// Split the rows by whether I2, I8 and I9 are in their lowest or highest third. Terms of one or two
// columns, which are all that fm has, cancel in the alternating sum of the eight groups' log odds.
TEST(PlantAds, ThreeColumnsInteract) {
  std::array<ClickTally, 8> groups;
  VisitAds({.click_rate = 0.5}, 500'000, [&](const AdFields& fields) {
    size_t group = 0;
    for (const auto& [i, low, high] : {std::array{2, 15, 67}, {8, 11, 23}, {9, 35, 116}}) {
      const int count = CountIn(fields[i]);
      if (fields[i].empty() || (count >= low && count < high)) return;
      group = 2 * group + (count >= high ? 1 : 0);
    }
    groups[group].Add(fields);
  });
  double sum = 0;
  for (size_t i = 0; i < groups.size(); ++i) {
    sum += std::popcount(i) % 2 == 1 ? groups[i].LogOdds() : -groups[i].LogOdds();
  }
  EXPECT_GT(sum, 0.2);  // By chance alone it deviates by 0.04.
}

TEST(PlantAds, ANumberActsSmoothly) {
  std::array<ClickTally, 8> octaves;  // Of I5, from 128 on.
  VisitAds({.click_rate = 0.5}, 100'000, [&](const AdFields& fields) {
    const size_t octave = std::bit_width(static_cast<uint32_t>(CountIn(fields[5]))) - 8;
    if (octave < octaves.size()) octaves[octave].Add(fields);
  });
  EXPECT_GT(std::abs(octaves.back().LogOdds() - octaves.front().LogOdds()),
            0.2);  // Four deviations.
  for (size_t i = 1; i + 1 < octaves.size(); ++i) {
    const double between = (octaves[i - 1].LogOdds() + octaves[i + 1].LogOdds()) / 2;
    EXPECT_NEAR(octaves[i].LogOdds(), between, 0.1);
  }
}

}  // namespace
}  // namespace nightjar
