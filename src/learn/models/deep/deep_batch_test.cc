#include "learn/models/deep/deep_batch.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <map>
#include <numeric>
#include <random>

#include "learn/models/deep/testing.h"

namespace nightjar {
namespace {

struct DeepCase {
  uint32_t width;
  std::vector<uint32_t> layers;
  size_t rows;
  uint32_t cross_layers = 0;
};

constexpr std::array<const char*, 3> kDeepColumns = {"site", "tags", "topics"};

pb::JobSpec DeepJob(const DeepCase& shape) {
  pb::JobSpec job;
  for (const char* name : kDeepColumns) {
    job.mutable_input()->add_encodings()->set_tags_items(job.input().columns_size() > 0);
    job.mutable_input()->add_columns(name);
  }
  job.mutable_input()->set_distinct_items(true);
  AddTestNetwork(shape.width, shape.layers, shape.cross_layers, 5, job);
  return job;
}

// Has a second, plain implementation of the model, in doubles.
class DeepBatchTest : public testing::TestWithParam<DeepCase> {
 protected:
  DeepBatchTest() {
    std::mt19937_64 random(GetParam().rows);
    rows_.columns.resize(kDeepColumns.size());
    items_.resize(GetParam().rows);
    for (auto& lists : items_) {
      rows_.labels.push_back(static_cast<float>(random() % 3) / 2);
      rows_.weights.push_back(static_cast<float>(1 + random() % 3));
      for (size_t column = 0; column < kDeepColumns.size(); ++column) {
        const uint64_t seed = ColumnSeed(kDeepColumns[column]);
        rows_.columns[column].push_back(HashWord(seed, random() % 4));
        for (uint64_t item = column == 0 ? 0 : random() % 4; item > 0; --item) {
          lists[column].push_back(TagItem(seed, HashWord(seed, 10 * item + random() % 2)));
          const size_t repeats = 1 + random() % 2;
          rows_.features.insert(rows_.features.end(), repeats, lists[column].back());
          rows_.values.insert(rows_.values.end(), repeats, 1);
        }
      }
      rows_.row_ends.push_back(rows_.features.size());
    }
    parts_ = batch_.Hold(rows_);
    std::normal_distribution<float> normal(0, 0.25);
    ForEachValue([&](std::vector<double>& row, size_t, float&) { row.push_back(normal(random)); });
  }
  ~DeepBatchTest() override { hwy::SetSupportedTargetsForTest(0); }

  template <typename Visit>
  void ForEachValue(Visit visit) {
    for (const KeyedValues& part : parts_) {
      const size_t width = job_.matrices(static_cast<int>(part.matrix)).width();
      for (size_t i = 0; float& value : std::get<std::span<float>>(part.values)) {
        visit(model_[{part.matrix, part.keys[i / width]}], i % width, value);
        ++i;
      }
    }
  }

  void Pull() {
    ForEachValue([](std::vector<double>& row, size_t i, float& value) { value = row[i]; });
  }

  std::vector<double> Through(int layer, const std::vector<double>& inputs) const {
    std::vector<double> outputs = model_.at({layer, inputs.size()});
    for (size_t input = 0; input < inputs.size(); ++input) {
      const std::vector<double>& weights = model_.at({layer, input});
      for (size_t i = 0; i < outputs.size(); ++i) outputs[i] += inputs[input] * weights[i];
    }
    return outputs;
  }

  // In the order of ForEachValue, after a first step that has left other values in every buffer.
  std::vector<float> Gradients(const Multiplier& multiplier, size_t threads) {
    DeepBatch batch(job_, multiplier);
    Crew crew(threads);
    batch.UseCrew(crew);
    for (int step = 0; step < 2; ++step) {
      parts_ = batch.Hold(rows_);
      Pull();
      EXPECT_NEAR(batch.Learn({}), Loss(), 0.01 * Loss());
    }
    std::vector<float> gradients;
    ForEachValue([&](std::vector<double>&, size_t, float value) { gradients.push_back(value); });
    return gradients;
  }

