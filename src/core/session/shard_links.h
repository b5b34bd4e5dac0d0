// A worker's links to all shards, and the addresses of the servers that lead them.
#pragma once

#include "core/session/session.h"
#include "core/session/shard_link.h"

namespace nightjar {

class ShardLinks {
 public:
  ShardLinks(const SessionSetup& setup, Network& network, SessionOutbox& outbox, Jitter& jitter);

  const std::vector<ShardLink>& all() const { return links_; }
  // Null unless `shard` is being spoken to over `connection`.
  ShardLink* Find(ShardId shard, ConnectionId connection);
  // Only replicas that are in sync count.
  bool HasReplicaOn(ShardId shard, std::string_view host) const;

  void OnPlacement(Time now, const pb::Placement& placement);
  // Closes the connection, and has its link try again.
  void ForgetRead(ReadId id);
  void Drop(Time now, ConnectionId connection);
  Time Poll(Time now);

 private:
  struct Server {
    AttemptNumber attempt = 0;
    std::string address;
  };

  // Null while the link's primary or its address is unknown.
  Server* PrimaryOf(const ShardLink& link);
  Server* Locate(const pb::Member& member);
  void PrepareStandby(Time now, ShardLink& link);

  const pb::JobShape& job_;
  const ShardId witness_;  // It gets this worker's pulses.
  std::vector<Server> servers_;
  std::vector<ShardLink> links_;
};

}  // namespace nightjar
