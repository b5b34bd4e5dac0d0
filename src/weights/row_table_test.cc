#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "weights/arithmetic.h"
#include "weights/key_index.h"
#include "weights/table.h"
#include "weights/testing.h"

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

template <typename Value>
void CompareSums(Spec::Rule rule, uint64_t rows, uint32_t width) {
  const pb::JobSpec job = TestJob(1, {TestMatrix(rule, rows, width)});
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
  const pb::JobSpec job = TestJob(1, {TestMatrix(Spec::WINDOW_ADAGRAD, 0, 2)});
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

TEST(AllHashTo, AgreesWithTheShardMap) {
  for (const uint32_t shards : {1, 2, 3, 6, 7, 64, 1000}) {
    const pb::JobSpec job = TestJob(shards, {TestMatrix(Spec::FLOAT_SUM, 0, 1)});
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
