// Holds whole windows of a large table's summed pushes back, as the log has them.
//
// One window's rows are far apart, so each costs a visit to memory. Many windows, applied one
// region at a time, share those visits.
#pragma once

#include <vector>

#include "core/protocol/packed_rows.h"
#include "core/table/zeroed_memory.h"

namespace nightjar {

// Takes four bytes a sum.
class WindowQueue {
 public:
  WindowQueue(uint64_t most_sums, size_t regions) : most_sums_(most_sums), regions_(regions) {}

  bool empty() const { return windows_.empty(); }
  bool full() const { return sums_ >= most_sums_; }

  // The section's rows must be packed, and its values bfloat16.
  void Add(const Section& section) {
    windows_.push_back({Bytes(section.coded_keys), Bytes(section.values)});
    sums_ += section.count;
  }

  // Moves all windows to a queue of their own.
  WindowQueue Take() {
    WindowQueue taken(0, regions_);
    taken.windows_.swap(windows_);
    sums_ = 0;
    return taken;
  }

  // Empties the queue. `fold` takes some rows, and one window's sums for the first of them; the
  // other rows come next.
  template <typename Fold>
  void Replay(Fold fold) {
    Bytes rows;
    for (size_t region = 0; region < regions_; ++region) {
      rows.Resize(0);
      for (const Window& window : windows_) {
        const PackedRows packed = RowsOf(window);
        const auto lows = packed.lows.subspan(window.done, packed.counts[region]);
        WidenRows(region, lows,
                  reinterpret_cast<uint32_t*>(rows.Extend(lows.size() * sizeof(uint32_t))));
        // Each window's share of a region is too short for the processor to see a stream.
        Prefetch(AsSpan<uint16_t>(window.sums.view()).subspan(window.done, lows.size()));
        if (region + 1 == regions_) continue;
        Prefetch(packed.lows.subspan(window.done + lows.size(), packed.counts[region + 1]));
      }
      auto rest = AsSpan<uint32_t>(rows.view());
      for (Window& window : windows_) {
        const size_t count = RowsOf(window).counts[region];
        fold(rest, AsSpan<uint16_t>(window.sums.view()).subspan(window.done, count));
        rest = rest.subspan(count);
        window.done += count;
      }
    }
    windows_.clear();
    sums_ = 0;
  }

 private:
  struct Window {
    Bytes rows;
    Bytes sums;
    size_t done = 0;
  };

  static void Prefetch(std::span<const uint16_t> words) {
    for (size_t i = 0; i < words.size(); i += kCacheLine / sizeof(uint16_t)) PrefetchFar(&words[i]);
  }

  PackedRows RowsOf(const Window& window) const {
    return {window.rows.view(), regions_, window.sums.size() / sizeof(uint16_t)};
  }

  const size_t most_sums_;
  const size_t regions_;
  std::vector<Window> windows_;
  size_t sums_ = 0;
};

}  // namespace nightjar
