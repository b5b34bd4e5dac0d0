// Holds whole windows of a large table's summed pushes back, as the log has them.
//
// One window's rows are far apart, so each costs a visit to memory. Many windows, applied one
// region at a time, share those visits.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/packed_rows.h"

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
        const uint32_t first = region << kRegionBits;
        auto* out = reinterpret_cast<uint32_t*>(rows.Extend(lows.size() * sizeof(uint32_t)));
        std::ranges::transform(lows, out, [first](uint16_t low) { return first + low; });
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

  PackedRows RowsOf(const Window& window) const {
    return {window.rows.view(), regions_, window.sums.size() / sizeof(uint16_t)};
  }

  const size_t most_sums_;
  const size_t regions_;
  std::vector<Window> windows_;
  size_t sums_ = 0;
};

}  // namespace nightjar
