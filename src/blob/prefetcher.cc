#include "blob/prefetcher.h"

#include <algorithm>

namespace nightjar {

Prefetcher::Prefetcher(Source source, size_t bytes)
    : most_blocks_(std::max<size_t>(bytes / kBlockBytes, 2)),
      thread_([this, source = std::move(source)](const std::stop_token& stop) {
        Fetch(source, stop);
      }) {}

void Prefetcher::Fetch(const Source& source, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!end_ && !stop.stop_requested()) {
    if (blocks_.empty() || blocks_.back().filled == kBlockBytes) {
      const bool full = blocks_.size() == most_blocks_;
      if (full && !drained_.wait(lock, stop, [this] { return WantsMore(); })) return;
      blocks_.emplace_back();
    }
    Block& block = blocks_.back();
    lock.unlock();
    const absl::StatusOr<size_t> count =
        source(std::span(block.data.get(), kBlockBytes).subspan(block.filled), stop);
    lock.lock();
    if (count.value_or(0) == 0) end_ = count.status();
    block.filled += count.value_or(0);
    arrived_.notify_one();
  }
}

absl::StatusOr<size_t> Prefetcher::Read(std::span<char> buffer) {
  std::unique_lock lock(mutex_);
  const auto has_bytes = [this] {
    return !blocks_.empty() && blocks_.front().taken < blocks_.front().filled;
  };
  arrived_.wait(lock, [&] { return has_bytes() || end_; });
  if (!has_bytes()) {
    NJ_RETURN_IF_ERROR(*end_);
    return 0;
  }
  Block& block = blocks_.front();
  const size_t count = std::min(buffer.size(), block.filled - block.taken);
  std::memcpy(buffer.data(), block.data.get() + block.taken, count);
  block.taken += count;
  if (block.taken == kBlockBytes) {
    blocks_.pop_front();
    if (WantsMore()) drained_.notify_one();
  }
  return count;
}

}  // namespace nightjar
