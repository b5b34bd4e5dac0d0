// Holds a large table's pushes back, sorted into regions of the table.
//
// A push to a random row mostly waits for address translation and memory. Replaying many windows
// one region at a time pays that once for each page, and keeps every row's pushes in their order.
#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

#include "core/table/zeroed_memory.h"

namespace nightjar {

struct RowGradient {
  uint32_t row;
  float gradient;
};

// Takes half a byte for each row of the table, once it is used.
class PushQueue {
 public:
  explicit PushQueue(uint64_t rows)
      : capacity_(std::clamp<size_t>(rows / 16, 64, kRegionRows / 16)),
        counts_(rows / kRegionRows + 1) {}

  size_t size() const { return std::reduce(counts_.begin(), counts_.end()); }
  bool empty() const { return empty_; }
  // Whether to replay now, at the end of a window, before a region fills in the middle of one.
  bool ripe() const {
    return 2 * std::ranges::max(counts_) > capacity_ || windows() >= kMaxWindows;
  }

  // Queues pushes from `first` on, and returns where it stopped because a region was full.
  template <typename GradientAt>
  size_t Add(std::span<const uint32_t> rows, size_t first, GradientAt gradient_at) {
    pushes_.GrowTo(counts_.size() * stride() * sizeof(RowGradient));
    empty_ = false;
    RowGradient* const pushes = PushesOf(0);
    size_t* const counts = counts_.data();
    const size_t capacity = capacity_;
    for (size_t i = first; i < rows.size(); ++i) {
      const size_t region = rows[i] / kRegionRows;
      const size_t count = counts[region];
      if (count == capacity) return i;
      RowGradient* push = pushes + region * (capacity + kSpare) + count;
      PrefetchFar(push + kSpare);
      *push = {rows[i], gradient_at(i)};
      counts[region] = count + 1;
    }
    return rows.size();
  }

  void EndWindow() { window_ends_.insert(window_ends_.end(), counts_.begin(), counts_.end()); }

  // Empties the queue. `push` takes some pushes and how many of them to apply; the rest come next.
  // `close` folds every row pushed to so far. `open` says that earlier pushes still await that.
  template <typename Push, typename Close>
  void Replay(bool open, Push push, Close close) {
    const size_t regions = counts_.size();
    const size_t closed = windows();
    EndWindow();
    const auto replay = [&](size_t region, size_t window) {
      const size_t begin = window == 0 ? 0 : window_ends_[(window - 1) * regions + region];
      const size_t count = window_ends_[window * regions + region] - begin;
      if (count > 0) push(std::span(PushesOf(region), counts_[region]).subspan(begin), count);
    };
    const size_t first = open && closed > 0 ? 1 : 0;
    if (first > 0) {
      for (size_t region = 0; region < regions; ++region) replay(region, 0);
      close();
    }
    for (size_t region = 0; region < regions; ++region) {
      for (size_t window = first; window < closed; ++window) {
        replay(region, window);
        close();
      }
    }
    for (size_t region = 0; region < regions; ++region) replay(region, closed);
    window_ends_.clear();
    std::ranges::fill(counts_, 0);
    empty_ = true;
  }

 private:
  static constexpr size_t kRegionRows = size_t{1} << 17;
  static constexpr size_t kMaxWindows = 64;
  // Room to prefetch into. It also keeps the regions' ends in different cache sets.
  static constexpr size_t kSpare = 24;

  size_t stride() const { return capacity_ + kSpare; }
  size_t windows() const { return window_ends_.size() / counts_.size(); }
  RowGradient* PushesOf(size_t region) { return pushes_.data<RowGradient>() + region * stride(); }

  size_t capacity_;  // Of each region.
  ZeroedMemory pushes_;
  std::vector<size_t> counts_;       // For each region.
  std::vector<size_t> window_ends_;  // counts_ at the end of each queued window.
  bool empty_ = true;
};

}  // namespace nightjar
