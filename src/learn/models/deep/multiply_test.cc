#include "learn/models/deep/multiply.h"

#include <gtest/gtest.h>

#include <random>

namespace nightjar {
namespace {

// Small whole numbers, which every arithmetic multiplies exactly. It has no room beyond them.
struct WholeMatrix {
  WholeMatrix(size_t rows, size_t columns, std::mt19937& random)
      : turned(static_cast<Turned>(random() % 2 == 1)), values(rows * columns) {
    for (float& value : values) value = static_cast<float>(random() % 15) - 7;
    if (turned == Turned::kYes) std::swap(rows, columns);
    view = {values.data(), rows, columns, columns};
  }
  float At(size_t row, size_t column) const {
    return turned == Turned::kYes ? view.row(column)[row] : view.row(row)[column];
  }

  Turned turned;
  std::vector<float> values;
  GridView view;
};

TEST(Multiplier, EachIsExactOnWholeNumbersOfAnyShape) {
  for (const Multiplier* multiplier : Multipliers()) {
    std::mt19937 random(1);
    Factor left, right;
    Grid out(100, 100);
    for (int trial = 0; trial < 60; ++trial) {
      const size_t rows = 1 + random() % 100, depth = 1 + random() % 100,
                   columns = 1 + random() % 100;
      const WholeMatrix a(rows, depth, random), b(depth, columns, random);
      multiplier->SetLeft(left, a.view, a.turned);
      multiplier->SetRight(right, b.view, b.turned);
      for (const bool adds : {false, true}) multiplier->multiply(left, right, out, adds);
      for (size_t i = 0; i < rows * columns; ++i) {
        float sum = 0;
        for (size_t k = 0; k < depth; ++k) sum += a.At(i / columns, k) * b.At(k, i % columns);
        ASSERT_EQ(out.row(i / columns)[i % columns], 2 * sum) << multiplier->name << ", " << trial;
      }
    }
  }
}

}  // namespace
}  // namespace nightjar
