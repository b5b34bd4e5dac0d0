#include "core/protocol/shard_map.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

static_assert(!std::is_constructible_v<ShardId, ServerId>);
static_assert(!std::is_assignable_v<TaskIndex&, AttemptNumber>);
template <typename A, typename B>
concept Comparable = requires(A a, B b) {
  a == b;
};
static_assert(Comparable<ShardId, ShardId> && !Comparable<ShardId, ServerId>);

ShardMap MapOf(uint32_t servers, uint32_t replicas, bool spread = false) {
  pb::JobShape job;
  job.set_servers(servers);
  job.set_replicas(replicas);
  job.set_spread_replicas(spread);
  return ShardMap(job);
}

TEST(ShardMapTest, ReplicasFollowTheRing) {
  const ShardMap map = MapOf(6, 3);
  EXPECT_THAT(map.ServersOf(4), testing::ElementsAre(4, 5, 0));
  EXPECT_THAT(map.ShardsOf(1), testing::ElementsAre(1, 0, 5));
  EXPECT_THAT(map.PeersOf(0), testing::ElementsAre(1, 2, 4, 5));
}

TEST(ShardMapTest, SpreadReplicasHaveAServerEach) {
  const ShardMap map = MapOf(6, 3, /*spread=*/true);
  EXPECT_EQ(map.servers(), 18);
  EXPECT_THAT(map.ServersOf(4), testing::ElementsAre(4, 10, 16));
  EXPECT_THAT(map.ShardsOf(16), testing::ElementsAre(4));
  EXPECT_THAT(map.PeersOf(6), testing::ElementsAre(0, 12));
}

TEST(ShardMapTest, EveryKeyHasOnePlace) {
  const ShardMap map = MapOf(7, 2);
  for (const uint64_t rows : {0, 100}) {
    pb::MatrixSpec matrix;
    matrix.set_rows(rows);
    for (Key key = 0; key < 100; ++key) {
      const ShardId shard = map.ShardOf(matrix, key);
      const Key local = map.LocalKey(matrix, key);
      EXPECT_EQ(map.GlobalKey(matrix, shard, local), key);
      EXPECT_TRUE(rows == 0 || local < map.RowsIn(matrix, shard));
    }
  }
}

}  // namespace
}  // namespace nightjar
