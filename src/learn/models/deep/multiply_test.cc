#include "learn/models/deep/multiply.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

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
  for (const Multiplier* multiplier : Multipliers()) {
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
  for (const Multiplier* multiplier : Multipliers()) {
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
  for (const Multiplier* multiplier : Multipliers()) {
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

}  // namespace
}  // namespace nightjar
