#include "learn/calibration/chunks.h"

#include <gmock/gmock.h>

#include <map>

#include "learn/calibration/cells.h"

namespace nightjar {
namespace {

// The bytes in each chunk, in the chunks' order. A row has one byte.
std::vector<uint64_t> BytesOfChunks(const std::vector<uint64_t>& splits) {
  pb::InputPlan input;
  for (const uint64_t bytes : splits) input.add_train()->add_pieces()->set_text_bytes(bytes);
  pb::LevelTable table;
  table.mutable_plan()->set_parts(kUsualParts);
  table.mutable_plan()->set_rows_of_chunk(1 << 14);
  pb::JobSpec job;
  job.mutable_averages()->add_tables(table.SerializeAsString());
  EXPECT_TRUE(PlanChunks(input, job).ok());
  const pb::TablePlan plan = TableOf(job).plan();
  std::vector<uint64_t> chunks;
  std::optional<uint32_t> last;
  for (uint64_t split = 0; split < splits.size(); ++split) {
    for (uint64_t place = 0; place < splits[split]; ++place) {
      const uint32_t chunk = ChunkOf(split << 40 | place, plan);
      EXPECT_GE(chunk, last.value_or(0));
      if (std::exchange(last, chunk) != chunk) chunks.push_back(0);
      ++chunks.back();
    }
  }
  return chunks;
}

TEST(ChunksTest, TheirNumberDoesNotGrowWithTheSplits) {
  for (const uint64_t count : {1, 10, 100, 50'000}) {
    const std::vector<uint64_t> chunks = BytesOfChunks(std::vector(count, 500'000 / count));
    EXPECT_THAT(chunks.size(), testing::AllOf(testing::Ge(30), testing::Le(64))) << count;
  }
}

TEST(ChunksTest, ManyTinySplitsDoNotCrowdTheLargeOnesIntoOne) {
  std::vector<uint64_t> splits(20'000, 1);
  splits.resize(20'100, 4800);
  EXPECT_THAT(BytesOfChunks(splits), testing::Each(testing::Le(500'000 / 30)));
}

// A job that an earlier release began has no groups, and must go on with the chunks that it has.
TEST(ChunksTest, WithoutGroupsEachSplitBeginsOne) {
  pb::TablePlan plan;
  plan.set_rows_of_chunk(16);
  EXPECT_EQ(ChunkOf(uint64_t{3} << 40 | 35, plan), 3 * 4096 + 2);
}

}  // namespace
}  // namespace nightjar
