#include "learn/models/one_hot_column.h"

#include <gtest/gtest.h>

#include "base/numbers.h"

namespace nightjar {
namespace {

// Returns the share of cold rows in a step whose ids are drawn evenly from a range.
double ColdShare(OneHotColumn<uint32_t>& column, size_t rows, uint64_t first_id, uint64_t ids) {
  std::vector<Feature> features(rows);
  for (size_t row = 0; row < rows; ++row) features[row] = Mix64(first_id + Mix64(row + 1) % ids);
  column.Clear();
  column.Add(features);
  column.Seal();
  return static_cast<double>(column.cold_rows().size()) / static_cast<double>(rows);
}

TEST(OneHotColumn, ItsDictionaryFollowsIdsThatChurn) {
  OneHotColumn<uint32_t> column(1 << 30, 0);
  for (uint64_t step = 1; step < 5; ++step)
    EXPECT_LT(ColdShare(column, 50'000, step * 1000, 300), 0.2);
  EXPECT_EQ(ColdShare(column, 50'000, 1, 1), 0);  // A viral one.
  EXPECT_EQ(column.hot().keys().size(), 1);
}

TEST(OneHotColumn, AfterALateChangeItsDictionaryHasOnlyTheNewIds) {
  OneHotColumn<Key> column(0, 0);
  column.Add(std::vector<Feature>(40'000, 5));
  column.Add(std::vector<Feature>(10'000, 6));
  column.Seal();
  EXPECT_EQ(column.CountCodes(), (std::vector<uint32_t>{10'000, 40'000}));
  column.Clear();
  EXPECT_TRUE(std::ranges::equal(column.hot().keys(), std::array{6}));
}

TEST(OneHotColumn, ItsDictionaryShrinksWithTheSteps) {
  OneHotColumn<uint32_t> column(1 << 30, 0);
  ColdShare(column, 50'000, 1, 3000);
  EXPECT_GT(column.hot().keys().size(), 2000);
  ColdShare(column, 100, 1, 3000);
  ColdShare(column, 100, 1, 3000);
  EXPECT_LT(column.hot().keys().size(), 25);
}

}  // namespace
}  // namespace nightjar
