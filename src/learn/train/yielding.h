// Decides when a worker should leave a slowed machine to the server beside it.
//
// Every step needs every shard, so a server that cannot keep up slows the whole job, while a worker
// that pauses costs only its own share. Its input, pulls and pushes take the same network and cores
// as that server. See journal/yielding.md.
#pragma once

#include "base/time.h"
#include "io/os/machine.h"
#include "job/job.pb.h"
#include "nightjar/client.h"

namespace nightjar {

class Yielding {
 public:
  // Before each span. The task then still trains what it holds, if slowly.
  static constexpr Duration kLongestPause = 8s;

  // `job` must outlive it.
  explicit Yielding(const pb::JobSpec& job) : job_(job) {}

  void Observe(Time now, ProcessorTicks ticks);
  // While the machine loses time, and a shard that has a replica on it lags.
  bool IsDue(const Pace& pace) const;

 private:
  bool WouldFinishLate(const Pace& pace) const;

  const pb::JobSpec& job_;
  std::optional<Time> sampled_at_;
  ProcessorTicks sampled_;
  bool loses_time_ = false;
};

}  // namespace nightjar
