// Packing needs only AVX-512 with bfloat16, so these tests run on processors that have no tiles.
// They read a packed factor as the tile instructions do.
#include "learn/models/deep/packed_factors.h"

#if defined(__x86_64__)
#include <gtest/gtest.h>

#include <cmath>
#include <cstring>
#include <numeric>
#include <random>

namespace nightjar {
namespace {

// The word of a place that holds this value of the depth. `by_place` says that each place is a line
// of its square, as in a left factor.
const float* WordOf(const Factor& factor, bool by_place, size_t place, size_t depth) {
  const size_t block = BlockStart(factor, place - place % kGridBlock, depth - depth % kGridBlock);
  const size_t square = place % kGridBlock / kGridLanes * kSquareWords;
  const size_t own = place % kGridLanes, pair = depth % kGridBlock / 2;
  return factor.packed.row(0) + block + square +
         (by_place ? own * kGridLanes + pair : pair * kGridLanes + own);
}

// Of all the depth that a product reads, which is whole blocks.
std::vector<float> PairsOf(const Factor& factor, bool by_place, size_t place) {
  std::vector<float> values;
  for (size_t depth = 0; depth < PadTo(kGridBlock, factor.depth); depth += 2) {
    const auto word = std::bit_cast<uint32_t>(*WordOf(factor, by_place, place, depth));
    values.push_back(std::bit_cast<float>(word << 16));
    values.push_back(std::bit_cast<float>(word & 0xffff0000));
  }
  return values;
}

std::vector<float> BytesOf(const Factor& factor, bool by_place, size_t place) {
  std::vector<float> values;
  for (size_t depth = 0; depth < PadTo(kGridBlock, factor.depth); depth += 2) {
    int8_t bytes[4];
    std::memcpy(bytes, WordOf(factor, by_place, place, depth), sizeof bytes);
    for (const int8_t byte : bytes)
      values.push_back(factor.scales[place] * static_cast<float>(byte));
  }
  return values;
}

// Whole numbers that bfloat16 and bytes hold exactly, with no room beyond them.
struct NumbersToPack {
  NumbersToPack(size_t rows, size_t columns, std::mt19937& random)
      : values(rows * columns), view{values.data(), rows, columns, columns} {
    for (float& value : values) value = static_cast<float>(random() % 255) - 127;
    for (size_t row = 0; row < rows; ++row) starts.push_back(view.row(row));
  }

  // These two have zeros up to the end of a block.
  std::vector<float> Row(size_t row) const {
    std::vector<float> all(view.row(row), view.row(row + 1));
    all.resize(PadTo(kGridBlock, all.size()));
    return all;
  }
  std::vector<float> Column(size_t column) const {
    std::vector<float> all(PadTo(kGridBlock, view.rows));
    for (size_t row = 0; row < view.rows; ++row) all[row] = view.row(row)[column];
    return all;
  }

  std::vector<float> values;
  GridView view;
  std::vector<const float*> starts;
};

class PackedFactors : public testing::Test {
 protected:
  void SetUp() override {
    if (!__builtin_cpu_supports("avx512bf16")) GTEST_SKIP() << "this processor has no bfloat16";
  }
  size_t Side() { return 1 + random_() % 100; }

