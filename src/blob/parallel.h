// Hides the latency of many small remote requests.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

#include "base/status.h"

namespace nightjar {

// Calls `job` for each index below `count`, from several threads. Stops starting jobs after a
// failure, and returns the failure with the lowest index.
inline absl::Status ForEachInParallel(size_t count, absl::FunctionRef<absl::Status(size_t)> job) {
  constexpr size_t kThreads = 16;
  std::vector<absl::Status> results(count);
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    for (size_t index = next++; index < count; index = next++) {
      results[index] = job(index);
      if (!results[index].ok()) next = count;
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < std::min(count, kThreads)) threads.emplace_back(work);
    work();
  }
  const auto failure = std::ranges::find_if_not(results, &absl::Status::ok);
  return failure == results.end() ? absl::OkStatus() : *failure;
}

}  // namespace nightjar
