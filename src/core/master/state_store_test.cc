#include "core/master/state/state_store.h"

#include <google/protobuf/unknown_field_set.h>
#include <gtest/gtest.h>

namespace nightjar {
namespace {

// Three shards as release 0.4.0 stored them. Its fields 8 and 9 were the last term with two
// replicas in sync, and the bound's index.
class StateOfVersion1Test : public testing::Test {
 protected:
  StateOfVersion1Test() {
    setup_.job.set_id("job");
    setup_.job.set_workers(1);
    setup_.job.set_servers(3);
    setup_.job.set_replicas(3);
    stored_ = StartingState(setup_).value();
    stored_.set_version(1);
  }

  void StoreShard(int id, int in_sync, uint64_t term, std::optional<uint64_t> index) {
    pb::ShardState& shard = *stored_.mutable_shards(id);
    shard.mutable_config()->set_term(term + 1);
    shard.mutable_config()->mutable_in_sync()->DeleteSubrange(in_sync, 3 - in_sync);
    google::protobuf::UnknownFieldSet fields;
    fields.AddVarint(8, term);
    if (index) fields.AddVarint(9, *index);
    std::string bytes;
    ASSERT_TRUE(fields.SerializeToString(&bytes) && shard.MergeFromString(bytes));
  }

  absl::StatusOr<pb::MasterState> Load() {
    setup_.saved = stored_;
    return StartingState(setup_);
  }

  MasterSetup setup_;
  pb::MasterState stored_;
};

TEST_F(StateOfVersion1Test, AShardThatCannotCommitKeepsItsBound) {
  StoreShard(0, 1, 4, 70);
  StoreShard(1, 0, 5, 80);
  StoreShard(2, 1, 1, 0);
  for (int master = 0; master < 2; ++master) {
    stored_ = Load().value();
    EXPECT_EQ(stored_.version(), kMasterStateVersion);
    EXPECT_EQ(stored_.shards(0).commit_bound().term(), 4);
    EXPECT_EQ(stored_.shards(0).commit_bound().index(), 70);
    EXPECT_EQ(stored_.shards(1).commit_bound().term(), 5);
    EXPECT_EQ(stored_.shards(1).commit_bound().index(), 80);
    EXPECT_TRUE(stored_.shards(2).has_commit_bound());
    EXPECT_FALSE(stored_.shards(0).has_old_bound_index());
  }
}

TEST_F(StateOfVersion1Test, NoBoundIsMadeUp) {
  StoreShard(0, 1, 4, std::nullopt);
  StoreShard(1, 2, 4, 70);  // It may have committed more since.
  StoreShard(2, 3, 4, 70);
  const pb::MasterState state = Load().value();
  for (const pb::ShardState& shard : state.shards()) EXPECT_FALSE(shard.has_commit_bound());
}

TEST_F(StateOfVersion1Test, ALaterVersionIsRefused) {
  stored_.set_version(kMasterStateVersion + 1);
  EXPECT_TRUE(absl::IsFailedPrecondition(Load().status()));
}

}  // namespace
}  // namespace nightjar
