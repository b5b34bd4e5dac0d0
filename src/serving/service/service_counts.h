// What the HTTP service has done, for its metrics. Any thread may read and write it.
#pragma once

#include <array>
#include <atomic>

#include "base/time.h"

namespace nightjar {

struct ServiceCounts {
  static constexpr std::array kBucketSeconds{0.00025, 0.0005, 0.001, 0.002, 0.005, 0.01,
                                             0.025,   0.05,   0.1,   0.25,  1.0};

  void NoteLatency(Duration latency) {
    const double seconds = std::chrono::duration<double>(latency).count();
    ++latencies[std::ranges::lower_bound(kBucketSeconds, seconds) - kBucketSeconds.begin()];
    latency_seconds += seconds;
  }

  std::array<std::atomic<uint64_t>, 600> replies{};  // By status.
  // Of successful POSTs, from the first byte until the reply is ready.
  std::array<std::atomic<uint64_t>, kBucketSeconds.size() + 1> latencies{};
  std::atomic<double> latency_seconds = 0;
  std::atomic<size_t> connections = 0;
  std::atomic<size_t> waiting = 0;
};

}  // namespace nightjar
