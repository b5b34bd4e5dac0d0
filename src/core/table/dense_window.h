// The open window of a shard's dense tables, which only its primary has. It adds the workers'
// gradients up, and the sums are logged in the same entry as their steps. So one gradient for each
// window reaches the disks, and not one for each step. See journal/dense-tables.md.
#pragma once

#include <map>

#include "core/protocol/data_frames.h"
#include "core/table/shampoo.h"

namespace nightjar {

class DenseWindow {
 public:
  // `job` must outlive it.
  DenseWindow(const pb::JobShape& job, ShardId shard, Offload offload);

  // Takes the gradients for dense tables out of one checked step, and leaves those sections empty.
  void Take(std::span<Section> step);
  bool full() const { return full_; }
  size_t bytes() const { return bytes_; }  // The most that the sums take; 0 if there are none.

  // Gives the sums, which last until the next call, and starts an empty window. A section's `clock`
  // is the number of steps by which its matrix fell short of a whole window.
  std::vector<Section> Close();

 private:
  struct Sums {
    size_t width = 0;
    size_t rows = 0;
    // Shampoo spreads a gradient over its band of rows, so those are touched together.
    uint32_t group_bits = 0;
    std::unique_ptr<Shampoo> shampoo;

    std::vector<float> values;     // For all of the shard's rows.
    std::vector<bool> is_touched;  // By group.
    std::vector<uint32_t> touched_rows;
    uint64_t steps = 0;
    bool has_float32 = false;  // Otherwise all senders accepted rounding, and the sum is rounded.
    Bytes closed;              // The keys and values of the last section.
  };

  Sums& SumsOf(uint16_t matrix);
  void Add(const Section& section, Sums& sums);
  Section Close(uint16_t matrix, Sums& sums) const;

  const pb::JobShape& job_;
  const ShardId shard_;
  const Offload offload_;
  const uint64_t window_steps_;
  std::map<uint16_t, Sums> matrices_;
  size_t bytes_ = 0;
  bool full_ = false;
};

}  // namespace nightjar