  double Margin(size_t row) const {
    double margin = 0;
    std::vector<double> inputs;
    for (size_t column = 0; column < kDeepColumns.size(); ++column) {
      std::vector<double> sum = model_.at({kEmbeddingMatrix, rows_.columns[column][row]});
      for (const Feature item : items_[row][column]) {
        for (size_t i = 0; i < sum.size(); ++i) {
          sum[i] += model_.at({kEmbeddingMatrix, item})[i] / std::sqrt(items_[row][column].size());
        }
      }
      margin += sum[0];
      inputs.insert(inputs.end(), sum.begin() + 1, sum.end());
    }
    const std::vector<double> embedded = inputs;
    for (int down = LayersEnd(job_); down < job_.matrices_size(); down += 2) {
      std::vector<double> narrow = Through(down, inputs);
      narrow.push_back(1);
      for (size_t i = 0; i < inputs.size(); ++i) {
        const std::vector<double>& up = model_.at({down + 1, i});
        inputs[i] += embedded[i] * std::inner_product(up.begin(), up.end(), narrow.begin(), 0.0);
      }
    }
    inputs = Through(kFirstLayerMatrix, inputs);
    for (int layer = kFirstLayerMatrix + 1; layer < LayersEnd(job_); ++layer) {
      for (double& input : inputs) input = std::max(input, 0.0);
      inputs = Through(layer, inputs);
    }
    return margin + inputs[0];
  }

  double Loss() const {
    double loss = 0;
    for (size_t row = 0; row < rows_.size(); ++row) {
      const double margin = Margin(row);
      loss += rows_.weights[row] * (std::log1p(std::exp(margin)) - rows_.labels[row] * margin);
    }
    return loss;
  }

  pb::JobSpec job_ = DeepJob(GetParam());
  Rows rows_;
  std::vector<std::array<std::vector<Feature>, kDeepColumns.size()>> items_;  // [row][column]
  DeepBatch batch_{job_, kFloatMultiplier};
  std::vector<KeyedValues> parts_;
  std::map<std::pair<MatrixId, Key>, std::vector<double>> model_;
};

TEST_P(DeepBatchTest, ScoresAndGradientsFollowTheDefinitionOnEveryInstructionSet) {
  ASSERT_TRUE(IsDeepModel(job_));
  std::vector<double> differences;
  ForEachValue([&](std::vector<double>& row, size_t i, float&) {
    constexpr double kNudge = 1e-7;
    const double value = std::exchange(row[i], row[i] + kNudge);
    const double above = Loss();
    row[i] = value - kNudge;
    differences.push_back((above - Loss()) / (2 * kNudge));
    row[i] = value;
  });

  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    Pull();
    const std::span<const float> scores = batch_.Score();
    for (size_t row = 0; row < rows_.size(); ++row) ASSERT_NEAR(scores[row], Margin(row), 1e-4);
    EXPECT_NEAR(batch_.Learn({}), Loss(), 1e-4 * Loss());
    auto expected = differences.begin();
    ForEachValue([&](std::vector<double>&, size_t, float gradient) {
      EXPECT_NEAR(gradient, *expected, 1e-3 + 1e-4 * std::abs(*expected));
      ++expected;
    });
  }
}

double RelativeDistance(const std::vector<float>& found, const std::vector<float>& exact) {
  double errors = 0;
  for (size_t i = 0; i < exact.size(); ++i) errors += std::pow(found.at(i) - exact[i], 2);
  return std::sqrt(errors / std::inner_product(exact.begin(), exact.end(), exact.begin(), 0.0));
}

// Rounding to bfloat16 switches a few units on or off. multiply_test.cc holds each product exactly.
TEST_P(DeepBatchTest, GradientsHardlyDependOnTheThreadsOrTheMultiplier) {
  const std::vector<float> exact = Gradients(kFloatMultiplier, 1);
  for (const Multiplier* multiplier : ExactMultipliers()) {
    SCOPED_TRACE(multiplier->name);
    const std::vector<float> alone = Gradients(*multiplier, 1);
    EXPECT_LT(RelativeDistance(alone, exact), 0.05);
    EXPECT_LT(RelativeDistance(Gradients(*multiplier, 3), alone), 1e-5);
  }
}

// Bytes switch more units, and their scales depend on which rows are computed together. That
// follows from the number of threads, and not from which thread takes which rows.
TEST_P(DeepBatchTest, GradientsInBytesAreCloseAndDoNotDependOnTiming) {
  if (!HasByteMultiplier()) GTEST_SKIP() << "this processor does not train in bytes";
  const std::vector<float> exact = Gradients(kFloatMultiplier, 1);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_LT(RelativeDistance(Gradients(kByteMultiplier, 1), exact), 0.05);
    const std::vector<float> shared = Gradients(kByteMultiplier, 3);
    EXPECT_LT(RelativeDistance(shared, exact), 0.05);
    EXPECT_LT(RelativeDistance(Gradients(kByteMultiplier, 3), shared), 1e-5);
  }
}

