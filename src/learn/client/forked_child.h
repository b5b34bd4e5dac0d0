// A forked child inherits a task's sockets, and none of its threads. Destroying its copy of the
// task would shut those sockets for the parent too, and wait for threads that are not there.
#pragma once

#include <unistd.h>

#include <atomic>
#include <memory>
#include <tuple>

namespace nightjar {

inline std::atomic<pid_t> joined_process = 0;

template <typename State>
void LeakInForkedChild(std::unique_ptr<State>& state) {
  if (getpid() != joined_process) std::ignore = state.release();
}

}  // namespace nightjar
