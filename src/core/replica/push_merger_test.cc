#include "core/replica/push_merger.h"

#include <gmock/gmock.h>

#include <map>

#include "core/protocol/packed_rows.h"
#include "core/table/arithmetic.h"
#include "core/table/testing.h"

namespace nightjar {
namespace {

class PushMergerTest : public testing::Test {
 protected:
  using Totals = std::map<std::pair<uint16_t, uint32_t>, float>;

  static pb::JobShape Job(uint64_t rows) {
    pb::JobShape job = MixedJob(1, rows);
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

  static Totals Drain(const pb::JobShape& job, PushMerger& merger) {
    Bytes out;
    merger.MoveTo(out);
    std::vector<Section> sections;
    EXPECT_TRUE(ParseSections(job, SectionKind::kStep, out.view(), sections).ok());
    RowUnpacker unpacker;
    EXPECT_TRUE(unpacker.Unpack(job, sections));
    Totals totals;
    for (const Section& section : sections) {
      for (size_t i = 0; i < section.count; ++i) {
        const std::pair key(section.matrix, AsSpan<uint32_t>(section.keys)[i]);
        EXPECT_TRUE(totals.emplace(key, FromBfloat16(AsSpan<uint16_t>(section.values)[i])).second);
      }
    }
    return totals;
  }
};

TEST_F(PushMergerTest, EveryPushCountsOnce) {
  const pb::JobShape job = Job(2000);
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
    EXPECT_EQ(Drain(job, merger), expected);
  }
}

TEST_F(PushMergerTest, RowsAtTheEdgesOfRegionsSurvivePacking) {
  const pb::JobShape job = Job(4 * 65536 + 1);
  PushMerger merger(job);
  Push(merger, 0, {4 * 65536, 65535, 0, 65536, 65535}, 1);
  EXPECT_EQ(Drain(job, merger),
            (Totals{{{0, 0}, 1}, {{0, 65535}, 1 + 1}, {{0, 65536}, 1}, {{0, 4 * 65536}, 1}}));
}

TEST_F(PushMergerTest, CutSumsAreRefused) {
  const pb::JobShape job = Job(200'000);
  PushMerger merger(job);
  Push(merger, 0, {1, 2, 3, 70'000, 199'999}, 1);
  Bytes packed;
  merger.MoveTo(packed);
  for (size_t size = 8; size <= packed.size(); size += 8) {
    std::vector<Section> sections;
    const auto status =
        ParseSections(job, SectionKind::kStep, packed.view().substr(0, size), sections);
    EXPECT_EQ(status.ok(), size == packed.size());
  }
}

TEST_F(PushMergerTest, AddsPackedAndLooseRowsTogether) {
  const pb::JobShape job = Job(200'000);
  PushMerger packer(job);
  Push(packer, 0, {199'999, 7, 70'000}, 2);
  Bytes packed;
  packer.MoveTo(packed);
  std::vector<Section> sections;
  ASSERT_TRUE(ParseSections(job, SectionKind::kStep, packed.view(), sections).ok());

  PushMerger merger(job);
  ASSERT_TRUE(merger.Take(sections[0]));
  Push(merger, 0, {8, 70'000}, 1);
  ASSERT_TRUE(merger.Take(sections[0]));
  EXPECT_EQ(Drain(job, merger),
            (Totals{{{0, 7}, 4}, {{0, 8}, 1}, {{0, 70'000}, 5}, {{0, 199'999}, 4}}));
}

TEST_F(PushMergerTest, ASumThatPassesThroughZeroAppearsOnceOrNotAtAll) {
  const pb::JobShape job = Job(10);
  PushMerger merger(job);
  Push(merger, 0, {1, 2}, 1);
  Push(merger, 0, {1, 2}, -1);
  Push(merger, 0, {2}, 3);
  EXPECT_EQ(Drain(job, merger), (Totals{{{0, 2}, 3}}));
}

TEST_F(PushMergerTest, SumsStayFinite) {
  const pb::JobShape job = Job(10);
  PushMerger merger(job);
  for (int i = 0; i < 3; ++i) Push(merger, 0, {4}, -kLargestValue);
  EXPECT_EQ(Drain(job, merger), (Totals{{{0, 4}, -kLargestValue}}));
}

TEST_F(PushMergerTest, LeavesExactAndWidePushesAlone) {
  const pb::JobShape job = Job(10);
  PushMerger merger(job);
  EXPECT_FALSE(Push(merger, 0, {1}, 1, Encoding::kFloat32));
  for (const uint16_t matrix : {1, 2, 3, 4, 5}) EXPECT_FALSE(Push(merger, matrix, {1}, 1));
  EXPECT_EQ(merger.bytes(), 0);
}

}  // namespace
}  // namespace nightjar
