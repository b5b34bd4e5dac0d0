#include "cli/roles/memory_warmer.h"

#include <sys/mman.h>

#include "cluster/store/job_store.h"
#include "core/table/zeroed_memory.h"
#include "io/os/sleep.h"

namespace nightjar {

std::jthread WarmMemory(uint64_t bytes) {
  return std::jthread([bytes](const std::stop_token& stop) {
    constexpr size_t kPieceBytes = 256 << 20;
    std::vector<ZeroedMemory> pieces;
    while (pieces.size() * kPieceBytes < bytes && !stop.stop_requested()) {
      const ZeroedMemory& piece =
          pieces.emplace_back(std::min(kPieceBytes, bytes - pieces.size() * kPieceBytes));
      if (piece.data() == nullptr) return;
      madvise(piece.data(), piece.size(), MADV_DONTFORK);
      piece.Touch();
    }
    SleepUnlessStopped(kNoticeLifetime, stop);
  });
}

}  // namespace nightjar
