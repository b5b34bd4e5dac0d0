// Reads the clocks that count a process's or a thread's processor time.
#pragma once

#include <ctime>

#include "base/time.h"

namespace nightjar {

// Zero if the clock's process has gone.
inline Duration ProcessorTime(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace nightjar
