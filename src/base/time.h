#pragma once

#include <chrono>

namespace nightjar {

using namespace std::chrono_literals;

// State machines are told the time; only shells read a clock.
using Time = std::chrono::steady_clock::time_point;
using Duration = std::chrono::steady_clock::duration;

}  // namespace nightjar
