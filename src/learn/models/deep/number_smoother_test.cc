#include "learn/models/deep/number_smoother.h"

#include <gtest/gtest.h>

#include <cmath>

#include "data/input/encode/column_encoder.h"

namespace nightjar {
namespace {

TEST(NumberSmoother, AGradientFadesOverTheBucketsOfItsOwnColumn) {
  pb::InputSpec input;
  for (const char* name : {"price", "age"}) {
    input.add_columns(name);
    pb::ColumnEncoding& encoding = *input.add_encodings();
    encoding.set_type(pb::ColumnEncoding::NUMBER);
    encoding.set_octave_bits(3);
    encoding.set_any_text(true);
    encoding.add_cuts(20.5);
  }
  // Each value, and how many buckets it is away from 16.
  const std::vector<std::pair<std::string, float>> values = {{"16", 0},
                                                             {"17", 0},
                                                             {"18", 1},
                                                             {"20", 2},
                                                             {"21", 3},
                                                             {"15", 1},
                                                             {"8", 8},
                                                             {"-16", INFINITY},
                                                             {"0", INFINITY},
                                                             {"", INFINITY},
                                                             {"unknown", INFINITY}};
  Rows rows;
  for (const auto& value : values) {
    const auto text = [&](size_t) -> std::string_view { return value.first; };
    ASSERT_TRUE(EncodeRow(MakeEncoders(input), text, rows).ok());
  }
  StepFeatures features(input);
  features.Add(rows);
  features.Seal(UINT32_MAX, UINT32_MAX);
  NumberSmoother smoother(input, 1);
  smoother.Find(features);
  std::vector<float> gradients(features.keys().size());
  gradients[features.ColumnIds(0)[0]] = 1;
  smoother.Smooth(0, UINT32_MAX, gradients);
  for (size_t row = 0; const auto& [text, distance] : values) {
    EXPECT_NEAR(gradients[features.ColumnIds(0)[row]],
                std::pow(NumberSmoother::kPassedOn, distance), 1e-6)
        << text;
    EXPECT_EQ(gradients[features.ColumnIds(1)[row++]], 0);
  }
}

}  // namespace
}  // namespace nightjar
