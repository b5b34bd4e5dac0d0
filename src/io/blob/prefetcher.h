// Reads a stream on a thread of its own, so that its consumer does not feel the network's stalls.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <thread>

#include "base/status.h"
#include "io/blob/blob.h"

namespace nightjar {

class Prefetcher {
 public:
  // Like BlobReader::Read. It must return soon after a stop is requested.
  using Source = std::function<absl::StatusOr<size_t>(std::span<char>, const std::stop_token&)>;

  static constexpr size_t kBlockBytes = 256 << 10;

  // Holds at most `bytes`, or two blocks if that is more.
  Prefetcher(Source source, size_t bytes);

  // Gives what the source gave, in order: its end or its error comes after all of its bytes.
  absl::StatusOr<size_t> Read(std::span<char> buffer);
  // Up to `most` of the bytes that have arrived. They last until the next call.
  std::span<char> Borrow(size_t most = kBlockBytes);

 private:
  struct Block {
    std::unique_ptr<char[]> data = std::make_unique_for_overwrite<char[]>(kBlockBytes);
    size_t filled = 0;
    size_t taken = 0;
  };

  void Fetch(const Source& source, const std::stop_token& stop);
  bool HasBytes();
  // The thread sleeps until this holds, so that it wakes once for several blocks.
  bool WantsMore() const { return blocks_.size() < most_blocks_ - most_blocks_ / 8; }

  const size_t most_blocks_;
  std::mutex mutex_;
  std::condition_variable_any arrived_;
  std::condition_variable_any drained_;
  std::deque<Block> blocks_;  // Only the last may be partly filled.
  std::optional<absl::Status> end_;
  std::jthread thread_;
};

// Gives what `reader` gives, which a Prefetcher of `bytes` reads.
std::unique_ptr<BlobReader> ReadOnOwnThread(std::unique_ptr<BlobReader> reader, size_t bytes);

}  // namespace nightjar
