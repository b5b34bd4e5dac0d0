#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "core/table/arithmetic.h"
#include "core/table/key_index.h"
#include "core/table/table.h"
#include "core/table/testing.h"

namespace nightjar {
namespace {

using Spec = pb::MatrixSpec;

TEST(KeyIndex, KeepsEveryRowWhileItGrowsBeyondTheHeap) {
  constexpr Key kKeys = 700'000;
  KeyIndex index(sizeof(Key));
  for (Key i = 0; i < kKeys; ++i) {
    ASSERT_EQ(index.FindOrAdd(i << 20), i);
    ASSERT_TRUE(AllZero({index.RowAt(i), sizeof i}));
    std::memcpy(index.RowAt(i), &i, sizeof i);
  }
  for (Key i = 0; i < kKeys; ++i) {
    ASSERT_EQ(index.Find(i << 20), i);
    ASSERT_EQ(std::memcmp(index.RowAt(i), &i, sizeof i), 0);
    ASSERT_EQ(index.Find((i << 20) + 1), KeyIndex::kAbsent);
  }
}

TEST(KeyIndex, FindsExactlyItsKeysAtEveryStageOfDoubling) {
  KeyIndex index(0);
  std::mt19937_64 random(1);
  std::vector<Key> keys(1'040'000);  // Smaller tables are rebuilt at once.
  for (Key& key : keys) index.FindOrAdd(key = random());
  while (keys.size() < 1'130'000) {
    std::vector<Key> added(random() % 12'000 + 200);
    std::ranges::generate(added, std::ref(random));
    if (random() % 2 == 0) {
      index.Append(added);
      index.Complete();
    } else {
      for (const Key key : added) index.FindOrAdd(key);
    }
    keys.insert(keys.end(), added.begin(), added.end() - 200);
    index.Truncate(keys.size());
    for (const Key key : std::span(added).last(200)) ASSERT_EQ(index.Find(key), KeyIndex::kAbsent);
    size_t found = 0;
    index.ForEachSearch(std::span(keys), 64, 0, [&](KeyIndex::Search& search) {
      index.Find(search);
      for (size_t i = 0; i < search.count; ++i) {
        found += search.absent == 0 && search.places[i] == search.first + i ? 1 : 0;
      }
    });
    ASSERT_EQ(found, keys.size());
  }
}

template <typename Value>
void CompareSums(Spec::Rule rule, uint64_t rows, uint32_t width) {
  const pb::JobShape job = TestJob(1, {TestMatrix(rule, rows, width)});
  const auto weights = Weights::Create(job, 0).value();
  std::vector<Key> all(400);
  std::iota(all.begin(), all.end(), 0);
  std::vector<Value> sums(all.size() * width);
  std::mt19937_64 random(width);
  for (const size_t count : {1, 63, 64, 65, 300}) {
    std::vector<Key> keys(count);
    std::vector<Value> values;
    for (Key& key : keys) {
      key = random() % (1 + random() % all.size());
      for (size_t j = 0; j < width; ++j) {
        values.push_back(static_cast<Value>(random() >> 12) / 7);
        sums[key * width + j] += values.back();
      }
    }
    TestStep(job).Add<Value>(0, keys, values).ApplyTo(*weights);
    ASSERT_EQ(ReadRows<Value>(job, *weights, 0, all), sums) << "width " << width;
  }
}

TEST(RowTable, AddsRepeatedKeysInTheirOrderAtEveryWidth) {
  for (const uint64_t rows : {0, 400}) {
    for (const uint32_t width : {1, 2, 3, 4, 5, 7, 8, 9, 16, 17, 33, 2100}) {
      CompareSums<float>(Spec::FLOAT_SUM, rows, width);
      CompareSums<int64_t>(Spec::INTEGER_SUM, rows, width);
    }
  }
}

TEST(RowTable, RestoresTheOpenWindowOfRelease010) {
  const pb::JobShape job = TestJob(1, {TestMatrix(Spec::WINDOW_ADAGRAD, 0, 2)});
  const auto weights = Weights::Create(job, 0).value();
  const std::vector<Key> keys{7, 9};
  const std::vector<float> rows{1, 2, 9, 16, 4, 3, /**/ 5, 6, 1, 1, 0, 0};
  Bytes chunk;
  chunk.Put(std::array<uint32_t, 4>{1});
  AppendRowBlock({{0, keys, AsBytes<float>(rows)}, kRowState}, chunk);
  ASSERT_TRUE(weights->Restore(chunk.view()).ok());
  EXPECT_THAT(ReadRows<float>(job, *weights, 0, keys),
              testing::ElementsAre(1 - 4 / 51.0F, 2 - 3 / 51.0F, 5, 6));
}

// A step as a primary logs it.
struct NumberedStep {
  NumberedStep(TestStep plain, Weights& primary)
      : step(std::move(plain)),
        sections(step.sections().begin(), step.sections().end()),
        numbers(sections.size()) {
    for (size_t i = 0; i < sections.size(); ++i) primary.Number(sections[i], numbers[i]);
  }
  void ApplyTo(Weights& weights) const {
    ASSERT_TRUE(weights.Check(sections).ok());
    weights.Apply(sections, 0);
  }

  TestStep step;
  std::vector<Section> sections;
  std::vector<Bytes> numbers;
};

std::unique_ptr<Weights> CopyOf(const pb::JobShape& job, Weights& weights) {
  auto copy = Weights::Create(job, 0).value();
  weights.BeginSnapshot();
  while (const auto chunk = weights.NextSnapshotChunk())
    NJ_CHECK(copy->Restore(chunk->view()).ok());
  return copy;
}

// What a read of the step's keys gives, and then an export.
std::string Visible(const Weights& weights, const TestStep& step) {
  Bytes out;
  weights.Read(step.sections(), out);
  NJ_CHECK(weights
               .Export(Plane::kValues,
                       [&](const RowBatch& rows) {
                         out.Append(AsBytes(rows.keys));
                         out.Append(rows.values);
                         return absl::OkStatus();
                       })
               .ok());
  return std::string(out.view());
}

TEST(RowTable, NumberedStepsGiveWhatKeysDoWhileThePrimaryChanges) {
  pb::JobShape job = MixedJob(1, 4000);
  job.mutable_matrices(1)->set_summed_rows(5);
  const auto plain = Weights::Create(job, 0).value();
  std::array replicas{CopyOf(job, *plain), CopyOf(job, *plain), CopyOf(job, *plain)};
  std::mt19937_64 random(1);
  for (int term = 0; term < 20; ++term) {
    Weights& primary = *replicas[random() % 2];
    primary.CancelNumbers();
    std::vector<NumberedStep> log;
    while (log.size() < 4) log.emplace_back(RandomStep(job, 0, random() % 300, random), primary);
    ASSERT_EQ(log[0].sections[1].form, KeyForm::kNumbered);
    for (const NumberedStep& committed : std::span(log).first(random() % 5)) {
      committed.step.ApplyTo(*plain);
      for (const auto& replica : replicas) committed.ApplyTo(*replica);
    }
    if (term % 3 == 0) replicas[2] = CopyOf(job, primary);
    for (const auto& replica : replicas) {
      ASSERT_TRUE(Visible(*replica, log.back().step) == Visible(*plain, log.back().step));
    }
  }
}

TEST(RowTable, ABackupIndexesItsRowsOnceManyAreWaiting) {
  // So many matrices share the allowance that each may leave only 2,048 rows out.
  const pb::JobShape job = TestJob(1, std::vector(4096, TestMatrix(Spec::FLOAT_SUM, 0, 1)));
  const auto primary = Weights::Create(job, 0).value();
  const auto backup = Weights::Create(job, 0).value();
  std::vector<Key> keys(1000);
  for (Key first = 0; first < 10'000; first += keys.size()) {
    std::iota(keys.begin(), keys.end(), first);
    const std::vector<float> values(keys.begin(), keys.end());
    TestStep step(job);
    step.Add(0, keys, values).Add(0, keys, values);
    const NumberedStep numbered(std::move(step), *primary);
    numbered.ApplyTo(*primary);
    numbered.ApplyTo(*backup);
  }
  EXPECT_THAT(ReadRows<float>(job, *backup, 0, {7, 5000, 9999, 10'000}),
              testing::ElementsAre(14, 10'000, 19'998, 0));
}

TEST(RowTable, RefusesNumbersFromATableWithAnotherOrder) {
  const pb::JobShape job = TestJob(1, {TestMatrix(Spec::FLOAT_SUM, 0, 1)});
  const auto primary = Weights::Create(job, 0).value();
  const auto backup = Weights::Create(job, 0).value();
  TestStep(job).Add<float>(0, {7, 9}, {1, 1}).ApplyTo(*primary);
  TestStep(job).Add<float>(0, {9, 7}, {1, 1}).ApplyTo(*backup);
  const NumberedStep step(std::move(TestStep(job).Add<float>(0, {7}, {1})), *primary);
  EXPECT_TRUE(primary->Check(step.sections).ok());
  EXPECT_TRUE(absl::IsDataLoss(backup->Check(step.sections)));
}

TEST(AllHashTo, AgreesWithTheShardMap) {
  for (const uint32_t shards : {1, 2, 3, 6, 7, 64, 1000}) {
    const pb::JobShape job = TestJob(shards, {TestMatrix(Spec::FLOAT_SUM, 0, 1)});
    for (Key key = 0; key < 300; ++key) {
      for (ShardId shard = 0; shard < shards; ++shard) {
        ASSERT_EQ(AllHashTo(shard, shards, {&key, 1}),
                  ShardMap(job).ShardOf(job.matrices(0), key) == shard);
      }
    }
  }
}

}  // namespace
}  // namespace nightjar
