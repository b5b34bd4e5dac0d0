#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace nightjar {

using namespace std::chrono_literals;

// State machines are told the time; only shells read a clock.
using Time = std::chrono::steady_clock::time_point;
using Duration = std::chrono::steady_clock::duration;

inline uint32_t ToMilliseconds(Duration duration) {
  return static_cast<uint32_t>(std::min<int64_t>(duration / 1ms, UINT32_MAX));
}

}  // namespace nightjar
