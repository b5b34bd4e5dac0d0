// Adds up many steps' gradients for each logistic weight, before they are logged and replicated.
//
// Workers push to the same frequent keys, and a window needs only their sum. Only bfloat16 pushes
// are taken: their sender accepted rounding, and each sum is rounded once more.
#pragma once

#include <vector>

#include "protocol/data_frames.h"
#include "weights/push_queue.h"

namespace nightjar {

class PushMerger {
 public:
  // `job` must outlive it.
  explicit PushMerger(const pb::JobSpec& job);

  // Adds a checked section's pushes to the sums. False if they cannot be summed.
  bool Take(const Section& section);
  // Appends the sums as packed_sums.h describes, and forgets them. A key may still appear several
  // times.
  void MoveTo(Bytes& out);
  // About how much that would append.
  size_t bytes() const { return rows_ * 2 * sizeof(uint16_t); }

 private:
  struct Sums {
    bool allowed = false;
    ZeroedMemory items;  // Of RowGradient.
    uint32_t size = 0;
  };

  void AddRun(uint32_t matrix, std::span<const uint32_t> rows, const uint16_t* gradients);

  const pb::JobSpec& job_;
  std::vector<Sums> sums_;  // By matrix.
  // Maps a row's hash to its likely position among its matrix's sums. A wrong hint only makes a
  // second sum for the row, so collisions are ignored and the table is never cleared.
  std::vector<uint32_t> hints_;
  int hint_shift_ = 0;
  size_t rows_ = 0;
};

}  // namespace nightjar
