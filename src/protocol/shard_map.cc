#include "protocol/shard_map.h"

#include <algorithm>

namespace nightjar {

std::vector<ServerId> ShardMap::ServersOf(ShardId shard) const {
  std::vector<ServerId> servers(replicas_);
  for (uint32_t i = 0; i < replicas_; ++i) servers[i] = (shard + i) % servers_;
  return servers;
}

std::vector<ShardId> ShardMap::ShardsOf(ServerId server) const {
  std::vector<ShardId> held(replicas_);
  for (uint32_t i = 0; i < replicas_; ++i) held[i] = (server + servers_ - i) % servers_;
  return held;
}

bool ShardMap::ArePeers(ServerId a, ServerId b) const {
  const uint32_t apart = a > b ? a - b : b - a;
  return a != b && std::min(apart, servers_ - apart) < replicas_;
}

std::vector<ServerId> ShardMap::PeersOf(ServerId server) const {
  std::vector<ServerId> peers;
  for (ServerId other = 0; other < servers_; ++other) {
    if (ArePeers(server, other)) peers.push_back(other);
  }
  return peers;
}

}  // namespace nightjar
