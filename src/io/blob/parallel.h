// Hides the latency of many small remote requests.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <numeric>
#include <string_view>
#include <thread>
#include <vector>

#include "base/status.h"
#include "base/storage_progress.h"
#include "io/blob/blob.h"

namespace nightjar {

constexpr size_t kUsualThreads = 16;

// Calls `job` for each index below `count`, from several threads. Stops starting jobs after a
// failure, and returns the failure with the lowest index. The caller's StoppableStorage applies to
// all of the threads.
inline absl::Status ForEachInParallel(size_t count, absl::FunctionRef<absl::Status(size_t)> job,
                                      size_t most_threads = kUsualThreads) {
  std::vector<absl::Status> results(count);
  std::atomic<size_t> next = 0;
  const std::stop_token stop = StoppableStorage::Or({});
  std::atomic<Time>* const progress = StoppableStorage::progress();
  const auto work = [&] {
    const StoppableStorage stoppable(stop, progress);
    for (size_t index = next++; index < count; index = next++) {
      results[index] = job(index);
      if (!results[index].ok()) next = count;
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < std::min(count, most_threads)) threads.emplace_back(work);
    work();
  }
  const auto failure = std::ranges::find_if_not(results, &absl::Status::ok);
  return failure == results.end() ? absl::OkStatus() : *failure;
}

// The same for very many jobs that are each too quick to be handed out singly.
inline absl::Status ForEachInBatches(size_t count, absl::FunctionRef<absl::Status(size_t)> job,
                                     size_t most_threads = kUsualThreads) {
  const size_t batch = count / 1024 + 1;
  return ForEachInParallel((count + batch - 1) / batch,
                           [&](size_t number) -> absl::Status {
                             for (size_t index = number * batch;
                                  index < std::min(count, (number + 1) * batch); ++index) {
                               NJ_RETURN_IF_ERROR(job(index));
                             }
                             return absl::OkStatus();
                           },
                           most_threads);
}

// The same for a job on each URL, host by host. A list that takes many hosts in turn would
// otherwise need a new connection for every request.
inline absl::Status ForEachUrlInParallel(size_t count,
                                         absl::FunctionRef<std::string_view(size_t)> url,
                                         absl::FunctionRef<absl::Status(size_t)> job,
                                         size_t most_threads = kThreadsForRequests) {
  if (count == 0 || !IsRemoteUrl(url(0))) return ForEachInBatches(count, job);
  std::vector<size_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, url);
  // Each thread has a stretch of its own, so that all hosts are met at once: the first contact with
  // one can take as long as hundreds of requests. Threads that finish help the others.
  const size_t lanes = std::min(count, most_threads);
  const size_t length = (count + lanes - 1) / lanes;
  std::vector<std::atomic<size_t>> taken(lanes);
  std::atomic<bool> failed = false;
  const auto work = [&](size_t own) {
    for (size_t turn = 0; turn < lanes; ++turn) {
      const size_t lane = (own + turn) % lanes;
      for (size_t step = 0; !failed && (step = taken[lane]++) < length;) {
        if (lane * length + step >= count) break;
        absl::Status status = job(order[lane * length + step]);
        if (status.ok()) continue;
        failed = true;
        return status;
      }
    }
    return absl::OkStatus();
  };
  return ForEachInParallel(lanes, work, lanes);
}

}  // namespace nightjar
