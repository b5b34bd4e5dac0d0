#include "core/replica/save_part.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

// A shard of a small dense matrix, whose rows would fit any other shard just as well.
class SavePartTest : public testing::Test {
 protected:
  SavePartTest() {
    setup_.job.set_workers(1);
    setup_.job.set_servers(2);
    setup_.job.set_replicas(2);
    pb::MatrixSpec& matrix = *setup_.job.add_matrices();
    matrix.set_name("sums");
    matrix.set_rows(8);
    matrix.set_width(1);
    setup_.job.mutable_base()->set_number(3);
    setup_.open_part = [this](uint32_t, ShardId) {
      const auto read = [this](uint64_t begin, uint64_t end, const StoredPart::TakePiece& take) {
        return take(part_.view().substr(begin, end - begin));
      };
      return StoredPart{part_.size(), read};
    };

    part_ = PartHeaderRecord(setup_.job.base(), 0);
    pb::SnapshotHead head;
    Ledger(setup_.job).Save(head);
    AppendRecord(head.SerializeAsString(), part_);
    const std::unique_ptr<Weights> weights = Weights::Create(setup_.job, 0).value();
    weights->BeginSnapshot();
    while (const auto chunk = weights->NextSnapshotChunk()) AppendRecord(chunk->view(), part_);
    AppendRecord("", part_);
  }

  std::string Error(ShardId shard) const {
    return std::string(LoadBase(setup_, shard).status().message());
  }

  ServerSetup setup_;
  Bytes part_;
};

TEST_F(SavePartTest, OnlyItsOwnShardAndSavePointLoadIt) {
  EXPECT_EQ(Error(0), "");
  EXPECT_THAT(Error(1), testing::EndsWith("it is another's"));
  setup_.job.mutable_base()->set_seconds(1);
  EXPECT_THAT(Error(0), testing::EndsWith("it is another's"));
}

TEST_F(SavePartTest, EveryShorterPartIsRefused) {
  for (size_t size = part_.size(); size-- > 0;) {
    part_.Resize(size);
    EXPECT_THAT(Error(0), testing::EndsWith("it is cut short")) << size;
  }
}

}  // namespace
}  // namespace nightjar
