// Memory that starts as zeros and, when large, costs nothing until it is touched.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>

#include "base/prefetch.h"
#include "base/storage_progress.h"

namespace nightjar {

// Asks for memory that is needed about a hundred random accesses from now. Many more requests can
// be under way for the second-level cache than for the first.
inline void PrefetchFar(const void* address) {
  __builtin_prefetch(address, 0, 2);
  asm volatile("");  // Or GCC finds that callers which only prefetch do nothing, and drops them.
}

// For each row of a pass over a whole table, which can take longer than a load or an export may go
// without progress.
inline void NoteRowPassed(size_t place) {
  if ((place + 1) % (size_t{1} << 20) == 0) NoteStorageProgress();
}

// The processor sees a stream in a longer row.
constexpr size_t kMostPrefetched = 512;

class ZeroedMemory {
 public:
  ZeroedMemory() = default;
  // data() starts a cache line, or is null if the system refuses. Large sizes get huge pages.
  explicit ZeroedMemory(size_t size);

  template <typename T = char>
  T* data() const {
    return static_cast<T*>(allocation_.get());
  }
  size_t size() const { return size_; }

  // Pays for all pages now.
  void Touch() const;
  // For a table, while its server loads. Otherwise the first steps would fault it all in, and the
  // server would fall silent for seconds.
  void TouchIfLarge() const {
    if (size_ >= size_t{64} << 20) Touch();
  }
  // Makes the rest zeros again, and gives its pages back to the system.
  void ClearFrom(size_t offset);

  // Keeps the contents, but may move them; large ones move without a copy. Running out of memory
  // ends the process.
  void GrowTo(size_t size) {
    if (size > size_) Reallocate(std::max(size, 2 * size_));
  }

 private:
  struct Release {
    void operator()(void* allocation) const;
    size_t mapped_bytes;  // 0 for heap memory.
  };

  void Reallocate(size_t size);

  std::unique_ptr<void, Release> allocation_;
  size_t size_ = 0;
};

}  // namespace nightjar
