// Adds up many steps' gradients for each logistic weight, before they are logged and replicated.
//
// Workers push to the same frequent keys, and a window needs only their sum. Only bfloat16 pushes
// are taken: their sender accepted rounding, and each sum is rounded once more.
//
// Pushes are only copied as they arrive. They are then added up one region of rows at a time, in an
// array that stays in cache.
#pragma once

#include <vector>

#include "core/protocol/data_frames.h"

namespace nightjar {

class PushMerger {
 public:
  // `job` must outlive it.
  explicit PushMerger(const pb::JobShape& job);

  // Takes a checked section's pushes. False if they cannot be summed.
  bool Take(const Section& section);
  // Appends a section for each matrix that has pushes, and forgets them. Its rows are packed, and
  // none appears twice.
  void MoveTo(Bytes& out);
  // Of the pushes taken. Their sums are often far shorter.
  size_t bytes() const { return pushes_ * 2 * sizeof(uint16_t); }

 private:
  struct Pushes {
    bool allowed = false;
    size_t count = 0;
    Bytes packed;  // Sections whose rows are packed.
    Bytes loose_rows;
    Bytes loose_gradients;
  };

  void PackLoose(uint16_t matrix, Pushes& pushes) const;
  void AppendSums(uint16_t matrix, const Pushes& pushes, Bytes& out);

  const pb::JobShape& job_;
  std::vector<Pushes> matrices_;
  size_t pushes_ = 0;
  std::vector<float> region_sums_;  // All zeros between regions.
  Bytes region_pushes_;             // These two are scratch space.
  Bytes summed_gradients_;
};

}  // namespace nightjar
