#include "learn/models/deep/multiply.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cmath>
#include <numeric>
#include <random>

#include "learn/models/deep/testing.h"

namespace nightjar {
namespace {

// Small whole numbers, which every arithmetic multiplies exactly. It has no room beyond them.
struct WholeMatrix {
  WholeMatrix(size_t rows, size_t columns, std::mt19937& random)
      : values(rows * columns), view{values.data(), rows, columns, columns} {
    for (float& value : values) value = static_cast<float>(random() % 15) - 7;
    for (size_t row = 0; row < rows; ++row) starts.push_back(view.row(row));
  }
  float At(size_t row, size_t column, bool turned) const {
    return turned ? view.row(column)[row] : view.row(row)[column];
  }

  std::vector<float> values;
  GridView view;
  std::vector<const float*> starts;
};

TEST(Multiplier, EachIsExactOnWholeNumbersOfAnyShape) {
  for (const Multiplier* multiplier : ExactMultipliers()) {
    std::mt19937 random(1);
    Factor left, right;
    Grid out(100, 100);
    for (int trial = 0; trial < 60; ++trial) {
      const size_t rows = 1 + random() % 100, depth = 1 + random() % 100,
                   columns = 1 + random() % 100;
      const bool turned = trial % 2 == 1;
      const WholeMatrix a(rows, depth, random);
      const WholeMatrix b(turned ? columns : depth, turned ? depth : columns, random);
      multiplier->pack_left(a.view, left, nullptr);
      multiplier->pack_right({b.starts, b.view.columns}, static_cast<Turned>(turned), right);
      multiplier->multiply(left, right, {}, out);
      multiplier->multiply(left, right, out.First(rows, columns), out);
      for (size_t i = 0; i < rows * columns; ++i) {
        float sum = 0;
        for (size_t k = 0; k < depth; ++k) {
          sum += a.At(i / columns, k, false) * b.At(k, i % columns, turned);
        }
        ASSERT_EQ(out.row(i / columns)[i % columns], 2 * sum) << multiplier->name << ", " << trial;
      }
    }
  }
}

// Each place's largest value is 127 times a power of two, so that it rounds to bytes exactly.
TEST(Multiplier, ACoarseOneScalesEachPlaceByItself) {
  for (const Multiplier* multiplier : ExactMultipliers()) {
    const Multiplier& coarse = multiplier->coarse != nullptr ? *multiplier->coarse : *multiplier;
    std::mt19937 random(3);
    Factor left, right;
    Grid out(100, 100);
    for (int trial = 0; trial < 20; ++trial) {
      const size_t rows = 1 + random() % 100, depth = 1 + random() % 200,
                   columns = 1 + random() % 100;
      WholeMatrix a(rows, depth, random), b(columns, depth, random);
      for (WholeMatrix* matrix : {&a, &b}) {
        for (size_t row = 0; row < matrix->view.rows; ++row) {
          const std::span values(&matrix->values[row * depth], depth);
          values[random() % depth] = row % 2 == 0 ? 127 : -127;
          const float scale = row % 7 == 6 ? 0 : std::ldexp(1.0F, -static_cast<int>(random() % 30));
          for (float& value : values) value *= scale;
        }
      }
      a.values[0] = NAN;  // Divergence must show, but only in its own row.
      coarse.pack_left(a.view, left, nullptr);
      coarse.pack_right({b.starts, depth}, Turned::kYes, right);
      coarse.multiply(left, right, {}, out);
      coarse.multiply(left, right, out.First(rows, columns), out);
      ASSERT_TRUE(std::isnan(out.row(0)[0])) << coarse.name;
      for (size_t i = columns; i < rows * columns; ++i) {
        const float* const row = a.view.row(i / columns);
        const float sum = std::inner_product(row, row + depth, b.view.row(i % columns), 0.0F);
        ASSERT_FLOAT_EQ(out.row(i / columns)[i % columns], 2 * sum) << coarse.name << ", " << trial;
      }
    }
  }
}

TEST(Multiplier, PilesGiveTheSumOverAllTheirRows) {
  for (const Multiplier* multiplier : ExactMultipliers()) {
    std::mt19937 random(2);
    Factor unused, left = EmptyPile(192, Turned::kYes), right = EmptyPile(192, Turned::kNo);
    Grid out(70, 70);
    for (int trial = 0; trial < 20; ++trial) {
      const size_t rows = 1 + random() % 70, columns = 1 + random() % 70;
      std::vector<float> sums(rows * columns);
      left.depth = right.depth = 0;
      for (int part = 0; part <= trial % 3; ++part) {
        const size_t depth = 1 + random() % 64;
        const WholeMatrix a(depth, rows, random), b(depth, columns, random);
        multiplier->pack_left(a.view, unused, &left);
        multiplier->pack_left(b.view, unused, &right);
        for (size_t i = 0; i < sums.size(); ++i) {
          for (size_t k = 0; k < depth; ++k) {
            sums[i] += a.At(i / columns, k, true) * b.At(k, i % columns, false);
          }
        }
      }
      multiplier->multiply(left, right, {}, out);
      for (size_t i = 0; i < sums.size(); ++i) {
        ASSERT_EQ(out.row(i / columns)[i % columns], sums[i]) << multiplier->name << ", " << trial;
      }
    }
  }
}

// Runs on each instruction set, as they round to different numbers of bits.
class ByteMultiplierTest : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override {
    if (!HasByteMultiplier()) GTEST_SKIP() << "this processor does not train in bytes";
    hwy::SetSupportedTargetsForTest(GetParam());
  }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  // Each row, or each column, holds 0 and a size of its own with either sign. Bytes can hold that.
  WholeMatrix Signs(size_t rows, size_t columns, bool sizes_by_row) {
    WholeMatrix matrix(rows, columns, random_);
    const size_t shift = random_();
    for (size_t i = 0; i < matrix.values.size(); ++i) {
      const size_t place = (sizes_by_row ? i / columns : i % columns) + shift;
      matrix.values[i] = (static_cast<float>(random_() % 3) - 1) *
                         std::ldexp(static_cast<float>(place % 11), -static_cast<int>(place % 23));
    }
    return matrix;
  }

