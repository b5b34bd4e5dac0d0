#include "core/protocol/shard_map.h"

#include <algorithm>

namespace nightjar {

std::vector<ServerId> ShardMap::ServersOf(ShardId shard) const {
  std::vector<ServerId> servers(replicas_);
  for (uint32_t i = 0; i < replicas_; ++i) {
    servers[i] = spread_ ? shard + i * shards_ : (shard + i) % shards_;
  }
  return servers;
}

std::vector<ShardId> ShardMap::ShardsOf(ServerId server) const {
  std::vector<ShardId> held(replicas_per_server());
  for (uint32_t i = 0; i < held.size(); ++i) held[i] = (server + shards_ - i) % shards_;
  return held;
}

bool ShardMap::ArePeers(ServerId a, ServerId b) const {
  const uint32_t apart = (a > b ? a - b : b - a) % shards_;
  return a != b && std::min(apart, shards_ - apart) < replicas_per_server();
}

std::vector<ServerId> ShardMap::PeersOf(ServerId server) const {
  std::vector<ServerId> peers;
  for (ServerId other = 0; other < servers(); ++other) {
    if (ArePeers(server, other)) peers.push_back(other);
  }
  return peers;
}

}  // namespace nightjar