TEST_P(DeepBatchTest, TwoLanesTogetherPushWhatOneWould) {
  std::map<std::pair<const void*, size_t>, double> missing;  // By row of the model, and place.
  Pull();
  const double loss = batch_.Learn({});
  ForEachValue([&](std::vector<double>& row, size_t i, float value) {
    missing[{&row, i}] += value;
  });

  job_.set_span_steps(3);
  job_.mutable_matrices(kEmbeddingMatrix)
      ->set_min_count(rows_.size() / 4);  // About half are frequent.
  Crew crew(2);
  batch_.UseCrew(crew);
  std::vector<KeyedValues> slow, fast;
  for (const KeyedValues& part : batch_.Hold(rows_)) (part.slow ? slow : fast).push_back(part);
  ASSERT_FALSE(fast[0].keys.empty());
  const auto push = [&] {
    ForEachValue([&](std::vector<double>& row, size_t i, float value) {
      missing[{&row, i}] -= value;
    });
  };
  parts_ = slow;
  Pull();
  parts_ = fast;
  double losses = 0;
  for (const size_t third : {1, 2, 0}) {
    Pull();
    const size_t first = rows_.size() * third / 3;
    losses += batch_.LearnRows(first, rows_.size() * (third + 1) / 3 - first);
    push();
  }
  batch_.EndSpan();
  parts_ = slow;
  push();
  EXPECT_NEAR(losses, loss, 1e-4 * loss);
  for (const auto& [place, value] : missing) ASSERT_NEAR(value, 0, 1e-3);
}

TEST_P(DeepBatchTest, ASampledRowIsScoredWithoutItsOwnStep) {
  constexpr float kBeta = 8;  // At so high a rate, it alone sets every step.
  job_.mutable_matrices(kEmbeddingMatrix)->set_learning_rate(1e9F);
  job_.mutable_matrices(kEmbeddingMatrix)->set_beta(kBeta);
  job_.mutable_series()->set_weight_unit(1);
  job_.mutable_level_sample()->set_keeps_slopes(true);
  for (size_t row = 0; row < rows_.size(); ++row) batch_.NoteSampled(row);
  Pull();
  batch_.Learn({});
  Rows sample = rows_;
  sample.chances.assign(sample.size(), 1);
  sample.residuals.assign(batch_.residuals().begin(), batch_.residuals().end());
  for (size_t row = 0; row < sample.size(); ++row) batch_.AddOwnGradients(0, row, sample.gradients);

  parts_ = batch_.Hold(sample);
  Pull();
  std::vector<float> scores(sample.size());
  std::ranges::copy(batch_.Score(), scores.begin());
  constexpr float kNoOtherRows = 1e-30F;  // Theirs would wear the step away.
  const auto squares = std::get<std::span<float>>(parts_[0].values);
  batch_.Unlearn(
      sample, [&] { std::ranges::fill(squares, kNoOtherRows); }, scores);

  const size_t last = rows_.size() - 1;
  std::fill_n(rows_.weights.begin(), last, 0.0F);
  parts_ = batch_.Hold(rows_);
  Pull();
  batch_.Learn({});
  parts_.resize(1);
  ForEachValue([](std::vector<double>& row, size_t i, float own) { row[i] += own / kBeta; });
  EXPECT_NEAR(scores[last], Margin(last), 1e-4);
}

