#include "core/table/zeroed_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <thread>
#include <vector>

#include "base/status.h"
#include "base/storage_progress.h"

namespace nightjar {

constexpr size_t kHugePage = size_t{2} << 20;
constexpr size_t kPage = 4096;

ZeroedMemory::ZeroedMemory(size_t size) : size_(size) {
  if (size < kHugePage) {
    const size_t bytes = (size / kCacheLine + 1) * kCacheLine;
    allocation_ = {std::aligned_alloc(kCacheLine, bytes), Release{0}};
    if (allocation_) std::memset(data(), 0, bytes);
    return;
  }
  const size_t mapped_bytes = (size + kHugePage - 1) / kHugePage * kHugePage;
  size_t space = mapped_bytes + kHugePage;  // Room to align.
  void* const mapping = mmap(nullptr, space, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return;
  void* aligned = mapping;
  allocation_ = {std::align(kHugePage, mapped_bytes, aligned, space), Release{mapped_bytes}};
  if (aligned != mapping) munmap(mapping, data() - static_cast<char*>(mapping));
  munmap(data() + mapped_bytes, space - mapped_bytes);
  madvise(data(), mapped_bytes, MADV_HUGEPAGE);
}

// A virtual machine's fresh page costs a fault in its host, and each core can wait for its own.
void ZeroedMemory::Touch() const {
  constexpr size_t kMostThreads = 8;
  constexpr size_t kBytesWorthAThread = 32 << 20;
  std::atomic<size_t> next = 0;
  const auto touch = [&] {
    for (size_t begin = 0; (begin = next.fetch_add(kHugePage)) < size_;) {
      for (size_t offset = begin; offset < std::min(begin + kHugePage, size_); offset += kPage) {
        data<volatile char>()[offset] = 0;
      }
      NoteStorageProgress();
    }
  };
  const size_t threads = std::min<size_t>(
      {kMostThreads, std::thread::hardware_concurrency(), size_ / kBytesWorthAThread});
  std::vector<std::jthread> helpers;
  while (helpers.size() + 1 < threads) helpers.emplace_back(touch);
  touch();
}

void ZeroedMemory::ClearFrom(size_t offset) {
  const size_t mapped_bytes = allocation_.get_deleter().mapped_bytes;
  const size_t kept = mapped_bytes == 0 ? size_ : (offset + kHugePage - 1) / kHugePage * kHugePage;
  std::memset(data() + offset, 0, kept - offset);
  if (kept < mapped_bytes)
    NJ_CHECK(madvise(data() + kept, mapped_bytes - kept, MADV_DONTNEED) == 0);
}

void ZeroedMemory::Release::operator()(void* allocation) const {
  if (mapped_bytes == 0) {
    std::free(allocation);
  } else {
    munmap(allocation, mapped_bytes);
  }
}

void ZeroedMemory::Reallocate(size_t size) {
  ZeroedMemory larger(size);
  if (larger.data() == nullptr) FailOutOfMemory();
  if (const size_t mapped_bytes = allocation_.get_deleter().mapped_bytes;
      allocation_ && mapped_bytes > 0) {
    // Onto the aligned range, so that huge pages stay whole.
    if (mremap(allocation_.release(), mapped_bytes, larger.allocation_.get_deleter().mapped_bytes,
               MREMAP_MAYMOVE | MREMAP_FIXED, larger.data()) == MAP_FAILED) {
      FailOutOfMemory();
    }
  } else if (size_ > 0) {
    std::memcpy(larger.data(), data(), size_);
  }
  *this = std::move(larger);
}

}  // namespace nightjar
