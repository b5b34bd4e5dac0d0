// A stand-in for the full night that needs only a few machines. Each shard gets what one of the
// night's 64 would: as many workers, keys and weights, and the same turns and windows.
#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "core/protocol/control.h"
#include "core/session/routing.h"
#include "io/net/event_loop.h"

namespace nightjar {

constexpr const char* kLoadSecret = "benchmark";
constexpr float kInitialWeight = -1.0F / 4096;

// The defaults are those of `generate clicks --tail 0.1`, with 12 billion rows.
struct LoadShape {
  uint32_t shards = 1;
  bool ring =
      false;  // Each server holds several replicas, as on a cluster with no machine to spare.
  uint32_t replicas = 3;
  bool direct = false;  // The primary sends each entry to every backup.
  uint32_t workers = 800;
  uint32_t step_rows = 524'288;
  uint64_t weights = 62'500'000;  // Of a shard.
  uint32_t keys = 33'000;         // Of a step, at each shard.
  double tail = 0.64;             // The share of them that are drawn evenly.
  double pushed = 1;              // The share of the gradients that are not zero.
  uint64_t rows_in_flight = 130'000'000;
  uint64_t snapshot_bytes = 0;
  uint32_t compute_ms = 100;  // Between a worker's read and its push.
  double most_rate = 0;       // Million rows a second that the workers could read. 0: no limit.

  pb::JobShape Job() const;
  uint32_t servers() const { return ShardMap(Job()).servers(); }
};

// One step's keys and gradients, for each matrix.
struct DrawnStep {
  std::vector<std::shared_ptr<const RoutedKeys>> keys;
  std::vector<std::vector<float>> gradients;
};
DrawnStep DrawStep(const LoadShape& shape, uint64_t seed);

struct LoadProgress {
  std::atomic<uint64_t> steps = 0;
  std::atomic<uint32_t> joined = 0;
  std::atomic<bool> measuring = false;
};

// Runs every `stride`th worker from `first` until the loop is stopped. Returns how long each read
// took while `measuring` was set.
std::vector<Duration> RunLoadWorkers(const LoadShape& shape, const pb::Control& placement,
                                     const std::vector<DrawnStep>& pool, uint32_t first,
                                     uint32_t stride, LoadProgress& progress, EventLoop& loop);

// Serves until the driver hangs up. It answers each kCluster frame with a line about its machine
// since the one before.
void RunLoadServer(const LoadShape& shape, ServerId id, const pb::ListenSpec& listen,
                   const std::string& driver, const std::string& folder);

}  // namespace nightjar
