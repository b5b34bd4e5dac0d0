#include "learn/models/value_scales.h"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>
#include <span>

namespace nightjar {
namespace {

using ::testing::ElementsAre;
using ::testing::FloatNear;
using ::testing::Pointwise;

// One entry in each row.
Rows MakeRows(const std::function<std::pair<Feature, float>(int)>& entry, int size = 100) {
  Rows rows;
  for (int row = 0; row < size; ++row) {
    rows.labels.push_back(0);
    rows.features.push_back(entry(row).first);
    rows.values.push_back(entry(row).second);
    rows.row_ends.push_back(row + 1);
  }
  return rows;
}

std::vector<float> Scaled(const Rows& rows) {
  pb::InputSpec spec;
  ChooseValueScales(rows, spec);
  return ValueScaler(spec).Scale(rows).values;
}

TEST(ValueScales, AFrequentFeaturesUnitAndOffsetDoNotMatter) {
  const Rows plain = MakeRows([](int i) { return std::pair(1, i % 10 + 0.5); });
  const Rows years = MakeRows([](int i) { return std::pair(1, 2000 + 3 * (i % 10)); });
  EXPECT_THAT(Scaled(years), Pointwise(FloatNear(1e-4), Scaled(plain)));
}

TEST(ValueScales, RowsThatLackACentredFeatureCanBeToldApart) {
  const Rows rows = MakeRows([](int i) { return std::pair(1, i < 90 ? 2000 + i % 2 : 0); });
  const std::vector<float> values = Scaled(rows);
  ASSERT_EQ(values.size(), 2 * 90);
  EXPECT_THAT(std::span(values).first(4), ElementsAre(-1, 1, 1, 1));
}

TEST(ValueScales, RareFeaturesShareAUnitOrKeepOnlyTheirSigns) {
  const Rows small = MakeRows([](int i) { return std::pair(i, i % 2 == 0 ? 0.001 : -0.007); });
  EXPECT_NEAR(Scaled(small)[0], 0.2, 0.01);
  EXPECT_NEAR(Scaled(small)[1], -1.4, 0.02);
  const Rows unlike = MakeRows([](int i) { return std::pair(i, std::pow(-10, i % 8)); });
  EXPECT_THAT(Scaled(unlike), testing::Each(testing::AnyOf(-1, 1)));
}

TEST(ValueScales, AWarmStartRescalesOnlyANewFeatureThatIsFarOff) {
  pb::InputSpec previous;
  previous.add_value_scales()->set_feature(1);
  previous.mutable_value_scales(0)->set_divisor(4);
  const Rows rows = MakeRows([](int i) { return std::pair(1 + i % 3, i % 3 == 1 ? 2 : 1000); });
  pb::InputSpec spec;
  ExtendValueScales(rows, previous, spec);
  ValueScaler scaler(spec);
  EXPECT_THAT(std::span(scaler.Scale(rows).values).first(3), ElementsAre(250, 2, 1));
}

TEST(ValueScaler, KeepsEachItemOfARowOnceUnlessTheModelCountedRepeats) {
  // These features all want the same slot.
  const Rows rows{.row_ends = {5, 5, 8},
                  .features = {7, 3, 7, 7, 3, 3, 9, 9},
                  .values = std::vector<float>(8, 1)};
  pb::InputSpec spec;
  EXPECT_EQ(ValueScaler(spec).Scale(rows).features, rows.features);
  spec.set_distinct_items(true);
  ValueScaler scaler(spec);
  const Rows& kept = scaler.Scale(rows);
  EXPECT_EQ(kept.features, (std::vector<Feature>{7, 3, 3, 9}));
  EXPECT_EQ(kept.row_ends, (std::vector<uint32_t>{2, 2, 4}));
  EXPECT_EQ(kept.values, std::vector<float>(4, 1));
}

}  // namespace
}  // namespace nightjar
