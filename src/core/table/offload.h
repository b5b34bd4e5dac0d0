// The port through which a table runs work beside the thread that calls it.
#pragma once

#include <functional>
#include <future>

namespace nightjar {

// The work may run at any time until the future is waited for, and the result is the same.
using Offload = std::future<void> (*)(std::function<void()> work);

// Needs no thread, so it suits the simulator.
inline std::future<void> RunWhenAwaited(std::function<void()> work) {
  return std::async(std::launch::deferred, std::move(work));
}

inline std::future<void> RunOnNewThread(std::function<void()> work) {
  return std::async(std::launch::async, std::move(work));
}

}  // namespace nightjar