  std::mt19937 random_{1};
  Factor left_, right_;  // Each trial finds the remains of the last in them.
};

TEST_F(PackedFactors, PairsHoldEachValueInItsPlaceAndZerosBeyondTheDepth) {
  for (int trial = 0; trial < 20; ++trial) {
    const size_t rows = Side(), columns = Side();
    const NumbersToPack matrix(rows, columns, random_);
    PackLeftPairs(matrix.view, left_, nullptr);
    PackRightPairs({matrix.starts, columns}, Turned::kYes, right_);
    ASSERT_EQ(left_.places, rows);
    ASSERT_EQ(right_.places, rows);
    for (size_t row = 0; row < rows; ++row) {
      ASSERT_EQ(PairsOf(left_, true, row), matrix.Row(row));
      ASSERT_EQ(PairsOf(right_, false, row), matrix.Row(row));
    }
    PackRightPairs({matrix.starts, columns}, Turned::kNo, right_);
    ASSERT_EQ(right_.places, columns);
    for (size_t i = 0; i < columns; ++i) ASSERT_EQ(PairsOf(right_, false, i), matrix.Column(i));
  }
}

TEST_F(PackedFactors, PairsAreRoundedToTheNearest) {
  const float values[] = {1 + 0x1.1p-8F, 1 + 0x0.fp-8F, -1 - 0x1.1p-8F, NAN};
  PackLeftPairs({values, 1, 4, 4}, left_, nullptr);
  const std::vector<float> pairs = PairsOf(left_, true, 0);
  EXPECT_EQ(pairs[0], 1 + 0x1p-7F);
  EXPECT_EQ(pairs[1], 1);
  EXPECT_EQ(pairs[2], -1 - 0x1p-7F);
  EXPECT_TRUE(std::isnan(pairs[3]));
}

TEST_F(PackedFactors, APileGetsEachPartInWholeBlocks) {
  for (const auto pack : {PackLeftPairs, PackLeftBytes}) {
    for (const Turned turned : {Turned::kNo, Turned::kYes}) {
      Factor pile = EmptyPile(256, turned);
      for (int trial = 0; trial < 5; ++trial) {
        const size_t columns = Side();
        const NumbersToPack first(Side(), columns, random_), second(Side(), columns, random_);
        pile.depth = 0;
        pack(first.view, left_, &pile);
        pack(second.view, left_, &pile);
        ASSERT_EQ(pile.places, columns);
        for (size_t column = 0; column < columns; ++column) {
          std::vector<float> both = first.Column(column);
          std::ranges::copy(second.Column(column), std::back_inserter(both));
          ASSERT_EQ(PairsOf(pile, turned == Turned::kYes, column), both);
        }
      }
    }
  }
}

// The order of a place's bytes is free, if both factors have the same. So products are compared.
TEST_F(PackedFactors, BytesHaveAScaleForEachPlaceAndOneOrderInBothFactors) {
  for (int trial = 0; trial < 10; ++trial) {
    const size_t depth = 2 * Side() - trial % 2;
    NumbersToPack a(Side(), depth, random_), b(Side(), depth, random_);
    for (NumbersToPack* matrix : {&a, &b}) {
      for (size_t row = 0; row < matrix->view.rows; ++row) {
        const std::span values(&matrix->values[row * depth], depth);
        values[random_() % depth] = row % 2 == 0 ? 127 : -127;
        const float scale = row % 7 == 6 ? 0 : std::ldexp(1.0F, -static_cast<int>(random_() % 30));
        for (float& value : values) value *= scale;
      }
    }
    PackLeftBytes(a.view, left_, nullptr);
    PackRightBytes({b.starts, depth}, Turned::kYes, right_);
    for (size_t i = 0; i < std::max(a.view.rows, b.view.rows); ++i) {
      const size_t row = i % a.view.rows, column = i % b.view.rows;
      const std::vector<float> x = BytesOf(left_, true, row), y = BytesOf(right_, false, column);
      ASSERT_EQ(x.size(), y.size());
      ASSERT_EQ(std::inner_product(x.begin(), x.end(), y.begin(), 0.0),
                std::inner_product(a.view.row(row), a.view.row(row + 1), b.view.row(column), 0.0));
    }
  }
}

TEST_F(PackedFactors, ANaNShowsInTheScaleOfItsOwnPlace) {
  const float values[] = {1, NAN, 127, 3};
  PackLeftBytes({values, 2, 2, 2}, left_, nullptr);
  EXPECT_TRUE(std::isnan(left_.scales[0]));
  EXPECT_EQ(left_.scales[1], 1);
}

}  // namespace
}  // namespace nightjar
#endif
