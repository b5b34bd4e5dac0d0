#include "learn/models/design_matrix.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <map>
#include <set>

#include "base/numbers.h"

namespace nightjar {
namespace {

constexpr uint32_t kColumns = 8;

pb::JobSpec Job(uint64_t matrix_rows) {
  pb::JobSpec job;
  job.set_servers(3);
  pb::MatrixSpec& matrix = *job.add_matrices();
  matrix.set_rows(matrix_rows);
  for (uint32_t column = 0; column < kColumns; ++column) matrix.add_columns(column);
  return job;
}

constexpr uint64_t kRowsOfEra = 1'000'000;

// The columns run from one value to nearly a new one in each row. Each era has values of its own.
Feature FeatureAt(uint32_t column, uint64_t row) {
  constexpr std::array<uint64_t, kColumns> kValues = {1, 16, 4096, 5, 200, 1 << 24, 30, 65536};
  const uint64_t draw = Mix64(row * kColumns + column);
  const uint64_t value = draw % (1 + Mix64(draw) % kValues[column]);
  return Mix64(value * kColumns + column + (row / kRowsOfEra << 40));
}

// Adds rows in pieces of every size.
void Fill(DesignMatrix& design, uint64_t first, uint64_t count) {
  design.Clear();
  for (uint64_t row = first; row < first + count;) {
    Rows rows;
    rows.columns.resize(kColumns);
    for (const uint64_t end = std::min(row + 1 + Mix64(row) % 1500, first + count); row < end;
         ++row) {
      rows.labels.push_back(0);
      for (uint32_t i = 0; i < kColumns; ++i) rows.columns[i].push_back(FeatureAt(i, row));
    }
    design.Add(rows);
  }
}

float WeightOf(Key key) { return static_cast<float>(Mix64(key) % 1000) / 777; }

void CheckStep(DesignMatrix& design, uint64_t matrix_rows, uint64_t first, uint64_t count) {
  Fill(design, first, count);
  std::vector<float> weights;
  float bias = 0;
  const std::span<const Key> keys = design.Seal(Precision::kFloat32, weights, bias)[0].keys;
  std::ranges::transform(keys, weights.begin(), WeightOf);
  std::vector<float> margins(count, 1);
  design.MultiplyInOrder(weights, margins);
  std::vector<float> fast_margins(count, 1);
  design.Multiply(weights, fast_margins);

  std::vector<float> terms(count);
  std::map<Key, std::pair<float, int64_t>> expected;
  for (uint64_t row = 0; row < count; ++row) {
    terms[row] = static_cast<float>(row % 7);
    float margin = 1;
    for (uint32_t column = 0; column < kColumns; ++column) {
      const Key key = KeyOfFeature(FeatureAt(column, first + row), matrix_rows);
      margin += WeightOf(key);
      expected[key].first += terms[row];
      ++expected[key].second;
    }
    ASSERT_EQ(margins[row], margin) << row;  // To the bit, whichever keys are hot.
    ASSERT_NEAR(fast_margins[row], margin, 1e-5) << row;
  }
  // Few places are repeats, or for keys of earlier steps, unless the steps have just shrunk.
  EXPECT_LE(keys.size(), expected.size() * 3 / 2 + (count < 10'000 ? 5000 : 20));

  std::vector<float> sums(keys.size());
  std::vector<int64_t> counts(keys.size());
  design.MultiplyTransposed(terms, sums);
  design.Count(counts);
  std::map<Key, std::pair<float, int64_t>> found;
  for (size_t place = 0; place < keys.size(); ++place) {
    found[keys[place]].first += sums[place];
    found[keys[place]].second += counts[place];
  }
  std::erase_if(found,
                [](const auto& entry) { return entry.second == std::pair(0.0F, int64_t{0}); });
  EXPECT_TRUE(found == expected);
}

TEST(DesignMatrix, ColumnsAgreeWithPlainSumsOnEveryProcessor) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const uint64_t matrix_rows :
         std::array<uint64_t, 5>{0, 2, 1 << 22, UINT32_MAX, 1ULL << 33}) {
      const pb::JobSpec job = Job(matrix_rows);
      const auto design = DesignMatrix::Create(job);
      for (const uint64_t count : {1, 12'000, 0, 1024, 65, 3000}) {
        CheckStep(*design, matrix_rows, count, count);
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(DesignMatrix, AColumnMayHaveMoreKeysThanItsCodesCanTellApart) {
  const pb::JobSpec job = Job(1 << 30);
  CheckStep(*DesignMatrix::Create(job), 1 << 30, 0, 70'000);
}

TEST(DesignMatrix, ValuesMayChangeBetweenStepsAndWithinOne) {
  for (const uint64_t matrix_rows : {0, 1 << 22}) {
    const pb::JobSpec job = Job(matrix_rows);
    const auto design = DesignMatrix::Create(job);
    for (const uint64_t first :
         {uint64_t{0}, kRowsOfEra, 2 * kRowsOfEra - 5000, 3 * kRowsOfEra - 19'000}) {
      CheckStep(*design, matrix_rows, first, 20'000);
    }
  }
}

TEST(DesignMatrix, ADenseMatrixHasEachKeyOnceInTheOrderOfFrames) {
  const pb::JobSpec job = Job(1 << 22);
  const auto design = DesignMatrix::Create(job);
  Fill(*design, 0, 20'000);
  std::vector<float> values;
  float bias = 0;
  const std::span<const Key> keys = design->Seal(Precision::kFloat32, values, bias)[0].keys;
  EXPECT_TRUE(
      std::ranges::is_sorted(keys, {}, [](Key key) { return std::pair(key % 3, key / 3 >> 16); }));
  EXPECT_EQ(std::set(keys.begin(), keys.end()).size(), keys.size());
  const std::vector<size_t> constant = design->ConstantPlaces();
  ASSERT_EQ(constant.size(), 1);
  EXPECT_EQ(keys[constant[0]], KeyOfFeature(FeatureAt(0, 0), 1 << 22));
}

TEST(DesignMatrix, ThousandsOfColumnsAreCounted) {
  pb::JobSpec job = Job(1 << 30);
  constexpr int kCopies = 300;
  for (uint32_t i = kColumns; i < kCopies * kColumns; ++i)
    job.mutable_matrices(0)->add_columns(i % kColumns);
  const auto design = DesignMatrix::Create(job);
  Fill(*design, 0, 300);
  std::vector<int64_t> counts;
  int64_t bias = 0;
  const std::span<const Key> keys = design->Seal(Precision::kFloat32, counts, bias)[0].keys;
  design->Count(counts);
  std::map<Key, int64_t> excess;
  for (size_t place = 0; place < keys.size(); ++place) excess[keys[place]] += counts[place];
  for (uint32_t i = 0; i < 300 * kColumns; ++i) {
    excess[KeyOfFeature(FeatureAt(i % kColumns, i / kColumns), 1 << 30)] -= kCopies;
  }
  for (const auto& [key, count] : excess) ASSERT_EQ(count, 0) << key;
}

TEST(DesignMatrix, AKeyInEveryRowOfTheLargestStepKeepsItsPrecision) {
  pb::JobSpec job;
  job.add_matrices()->add_columns(0);
  const auto design = DesignMatrix::Create(job);
  design->Add({.labels = std::vector<float>(kMaxStepRows),
               .columns = {std::vector<Feature>(kMaxStepRows, 7)}});
  std::vector<float> sums;
  float bias = 0;
  design->Seal(Precision::kFloat32, sums, bias);
  design->MultiplyTransposed(std::vector(kMaxStepRows, 0.1F), sums);
  EXPECT_NEAR(sums.at(0) / kMaxStepRows, 0.1, 1e-4);
}

// Leaving a row out of a weight needs the row's whole gradient for it.
TEST(DesignMatrix, VisitsAFeatureThatARowRepeatsOnceWithItsSum) {
  pb::JobSpec job;
  job.mutable_input()->set_format(pb::InputSpec::LIBSVM);
  job.add_matrices()->set_rows(1000);
  Rows rows;
  rows.labels = {0, 1};
  rows.row_ends = {3, 4};
  rows.features = {Mix64(1), Mix64(2), Mix64(1), Mix64(1)};
  rows.values = {1, 5, 2, 7};
  const auto design = DesignMatrix::Create(job);
  design->Clear();
  design->Add(rows);
  std::vector<float> weights;
  float bias = 0;
  design->Seal(Precision::kFloat32, weights, bias);
  using Visits = std::multiset<std::pair<size_t, float>>;
  Visits visits;
  design->VisitEntries([&](size_t row, size_t, float value) { visits.emplace(row, value); });
  EXPECT_EQ(visits, (Visits{{0, 3}, {0, 5}, {1, 7}}));
}

}  // namespace
}  // namespace nightjar
