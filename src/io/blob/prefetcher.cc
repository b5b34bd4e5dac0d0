#include "io/blob/prefetcher.h"

#include <algorithm>

#include "base/storage_progress.h"

namespace nightjar {
namespace {

class PrefetchedReader : public BlobReader {
 public:
  PrefetchedReader(std::unique_ptr<BlobReader> reader, size_t bytes)
      : reader_(std::move(reader)),
        prefetcher_(
            [this](std::span<char> buffer, const std::stop_token& stop) {
              const StoppableStorage stoppable(stop);
              return reader_->Read(buffer);
            },
            bytes) {}

  absl::StatusOr<size_t> Read(std::span<char> buffer) override { return prefetcher_.Read(buffer); }

 private:
  std::unique_ptr<BlobReader> reader_;
  Prefetcher prefetcher_;
};

}  // namespace

std::unique_ptr<BlobReader> ReadOnOwnThread(std::unique_ptr<BlobReader> reader, size_t bytes) {
  return std::make_unique<PrefetchedReader>(std::move(reader), bytes);
}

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

// Under the lock. Frees a block that has been taken, as nobody borrows from it any more.
bool Prefetcher::HasBytes() {
  if (!blocks_.empty() && blocks_.front().taken == kBlockBytes) {
    blocks_.pop_front();
    if (WantsMore()) drained_.notify_one();
  }
  return !blocks_.empty() && blocks_.front().taken < blocks_.front().filled;
}

std::span<char> Prefetcher::Borrow(size_t most) {
  const std::lock_guard lock(mutex_);
  if (!HasBytes()) return {};
  Block& block = blocks_.front();
  const std::span bytes(&block.data[block.taken], std::min(most, block.filled - block.taken));
  block.taken += bytes.size();
  return bytes;
}

absl::StatusOr<size_t> Prefetcher::Read(std::span<char> buffer) {
  {
    std::unique_lock lock(mutex_);
    const auto is_ready = [this] { return HasBytes() || end_; };
    if (!arrived_.wait(lock, StoppableStorage::Or({}), is_ready)) return absl::CancelledError();
    if (!HasBytes()) NJ_RETURN_IF_ERROR(*end_);
  }
  const std::span<char> bytes = Borrow(buffer.size());
  std::copy(bytes.begin(), bytes.end(), buffer.begin());
  return bytes.size();
}

}  // namespace nightjar
