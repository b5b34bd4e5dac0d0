#pragma once

#include <chrono>

namespace nightjar {

// How long ago this process began. Zero if /proc does not tell.
std::chrono::milliseconds AgeOfProcess();

}  // namespace nightjar
