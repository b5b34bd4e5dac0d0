#include "io/blob/kept_heads.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <tuple>

namespace nightjar {
namespace {

constexpr uint64_t kGlanceBytes = 16 << 10;
constexpr uint64_t kLeastStepBytes = 128 << 10;
constexpr uint64_t kMostHeadBytes = 2 << 20;  // Whoever reads further wants the whole file.
constexpr uint64_t kMostKeptBytes = 128 << 20;

std::mutex registry_mutex;
std::weak_ptr<KeptHeads::Cache> living;

}  // namespace

class KeptHeads::Cache {
 public:
  struct Head {
    std::mutex mutex;  // Held during a fetch, which the file's other readers would only repeat.
    std::string bytes;
  };

  // Without a range, the start of the file, which grows.
  Head& Find(const BlobInfo& blob, uint64_t begin = 0, uint64_t end = 0) {
    const std::scoped_lock lock(mutex_);
    return heads_[{blob.url, blob.version, blob.size, begin, end}];
  }

  bool is_full() const { return kept_bytes_ >= kMostKeptBytes; }
  void Count(uint64_t bytes) { kept_bytes_ += bytes; }

 private:
  std::mutex mutex_;
  std::map<std::tuple<std::string, std::string, uint64_t, uint64_t, uint64_t>, Head> heads_;
  std::atomic<uint64_t> kept_bytes_ = 0;
};

namespace {

class HeadReader : public BlobReader {
 public:
  HeadReader(std::shared_ptr<KeptHeads::Cache> cache, BlobBackend& backend, BlobInfo blob,
             uint64_t likely_end)
      : cache_(std::move(cache)),
        backend_(backend),
        blob_(std::move(blob)),
        likely_end_(likely_end),
        head_(cache_->Find(blob_)) {}

  absl::StatusOr<size_t> Read(std::span<char> buffer) override {
    if (rest_) return rest_->Read(buffer);
    if (offset_ == blob_.size) return 0;
    std::unique_lock lock(head_.mutex);
    if (offset_ == head_.bytes.size()) {
      if (offset_ >= kMostHeadBytes || cache_->is_full()) {
        lock.unlock();
        NJ_ASSIGN_OR_RETURN(rest_, backend_.Open(blob_, offset_, likely_end_));
        return rest_->Read(buffer);
      }
      NJ_RETURN_IF_ERROR(FetchMore());
    }
    const size_t count = head_.bytes.copy(buffer.data(), buffer.size(), offset_);
    offset_ += count;
    return count;
  }

 private:
  absl::Status FetchMore() {
    uint64_t end = std::min(offset_ + std::max(kLeastStepBytes, offset_ / 2), blob_.size);
    const uint64_t likely_end = std::max(likely_end_, kGlanceBytes);
    if (likely_end > offset_) end = std::min(end, likely_end);
    NJ_ASSIGN_OR_RETURN(const std::string more, ReadBlobRange(blob_, offset_, end));
    head_.bytes += more;
    cache_->Count(more.size());
    return absl::OkStatus();
  }

  const std::shared_ptr<KeptHeads::Cache> cache_;
  BlobBackend& backend_;
  const BlobInfo blob_;
  const uint64_t likely_end_;
  KeptHeads::Cache::Head& head_;
  uint64_t offset_ = 0;
  std::unique_ptr<BlobReader> rest_;
};

}  // namespace

KeptHeads::KeptHeads() {
  const std::scoped_lock lock(registry_mutex);
  cache_ = living.lock();
  if (!cache_) living = cache_ = std::make_shared<Cache>();
}

std::unique_ptr<BlobReader> KeptHeads::Open(BlobBackend& backend, const BlobInfo& blob,
                                            uint64_t likely_end) {
  const std::scoped_lock lock(registry_mutex);
  std::shared_ptr<Cache> cache = living.lock();
  if (!cache) return nullptr;
  return std::make_unique<HeadReader>(std::move(cache), backend, blob, likely_end);
}

absl::StatusOr<std::string> KeptHeads::ReadBlock(const BlobInfo& blob, uint64_t begin,
                                                 uint64_t end) {
  std::unique_lock registry_lock(registry_mutex);
  const std::shared_ptr<Cache> cache = living.lock();
  registry_lock.unlock();
  if (!cache) return ReadBlobRange(blob, begin, end);
  Cache::Head& block = cache->Find(blob, begin, end);
  const std::scoped_lock lock(block.mutex);
  if (block.bytes.empty()) {
    if (cache->is_full()) return ReadBlobRange(blob, begin, end);
    NJ_ASSIGN_OR_RETURN(block.bytes, ReadBlobRange(blob, begin, end));
    cache->Count(block.bytes.size());
  }
  return block.bytes;
}

}  // namespace nightjar
