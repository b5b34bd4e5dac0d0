#include "core/protocol/shard_map.h"

#include <gmock/gmock.h>

#include <set>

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

TEST(ShardMapTest, SmallRingsShareTheLoadEvenlyAmongFewSetsOfServers) {
  pb::JobShape job;
  job.set_small_rings(true);
  for (const uint32_t replicas : {2, 3, 4}) {
    job.set_replicas(replicas);
    for (uint32_t servers = replicas; servers <= 40; ++servers) {
      job.set_servers(servers);
      const ShardMap map(job);
      std::set<std::set<ServerId>> copysets;
      std::vector<std::vector<ShardId>> held(servers);
      std::vector<std::set<ServerId>> peers(servers);
      for (ShardId shard = 0; shard < servers; ++shard) {
        const std::vector<ServerId> holders = map.ServersOf(shard);
        EXPECT_EQ(holders[0], map.PreferredPrimary(shard));
        EXPECT_EQ(copysets.emplace(holders.begin(), holders.end()).first->size(), replicas);
        for (const ServerId id : holders) {
          held[id].push_back(shard);
          peers[id].insert(holders.begin(), holders.end());
        }
      }
      for (ServerId id = 0; id < servers; ++id) {
        peers[id].erase(id);
        EXPECT_THAT(map.ShardsOf(id), testing::UnorderedElementsAreArray(held[id]));
        EXPECT_THAT(map.PeersOf(id), testing::ElementsAreArray(peers[id]));
      }
      EXPECT_LE(copysets.size(), servers / replicas + servers % replicas * replicas);
    }
  }
}

TEST(ShardMapTest, SpreadReplicasHaveAServerEach) {
  const ShardMap map = MapOf(6, 3, /*spread=*/true);
  EXPECT_EQ(map.servers(), 18);
  EXPECT_THAT(map.ServersOf(4), testing::ElementsAre(4, 10, 16));
  EXPECT_THAT(map.ShardsOf(16), testing::ElementsAre(4));
  EXPECT_THAT(map.PeersOf(6), testing::ElementsAre(0, 12));
}

TEST(ShardMapTest, BandsStayWholeAndFillEachShardsRowsInOrder) {
  const ShardMap map = MapOf(3, 2);
  pb::MatrixSpec matrix;
  matrix.set_band_bits(2);
  for (uint64_t rows = 1; rows < 40; ++rows) {
    matrix.set_rows(rows);
    matrix.set_first_shard(rows % 5);
    std::vector<Key> held(map.shards());
    for (Key key = 0; key < rows; ++key) {
      const ShardId shard = map.ShardOf(matrix, key);
      EXPECT_EQ(shard, (key / 4 + rows % 5) % 3);
      EXPECT_EQ(map.LocalKey(matrix, key), held[shard]);
      EXPECT_EQ(map.GlobalKey(matrix, shard, held[shard]++), key);
    }
    for (ShardId shard = 0; shard < 3; ++shard) EXPECT_EQ(map.RowsIn(matrix, shard), held[shard]);
    EXPECT_EQ(map.MostRowsInAShard(matrix), std::ranges::max(held));
  }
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
