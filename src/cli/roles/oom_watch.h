// Tells the kernel's kills for lack of memory from preemptions: both are a SIGKILL.
#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace nightjar {

// The kernel counts such kills for the whole machine, control groups included, but names no victim.
class OomWatch {
 public:
  explicit OomWatch(std::string counters = "/proc/vmstat");

  // Whether there was one in the last few seconds. Call it at least that often.
  bool KilledLately(Time now);

 private:
  uint64_t ReadKills() const;

  std::string counters_;
  uint64_t kills_;
  Time blames_until_ = Time::min();
};

}  // namespace nightjar
