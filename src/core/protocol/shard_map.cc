#include "core/protocol/shard_map.h"

#include <algorithm>

namespace nightjar {

// The first rings take one more server each, until none is left over.
ShardMap::Ring ShardMap::RingOf(uint32_t member) const {
  const uint32_t rings = small_rings_ ? shards_ / replicas_ : 1;
  const uint32_t size = shards_ / rings;
  const uint32_t in_larger_rings = shards_ % rings * (size + 1);
  if (member < in_larger_rings) return {member - member % (size + 1), size + 1};
  return {member - (member - in_larger_rings) % size, size};
}

std::vector<ServerId> ShardMap::ServersOf(ShardId shard) const {
  std::vector<ServerId> servers(replicas_);
  const Ring ring = RingOf(shard);
  for (uint32_t i = 0; i < replicas_; ++i) {
    servers[i] = spread_ ? shard + i * shards_ : ring.After(shard, i);
  }
  return servers;
}

std::vector<ShardId> ShardMap::ShardsOf(ServerId server) const {
  if (spread_) return {server % shards_};
  std::vector<ShardId> held(replicas_);
  const Ring ring = RingOf(server);
  for (uint32_t i = 0; i < replicas_; ++i) held[i] = ring.After(server, ring.size - i);
  return held;
}

bool ShardMap::ArePeers(ServerId a, ServerId b) const {
  const uint32_t apart = a > b ? a - b : b - a;
  if (spread_) return a != b && apart % shards_ == 0;
  const Ring ring = RingOf(a);
  return a != b && RingOf(b).first == ring.first && std::min(apart, ring.size - apart) < replicas_;
}

std::vector<ServerId> ShardMap::PeersOf(ServerId server) const {
  std::vector<ServerId> peers;
  for (ServerId other = 0; other < servers(); ++other) {
    if (ArePeers(server, other)) peers.push_back(other);
  }
  return peers;
}

}  // namespace nightjar
