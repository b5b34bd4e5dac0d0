// Adds up what several workers push to the same rows, before it is logged and replicated.
//
// Integers are summed exactly, and floats in 32 bits. That costs a look-up for each key, so a
// matrix whose keys seldom repeat is left alone, and only tried again now and then.
#pragma once

#include <map>

#include "core/table/key_index.h"
#include "core/table/weights.h"

namespace nightjar {

class RowMerger {
 public:
  // `job` must outlive it. Sections with fewer keys than `least_keys` are not worth taking.
  RowMerger(const pb::JobShape& job, size_t least_keys) : job_(job), least_keys_(least_keys) {}

  // Takes a checked section's pushes. False if they are not to be summed.
  // If `bytes_are_dear`, it tries even where summing has not paid before.
  bool Take(const Section& section, bool bytes_are_dear = false);
  // Appends a section for each matrix that has pushes, as `weights` numbers it, and forgets them.
  void MoveTo(Weights& weights, Bytes& out);
  // A slow commit releases the workers in a burst, whose first step is sealed alone. While that is
  // expected, a lone step does not show that summing fails to pay.
  void ExpectBursts(bool expected) { expects_bursts_ = expected; }
  size_t bytes() const { return bytes_; }  // Of the sums.
  // Whether some of them belong to the optimizer's open window.
  bool has_gradients() const { return has_gradients_; }

 private:
  struct Sums {
    explicit Sums(size_t row_bytes) : rows(row_bytes) {}

    KeyIndex rows;
    size_t pushes = 0;
    size_t sections = 0;
    bool has_int64 = false;  // A worker found that its values need 64 bits.
    size_t sections_to_skip = 0;
  };

  void Add(const Section& section, KeyIndex::Search& search, Sums& sums) const;
  Section SectionOf(uint16_t matrix, const Sums& sums);

  const pb::JobShape& job_;
  const size_t least_keys_;
  std::map<uint16_t, Sums> matrices_;
  size_t bytes_ = 0;
  bool has_gradients_ = false;
  bool expects_bursts_ = false;
  Bytes keys_;  // These three are scratch space.
  Bytes numbers_;
  Bytes narrow_;
};

}  // namespace nightjar
