#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <numeric>
#include <random>

#include "learn/models/deep/rectified_layer.h"

namespace nightjar {
namespace {

// Two layers over three columns, each of which has five values and the unseen one.
struct TwoServedLayers {
  static constexpr size_t kColumns = 3;
  static constexpr size_t kValues = 5;
  using Row = std::array<uint32_t, kColumns>;  // 0 is the unseen value.

  std::vector<float> Draw(size_t count) {
    std::vector<float> values(count);
    for (float& value : values) value = std::uniform_real_distribution<float>(-1, 1)(random);
    return values;
  }
  float Embedding(size_t column, size_t value, size_t i) const {
    return value == 0 ? 0 : table[(column * kValues + value - 1) * width + i];
  }

  std::vector<float> Apply(std::span<const Row> rows) {
    shared.Reset(rows.size(), kColumns);
    vectors[0].Reshape(kColumns * kValues, width);
    for (size_t column = 0; column < kColumns; ++column) {
      for (size_t i = 0; i < kValues * width; ++i) {
        *vectors[0].at(column * kValues + i / width, i % width) =
            Embedding(column, 1 + i / width, i % width);
      }
      std::vector<uint32_t> ids;
      for (const Row& row : rows) ids.push_back(row[column]);
      const std::array<uint8_t, kValues + 1> numbers{0, 1, 2, 3, 4, 5};
      shared.AddColumn(kValues, numbers.data(), ids.data());
    }
    ColumnProducts(first, kColumns, width).Apply(shared, vectors[0], vectors[1]);
    RectifiedLayer(second, hidden).Apply(rows.size(), vectors[1], active, vectors[2]);
    std::vector<float> all(rows.size() * outputs);
    for (size_t i = 0; i < all.size(); ++i) all[i] = *vectors[2].at(i / outputs, i % outputs);
    return all;
  }

  std::vector<double> Expect(const Row& row) const {
    std::vector<double> sums(second.end() - static_cast<ptrdiff_t>(outputs), second.end());
    for (size_t unit = 0; unit < hidden; ++unit) {
      double sum = first[kColumns * width * hidden + unit];
      for (size_t i = 0; i < kColumns * width; ++i) {
        sum += Embedding(i / width, row[i / width], i % width) * first[i * hidden + unit];
      }
      for (size_t i = 0; i < outputs; ++i)
        sums[i] += std::max(sum, 0.0) * second[unit * outputs + i];
    }
    return sums;
  }

  size_t width;
  size_t hidden;
  size_t outputs;
  std::mt19937 random{1};
  std::vector<float> table = Draw(kColumns * kValues * width);
  std::vector<float> first = Draw((kColumns * width + 1) * hidden);
  std::vector<float> second = Draw((hidden + 1) * outputs);
  SharedInputs shared;
  ActiveInputs active;
  std::array<SlicedVectors, 3> vectors;
};

TEST(ServedLayersTest, EveryShapeIsRightOnEveryProcessorAndInAnyBatch) {
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const auto [width, hidden, outputs] :
         {std::array<size_t, 3>{1, 1, 1}, {16, 256, 128}, {5, 131, 70}, {35, 33, 9}}) {
      TwoServedLayers layers{width, hidden, outputs};
      std::vector<TwoServedLayers::Row> rows(23);
      for (auto& row : rows) std::ranges::generate(row, [&] { return layers.random() % 6; });
      const std::vector<float> together = layers.Apply(rows);
      for (size_t row = 0; row < rows.size(); ++row) {
        const std::vector<float> alone = layers.Apply({&rows[row], 1});
        const std::vector<double> expected = layers.Expect(rows[row]);
        for (size_t i = 0; i < outputs; ++i) {
          ASSERT_EQ(alone[i], together[row * outputs + i]) << hwy::TargetName(target) << width;
          ASSERT_NEAR(alone[i], expected[i], 1e-3) << hwy::TargetName(target) << width;
        }
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace nightjar
