#include "core/table/id_counts.h"

#include <gtest/gtest.h>

#include <numeric>

#include "core/table/testing.h"

namespace nightjar {
namespace {

// With this many ids a page is split 13 times, which is more bits than an entry can spare.
TEST(IdCounts, AnImportOfMillionsKeepsTheirCountsAndTheirSize) {
  constexpr size_t kIds = 4'000'000;
  pb::MatrixSpec matrix = TestMatrix(pb::MatrixSpec::ROWWISE_ADAGRAD, 0, 1);
  matrix.set_min_count(2);
  const Slice slice{matrix, 0, 0, ShardMap(TestJob(1, {matrix}))};
  std::vector<Key> keys(kIds / 100);
  const std::vector<uint8_t> once(keys.size(), 1);
  const auto admitted_from = [&](IdCounts& counts, Key first) {
    std::iota(keys.begin(), keys.end(), first);
    std::vector<uint32_t> admitted;
    counts.Count(keys, once.data(), admitted);
    return admitted.size();
  };
  IdCounts old(slice);
  for (Key first = 0; first < kIds; first += keys.size()) admitted_from(old, first);

  IdCounts counts(slice);
  const auto import = [&](const RowBatch& rows) {
    EXPECT_TRUE(IdCounts::IsPossible(rows));
    counts.Import(rows);
    return absl::OkStatus();
  };
  ASSERT_TRUE(old.Export(import).ok());
  EXPECT_LE(counts.bytes(), old.bytes());
  EXPECT_EQ(admitted_from(counts, 0), admitted_from(old, 0));
  EXPECT_GT(admitted_from(counts, kIds / 2), keys.size() * 99 / 100);
  EXPECT_LT(admitted_from(counts, kIds), keys.size() / 100);
}

TEST(IdCounts, ASnapshotHoldsNoFreeEntriesAndRefusesWrongLengths) {
  pb::MatrixSpec matrix = TestMatrix(pb::MatrixSpec::ROWWISE_ADAGRAD, 0, 1);
  matrix.set_min_count(5);
  const Slice slice{matrix, 0, 0, ShardMap(TestJob(1, {matrix}))};
  std::vector<Key> keys(65'000);  // All pages have just been split.
  std::iota(keys.begin(), keys.end(), 0);
  IdCounts counts(slice), restored(slice);
  std::vector<uint32_t> admitted;
  counts.Count(keys, std::vector<uint8_t>(keys.size(), 1).data(), admitted);

  Bytes snapshot;
  RowCollector collector;
  counts.tracked().BeginSnapshot();
  while (counts.tracked().ContinueSnapshot(counts.Lines(), collector, snapshot)) continue;
  EXPECT_LT(snapshot.size(), counts.bytes() * 6 / 10);
  EXPECT_NEAR(static_cast<double>(counts.SnapshotBytes()) / static_cast<double>(snapshot.size()), 1,
              0.01);
  for (ByteReader reader(snapshot.view()); !reader.done();) {
    RowBatch lines = TakeRowBlock(reader, keys)->rows;
    ASSERT_TRUE(restored.Restore(lines));
    lines.values.remove_suffix(sizeof(uint32_t));
    EXPECT_FALSE(restored.Restore(lines));
  }
  EXPECT_EQ(restored.SnapshotBytes(), counts.SnapshotBytes());
}

}  // namespace
}  // namespace nightjar