  // What the last products should be, and the sum of their terms' magnitudes.
  void AddExactly(const WholeMatrix& a, bool a_turned, const WholeMatrix& b, bool b_turned) {
    const size_t columns = b_turned ? b.view.rows : b.view.columns;
    exact_.resize((a_turned ? a.view.columns : a.view.rows) * columns);
    for (size_t i = 0; i < exact_.size(); ++i) {
      for (size_t k = 0; k < (a_turned ? a.view.rows : a.view.columns); ++k) {
        const double term = double{a.At(i / columns, k, a_turned)} * b.At(k, i % columns, b_turned);
        exact_[i] = {exact_[i].first + term, exact_[i].second + std::abs(term)};
      }
    }
  }

  void ExpectExact(size_t columns) {
    for (size_t i = 0; const auto& [sum, size] : std::exchange(exact_, {})) {
      const float found = out_.row(i / columns)[i % columns];
      ASSERT_NEAR(found, sum, 1e-6 * size) << i;
      ++i;
    }
  }

  const Multiplier& bytes_ = kByteMultiplier;
  std::mt19937 random_{1};
  Factor left_, right_, unused_;
  Grid out_{100, 100};
  std::vector<std::pair<double, double>> exact_;
};

TEST_P(ByteMultiplierTest, ScalesEachPlaceByItselfInAnyShape) {
  for (int trial = 0; trial < 20; ++trial) {
    const size_t rows = 1 + random_() % 30, depth = 1 + random_() % 150,
                 columns = 1 + random_() % 100;
    const bool turned = trial % 2 == 1;
    const WholeMatrix a = Signs(rows, depth, true);
    const WholeMatrix b = turned ? Signs(columns, depth, true) : Signs(depth, columns, false);
    bytes_.pack_left(a.view, left_, nullptr);
    bytes_.pack_right({b.starts, b.view.columns}, static_cast<Turned>(turned), right_);
    for (const GridView start : {GridView(), out_.First(rows, columns)}) {
      bytes_.multiply(left_, right_, start, out_);
      AddExactly(a, false, b, turned);
    }
    ExpectExact(columns);
  }
}

TEST_P(ByteMultiplierTest, PilesScaleEachPartByItself) {
  left_ = EmptyPile(192, Turned::kYes), right_ = EmptyPile(192, Turned::kNo);
  for (int trial = 0; trial < 12; ++trial) {
    const size_t rows = 1 + random_() % 40, columns = 1 + random_() % 100;
    left_.depth = right_.depth = 0;
    for (int part = 0; part <= trial % 3; ++part) {
      const size_t depth = 1 + random_() % 64;
      const WholeMatrix a = Signs(depth, rows, false), b = Signs(depth, columns, false);
      bytes_.pack_left(a.view, unused_, &left_);
      bytes_.pack_left(b.view, unused_, &right_);
      AddExactly(a, true, b, false);
    }
    bytes_.multiply(left_, right_, {}, out_);
    ExpectExact(columns);
  }
}

// Sums of 16 bits come nearest to their limit where both factors point the same way.
TEST_P(ByteMultiplierTest, ParallelFactorsOfAnyDepthAndSizeDoNotOverflow) {
  for (const size_t depth : {1, 9, 14, 16, 128, 200, 384, 385, 1000}) {
    for (const float size : {1e-24F, 1e-16F, -1.0F, 1e12F}) {
      WholeMatrix a(depth, 1, random_), b(depth, 1, random_);
      for (size_t i = 0; i < depth; ++i) {
        b.values[i] = i % 7 == 0 ? 1 : 0.9F;
        a.values[i] = size * b.values[i];
      }
      const float exact =
          std::inner_product(a.values.begin(), a.values.end(), b.values.begin(), 0.0F);
      const auto expect_near = [&](const Factor& left, const Factor& right) {
        bytes_.multiply(left, right, {}, out_);
        // A factor whose squares vanish may count as zeros.
        const float error = std::abs(exact) * (std::abs(size) < 1e-19F ? 1.001F : 0.05F);
        EXPECT_NEAR(out_.row(0)[0], exact, error) << depth << ", " << size;
      };
      bytes_.pack_left({a.values.data(), 1, depth, depth}, left_, nullptr);
      bytes_.pack_right({b.starts, 1}, Turned::kNo, right_);
      expect_near(left_, right_);
      bytes_.pack_right({std::span(b.starts).first(1), depth}, Turned::kYes, right_);
      expect_near(left_, right_);

      // The second part is short, so that one pile has sums of both kinds.
      Factor left = EmptyPile(depth + 16, Turned::kYes), right = EmptyPile(depth + 16, Turned::kNo);
      for (const auto& [first, count] : {std::pair<size_t, size_t>{1, depth - 1}, {0, 1}}) {
        if (count == 0) continue;
        bytes_.pack_left({&a.values[first], count, 1, 1}, unused_, &left);
        bytes_.pack_left({&b.values[first], count, 1, 1}, unused_, &right);
      }
      expect_near(left, right);
    }
  }
}

TEST_P(ByteMultiplierTest, ANaNShowsInItsOwnRowOnly) {
  WholeMatrix a = Signs(2, 21, true);
  const WholeMatrix b = Signs(21, 3, false);
  a.values[20] = NAN;
  bytes_.pack_left(a.view, left_, nullptr);
  bytes_.pack_right({b.starts, 3}, Turned::kNo, right_);
  bytes_.multiply(left_, right_, {}, out_);
  EXPECT_TRUE(std::isnan(out_.row(0)[2]));
  EXPECT_FALSE(std::isnan(out_.row(1)[2]));
}

// A column's first value is 1, and the others are less than half of what a byte then counts.
TEST_P(ByteMultiplierTest, SmallSlopesAndWeightsAreRightOnAverage) {
  constexpr size_t kDepth = 96;
  constexpr float kSmall = 0.002F;
  WholeMatrix ones(kDepth, 1, random_), small(kDepth, 1, random_);
  std::ranges::fill(ones.values, 1);
  std::ranges::fill(small.values, kSmall);
  small.values[0] = 1;
  left_ = EmptyPile(kDepth, Turned::kYes), right_ = EmptyPile(kDepth, Turned::kNo);
  bytes_.pack_left(ones.view, unused_, &left_);
  bytes_.pack_left(small.view, unused_, &right_);
  bytes_.multiply(left_, right_, {}, out_);
  EXPECT_NEAR(out_.row(0)[0], 1 + (kDepth - 1) * kSmall, 0.03);

  // Each weight by itself, over many steps.
  std::ranges::fill(ones.values, 0);
  ones.values[5] = 1;
  Factor row;
  bytes_.pack_left({ones.values.data(), 1, kDepth, kDepth}, row, nullptr);
  constexpr int kSteps = 512;
  for (int step = 0; step < kSteps; ++step) {
    bytes_.pack_right({small.starts, 1}, Turned::kNo, right_);
    bytes_.multiply(row, right_, step > 0 ? out_.First(1, 1) : GridView(), out_);
  }
  EXPECT_NEAR(out_.row(0)[0] / kSteps, kSmall, 0.02 * kSmall);
}

INSTANTIATE_TEST_SUITE_P(Targets, ByteMultiplierTest,
                         testing::ValuesIn(hwy::SupportedAndGeneratedTargets()));

}  // namespace
}  // namespace nightjar
