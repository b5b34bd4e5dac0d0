#include "learn/models/fm/machine.h"

#include <absl/container/flat_hash_map.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <numeric>
#include <set>

#include "core/table/arithmetic.h"

namespace nightjar {
namespace {

struct MachineShape {
  int columns = 0;
  int items = 0;  // In each row's sparse part.
  uint32_t rank = 0;
};

pb::JobSpec MachineJob(MachineShape shape) {
  pb::JobSpec job;
  job.set_model(pb::JobSpec::FM);
  job.set_window_rows(1000);
  job.set_repeats_for_factors(4);
  pb::InputSpec& input = *job.mutable_input();
  input.set_format(shape.columns == 0 ? pb::InputSpec::LIBSVM : pb::InputSpec::CSV);
  pb::MatrixSpec& linear = *job.add_matrices();
  linear.set_rows(1 << 20);
  for (int column = 0; column < shape.columns; ++column) {
    input.add_columns(std::to_string(column));
    input.add_encodings()->set_type(column == 0 && shape.items > 0 ? pb::ColumnEncoding::LIST
                                                                   : pb::ColumnEncoding::CATEGORY);
    linear.add_columns(column);
  }
  pb::MatrixSpec& factors = *job.add_matrices();
  factors.set_width(shape.rank);
  factors.set_learning_rate(0.1F);
  factors.set_beta(3);
  job.add_matrices()->set_width(1);
  return job;
}

Rows MachineRows(MachineShape shape, uint64_t count) {
  Rows rows{.columns = std::vector<std::vector<Feature>>(shape.columns)};
  for (uint64_t row = 0; row < count; ++row) {
    rows.labels.push_back(static_cast<float>(Mix64(row) % 2));
    for (int column = 0; column < shape.columns; ++column) {
      rows.columns[column].push_back(HashWord(Mix64(column + 1), Mix64(row * 99 + column) % 5));
    }
    for (int item = 0; item < shape.items; ++item) {
      rows.features.push_back(Mix64(1000 + Mix64(row * 99 + item) % 9));
      rows.values.push_back(0.5F + static_cast<float>(item) / 4);
    }
    if (shape.items > 0) rows.row_ends.push_back(rows.features.size());
  }
  return rows;
}

std::span<float> FloatsOf(const KeyedValues& part) {
  return std::get<std::span<float>>(part.values);
}

// The linear weights are zeros, and all else is noise.
class MachineTest : public testing::TestWithParam<MachineShape> {
 protected:
  MachineTest() {
    for (const KeyedValues& part : parts_) {
      const size_t width = FloatsOf(part).size() / std::max<size_t>(part.keys.size(), 1);
      for (size_t i = 0; i < part.keys.size(); ++i) {
        const std::span<float> row = FloatsOf(part).subspan(i * width, width);
        FillWithNoise(1, part.matrix, part.keys[i], part.matrix == 0 ? 0 : 0.2F, row);
        model_[{part.matrix, part.keys[i]}].assign(row.begin(), row.end());
      }
    }
  }

  // By the definition, pair by pair.
  double Margin(size_t row) {
    const bool fielded = rows_.columns.size() <= Fields::kMostColumns;
    std::vector<std::tuple<uint64_t, Feature, double>>
        features;  // With a field's seed and a value.
    for (size_t column = 0; column < rows_.columns.size(); ++column) {
      features.emplace_back(fielded ? ColumnSeed(std::to_string(column)) : 1,
                            rows_.columns[column][row], 1);
    }
    const size_t items = GetParam().items;
    for (size_t at = row * items; at < (row + 1) * items; ++at) {
      features.emplace_back(1, rows_.features[at], rows_.values[at]);
    }
    double margin = 0;
    for (size_t i = 0; i < features.size(); ++i) {
      const auto [field, feature, value] = features[i];
      for (const auto& [other_field, other, other_value] : std::span(features).first(i)) {
        const std::vector<double>& own = model_.at({1, feature});
        margin += (kFirstPairWeight + model_.at({2, Mix64(field + other_field)})[0]) * value *
                  other_value *
                  std::inner_product(own.begin(), own.end(), model_.at({1, other}).begin(), 0.0);
      }
    }
    return margin;
  }

