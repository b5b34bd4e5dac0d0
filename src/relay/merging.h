// Makes one read of several, and moves the pushes of several steps into sums.
#pragma once

#include "protocol/recent_keys.h"
#include "relay/key_union.h"

namespace nightjar {

// A member's step or read. It owns its keys, all plain, and its values.
struct Parcel {
  // Nothing if the sections are malformed. `recent` has the keys that a step may have left out.
  static std::optional<Parcel> Open(const pb::JobSpec& job, SectionKind kind, ByteView sections,
                                    const RecentKeys& recent);

  std::vector<Section> sections;
  LabelSums labels;
  size_t value_bytes = 0;  // Of a step, or of a read's reply.
  Bytes storage;
};

// How to cut each reader's values out of the reply to a merged read.
class MergedRead {
 public:
  // Appends the merged read's sections to `request`.
  MergedRead(const pb::JobSpec& job, std::span<const Parcel* const> reads, KeyUnion& keys,
             Bytes& request);

  size_t reply_bytes() const { return reply_bytes_; }
  Bytes ValuesFor(size_t reader, ByteView reply) const;

 private:
  struct Cut {
    size_t reply_offset = 0;  // Of the merged section.
    size_t row_bytes = 0;
    size_t first_place = 0;
    size_t count = 0;
  };

  std::vector<std::vector<Cut>> cuts_;  // For each section of each read.
  std::vector<uint32_t> places_;
  size_t reply_bytes_ = 0;
};

// Appends each step's sections and labels to its frame. A step still ticks what it did, and the
// first to tick a matrix has all the pushes to it. Integers are summed exactly, and floats in 32
// bits. A sum is rounded to bfloat16 only if it is of gradients that were sent that way.
void SumSteps(const pb::JobSpec& job, std::span<const Parcel* const> steps, KeyUnion& keys,
              std::span<Bytes> frames);

}  // namespace nightjar
