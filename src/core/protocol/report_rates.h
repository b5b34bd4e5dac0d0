// What the master is willing to hear. Each figure is a total over all machines, so its load does
// not grow with the cluster. journal/one-channel.md counts the packets.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "core/protocol/shape.pb.h"

namespace nightjar {

// Regular reports in a second. Primaries are the witnesses to everything else, so their machines
// share as many again.
constexpr int kOtherReportsPerSecond = 100;
// From the servers of shards that are in trouble, if all are.
constexpr int kTroubledReportsPerSecond = 256;
// Reports in a second that the master asks for, from machines that it has cause to doubt.
constexpr int kRollCallsPerSecond = 32;
// A machine may send news this many times as often as regular reports, and so many at once.
constexpr int kNewsPerReport = 8;
// The most tasks that a server's report names as silent, or as holding reads back.
constexpr int kMostTasksNamed = 256;

// A worker renews an idle connection this often. Tunnels forget a path after about half a minute.
constexpr Duration kStandbyInterval = 20s;

// Between a worker's pulses. The workers are dealt to the shards, and none gets over 100 a second.
inline Duration PulseInterval(const pb::JobShape& job) {
  return std::max<Duration>(400ms, Duration(10ms) * job.workers() / job.servers());
}

}  // namespace nightjar