  pb::JobSpec job_ = MachineJob(GetParam());
  Rows rows_ = MachineRows(GetParam(), 37);
  MachineBatch batch_{job_};
  std::vector<KeyedValues> parts_ = batch_.Hold(rows_);
  absl::flat_hash_map<std::pair<MatrixId, Key>, std::vector<double>> model_;
};

TEST_P(MachineTest, ScoringAndTrainingFollowTheDefinition) {
  const std::span<const float> scores = batch_.Score();
  double loss = 0;
  for (size_t row = 0; row < rows_.size(); ++row) {
    const double margin = Margin(row);
    EXPECT_NEAR(scores[row], margin, 1e-4);
    loss += std::log1p(std::exp(rows_.labels[row] > 0 ? -margin : margin));
  }
  EXPECT_NEAR(batch_.Learn({}), loss, 1e-4 * loss);
}

void CheckDerivatives(const Fields& fields) {
  FieldRows rows{.rows = 21, .columns = std::vector<std::vector<uint32_t>>(fields.own_columns())};
  for (uint32_t row = 0, draw = 0; row < rows.rows; ++row) {
    for (auto& column : rows.columns) column.push_back(Mix64(++draw) % 6);
    for (int i = 0; fields.has_bag() && i < 3; ++i) {
      rows.bag_ids.push_back(Mix64(++draw) % 6);
      rows.bag_values.push_back(0.5F + static_cast<float>(i));
    }
    if (fields.has_bag()) rows.bag_ends.push_back(rows.bag_ids.size());
  }
  std::vector<FactorSlice> factors(6);
  for (Key id = 0; id < factors.size(); ++id) FillWithNoise(1, 0, id, 0.3F, factors[id].factors);
  std::vector<float> weights;
  fields.ForEachPair([&](size_t, size_t, Key) { weights.push_back(0); });
  FillWithNoise(2, 0, 0, 0.3F, weights);
  std::vector<float> residuals(rows.rows);
  FillWithNoise(3, 0, 0, 1, residuals);
  std::vector<float> of_weights(weights.size());
  AddInteractionGradients(fields, rows, factors, weights, residuals, 1, of_weights);

  // The sum is quadratic, so a central difference is exact at any distance.
  const auto slope = [&](float& value) {
    const auto sum_at = [&](float shift) {
      const float saved = std::exchange(value, value + shift);
      std::vector<float> margins(rows.rows);
      AddInteractions(fields, rows, factors, weights, margins);
      value = saved;
      return std::inner_product(margins.begin(), margins.end(), residuals.begin(), 0.0);
    };
    return sum_at(0.5F) - sum_at(-0.5F);
  };
  for (size_t id = 0; id < factors.size(); ++id) {
    EXPECT_NEAR(factors[id].gradient[id], slope(factors[id].factors[id]), 1e-3);
  }
  for (size_t i = 0; i < weights.size(); ++i) EXPECT_NEAR(of_weights[i], slope(weights[i]), 1e-3);
}

TEST_P(MachineTest, KernelsGiveTheDerivativesOnEveryProcessor) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    CheckDerivatives(FieldsOf(job_.input()));
  }
  hwy::SetSupportedTargetsForTest(0);
}

INSTANTIATE_TEST_SUITE_P(Shapes, MachineTest,
                         testing::Values(MachineShape{7, 0, 8}, MachineShape{3, 4, 11},
                                         MachineShape{0, 5, 3}, MachineShape{66, 2, 16}));

TEST(MachineBatchTest, OnlyFeaturesThatRecurGetFactors) {
  const pb::JobSpec job = MachineJob({2, 0, 8});
  Rows rows = MachineRows({2, 0, 8}, 500);
  for (uint64_t row = 0; row < rows.size(); ++row) rows.columns[1][row] = Mix64(row + 77);
  MachineBatch batch(job);
  batch.Hold(rows);
  batch.Learn({});
  const KeyedValues pushed = batch.NarrowedPush(1).value_or(KeyedValues{});
  EXPECT_EQ(std::set(pushed.keys.begin(), pushed.keys.end()),
            std::set(rows.columns[0].begin(), rows.columns[0].end()));
  EXPECT_EQ(std::ranges::count(FloatsOf(pushed), 0), 0);
}

}  // namespace
}  // namespace nightjar
