// A worker's idle connection to the backup that would lead a shard next.
//
// A spread backup has never met the workers. Without this, all of them would make first contact and
// shake hands with it at the moment of a failover, while the job waits. See journal/standby.md.
#pragma once

#include "base/jitter.h"
#include "core/protocol/control.h"

namespace nightjar {

class Standby {
 public:
  Standby(Network& network, Jitter& jitter) : network_(network), jitter_(jitter) {}

  const pb::Member& next_primary() const { return next_primary_; }
  // Dials once, at a random time within `spread`. Closes the connection to any earlier backup.
  void Prepare(Time now, const pb::Member& next_primary, std::string address, Duration spread);
  // Gives up the connection if it leads to `primary`. Otherwise returns 0.
  ConnectionId Take(const pb::Member& primary);
  void OnClosed(ConnectionId connection);
  Time Poll(Time now);

 private:
  Network& network_;
  Jitter& jitter_;
  pb::Member next_primary_;
  std::string address_;
  ConnectionId connection_ = 0;
  Time due_ = Time::max();
};

}  // namespace nightjar