TEST_P(DeepBatchTest, AStepWithoutRowsPushesNoGradient) {
  const std::vector<KeyedValues> parts = batch_.Hold({});
  EXPECT_EQ(batch_.Learn({}), 0);
  for (const KeyedValues& part : std::span(parts).first(job_.matrices_size())) {
    EXPECT_TRUE(part.keys.empty());
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, DeepBatchTest,
                         testing::Values(DeepCase{1, {1, 1}, 7}, DeepCase{3, {5, 1}, 400},
                                         DeepCase{16, {16, 3, 1}, 13}, DeepCase{2, {83, 4, 1}, 31},
                                         DeepCase{2, {3, 1}, 210, 2}, DeepCase{16, {4, 1}, 9, 1},
                                         DeepCase{2, {1}, 20}, DeepCase{2, {3, 1}, 11, 3}));

// Scores and gradients of two steps. Column c has values[c] values in the first, and those of the
// next column in the second, so that other columns are folded.
std::vector<float> LearnFromCategories(const std::vector<uint64_t>& values, const DeepCase& shape,
                                       float rows_worth_folding, size_t threads,
                                       StripWords words = StripWords::kFloats) {
  pb::JobSpec job;
  for (size_t column = 0; column < values.size(); ++column) {
    job.mutable_input()->add_columns(std::to_string(column));
    job.mutable_input()->add_encodings();
  }
  AddTestNetwork(shape.width, shape.layers, 0, 0, job);
  Multiplier multiplier = kFloatMultiplier;
  multiplier.rows_worth_folding = rows_worth_folding;
  multiplier.folded_words = words;
  DeepBatch batch(job, multiplier);
  Crew crew(threads);
  batch.UseCrew(crew);
  std::mt19937_64 random(1);
  std::vector<float> results;
  for (const size_t step : {0, 1}) {
    Rows rows;
    rows.columns.resize(values.size());
    for (size_t row = 0; row < shape.rows; ++row) {
      rows.labels.push_back(static_cast<float>(random() % 2));
      for (size_t column = 0; column < values.size(); ++column) {
        const uint64_t value = random() % values[(column + step) % values.size()];
        rows.columns[column].push_back(HashWord(Mix64(column + 1), value));
      }
    }
    const std::vector<KeyedValues> parts = batch.Hold(rows);
    for (const KeyedValues& part : parts) {
      // Sums of such weights are exact in any order, so no rounding switches a unit on or off.
      for (float& value : std::get<std::span<float>>(part.values)) {
        value = (static_cast<float>(random() % 5) - 2) / 8;
      }
      // Nor does that of halves, since the first layer's sums then keep away from 0.
      if (part.matrix != kFirstLayerMatrix) continue;
      for (float& bias : std::get<std::span<float>>(part.values).last(shape.layers[0])) {
        bias += 1.0F / 128;
      }
    }
    std::ranges::copy(batch.Score(), std::back_inserter(results));
    batch.Learn({});
    for (const KeyedValues& part : parts) {
      std::ranges::copy(std::get<std::span<float>>(part.values), std::back_inserter(results));
    }
  }
  return results;
}

TEST(FoldedColumns, ChangeNoScoreOrGradientWhetherSomeOrAllAreFolded) {
  const std::vector<uint64_t> values = {3, 1'000'000, 40, 300, 2, 500};
  for (const DeepCase& shape :
       {DeepCase{16, {70, 5, 1}, 1601}, DeepCase{3, {33, 1}, 799}, DeepCase{21, {2, 1}, 45}}) {
    const std::vector<float> plain = LearnFromCategories(values, shape, INFINITY, 1);
    for (const auto& [worth, threads] : {std::pair(0.0F, 1), {1.5F, 1}, {4.0F, 3}}) {
      const std::vector<float> folded = LearnFromCategories(values, shape, worth, threads);
      ASSERT_EQ(folded.size(), plain.size());
      for (size_t i = 0; i < plain.size(); ++i) {
        ASSERT_NEAR(folded[i], plain[i], 1e-3 + 1e-4 * std::abs(plain[i])) << worth << ", " << i;
      }
    }
  }
}

TEST(FoldedColumns, HalvesHardlyChangeTheGradients) {
  if (!HasByteMultiplier()) GTEST_SKIP() << "this processor does not train in bytes";
  const std::vector<uint64_t> values = {3, 1'000'000, 40, 300, 1, 500};
  for (const DeepCase& shape : {DeepCase{16, {70, 1}, 1601}, DeepCase{21, {2, 1}, 45}}) {
    const std::vector<float> plain = LearnFromCategories(values, shape, INFINITY, 1);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_LT(
          RelativeDistance(LearnFromCategories(values, shape, 0, 1, StripWords::kHalves), plain),
          0.005)
          << hwy::TargetName(target);
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST(DeepLayout, RefusesLayersThatDoNotFitEachOther) {
  pb::JobSpec job = DeepJob({2, {4, 3, 1}});
  job.mutable_matrices(1)->set_width(5);
  EXPECT_FALSE(IsDeepModel(job));
  EXPECT_FALSE(IsDeepModel(DeepJob({2, {4, 2}})));
  EXPECT_FALSE(IsDeepModel(DeepJob({2, {4096, 4096, 1}})));
}

}  // namespace
}  // namespace nightjar
