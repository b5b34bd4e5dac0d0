#include "shard/push_merger.h"

#include <gmock/gmock.h>

#include <map>

#include "shard/packed_sums.h"
#include "weights/arithmetic.h"
#include "weights/testing.h"

namespace nightjar {
namespace {

class PushMergerTest : public testing::Test {
 protected:
  using Totals = std::map<std::pair<uint16_t, uint32_t>, float>;

  static pb::JobSpec Job(uint64_t rows) {
    pb::JobSpec job = MixedJob(1, rows);
    job.set_window_rows(100);
    return job;
  }

  static bool Push(PushMerger& merger, uint16_t matrix, const std::vector<uint32_t>& rows,
                   float gradient, Encoding encoding = Encoding::kBfloat16) {
    const std::vector<uint16_t> values(rows.size(), ToBfloat16(gradient));
    return merger.Take({{0, static_cast<uint32_t>(rows.size()), matrix, encoding},
                        AsBytes<uint32_t>(rows),
                        AsBytes<uint16_t>(values)});
  }

  static Totals Drain(const pb::JobSpec& job, PushMerger& merger) {
    Bytes out;
    merger.MoveTo(out);
    out = UnpackSums(job, out.view()).value();
    std::vector<Section> sections;
    EXPECT_TRUE(ParseSections(job, SectionKind::kStep, out.view(), sections).ok());
    Totals totals;
    for (const Section& section : sections) {
      for (size_t i = 0; i < section.count; ++i) {
        totals[{section.matrix, AsSpan<uint32_t>(section.keys)[i]}] +=
            FromBfloat16(AsSpan<uint16_t>(section.values)[i]);
      }
    }
    return totals;
  }
};

TEST_F(PushMergerTest, EveryPushCountsOnceWhateverHintsCollideOrLinger) {
  const pb::JobSpec job = Job(2000);
  PushMerger merger(job);
  std::mt19937_64 random(1);
  for (int entry = 0; entry < 20; ++entry) {
    Totals expected;
    for (int step = 0; step < 40; ++step) {
      const uint16_t matrix = random() % 2 == 0 ? 0 : 6;
      std::vector<uint32_t> rows(random() % 700);
      for (uint32_t& row : rows) ++expected[{matrix, row = random() % 2000}];
      ASSERT_TRUE(Push(merger, matrix, rows, 1));
    }
    EXPECT_LT(merger.bytes(), 2 * 4 * expected.size());
    EXPECT_EQ(Drain(job, merger), expected);
  }
}

TEST_F(PushMergerTest, RowsAtTheEdgesOfRegionsSurvivePacking) {
  const pb::JobSpec job = Job(4 * 65536 + 1);
  PushMerger merger(job);
  Push(merger, 0, {4 * 65536, 65535, 0, 65536, 65535}, 1);
  EXPECT_EQ(Drain(job, merger),
            (Totals{{{0, 0}, 1}, {{0, 65535}, 1 + 1}, {{0, 65536}, 1}, {{0, 4 * 65536}, 1}}));
}

TEST_F(PushMergerTest, CutOrMiscountedSumsAreRefused) {
  const pb::JobSpec job = Job(10);
  Bytes packed;
  PackSums(job, 0, std::vector<RowGradient>{{1, 1}, {2, 1}}, packed);
  for (size_t size = 8; size < packed.size(); size += 8) {
    EXPECT_FALSE(UnpackSums(job, packed.view().substr(0, size)));
  }
  for (const char count : {1, 3}) {
    packed.data()[sizeof(SectionHeader)] = count;
    EXPECT_FALSE(UnpackSums(job, packed.view()));
  }
}

TEST_F(PushMergerTest, SumsStayFinite) {
  const pb::JobSpec job = Job(10);
  PushMerger merger(job);
  for (int i = 0; i < 3; ++i) Push(merger, 0, {4}, -kLargestValue);
  EXPECT_EQ(Drain(job, merger), (Totals{{{0, 4}, -kLargestValue}}));
}

TEST_F(PushMergerTest, LeavesExactAndWidePushesAlone) {
  const pb::JobSpec job = Job(10);
  PushMerger merger(job);
  EXPECT_FALSE(Push(merger, 0, {1}, 1, Encoding::kFloat32));
  for (const uint16_t matrix : {1, 2, 3, 4, 5}) EXPECT_FALSE(Push(merger, matrix, {1}, 1));
  EXPECT_EQ(merger.bytes(), 0);
}

}  // namespace
}  // namespace nightjar
