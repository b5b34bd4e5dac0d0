// Writes and reads a push under Encoding::kCoarse, as coarse_sections.h lays it out.
#pragma once

#include <array>

#include "core/protocol/embedding_sections.h"
#include "core/table/coarse_rows.h"

namespace nightjar {

// Rounds all of a push's gradients in the order in which they lie, and then deals them to shards.
class CoarsePushWriter {
 public:
  // `gradients` must be finite, and outlive the writer.
  CoarsePushWriter(const pb::MatrixSpec& matrix, std::span<const float> gradients);

  // Appends the values of a section, whose keys have these marks and these rows of `gradients`.
  void Append(std::span<const uint8_t> marks, std::span<const uint32_t> rows, EpochPlace place,
              Bytes& frame);

 private:
  void AppendAs(CoarseShape shape, std::span<const uint8_t> marks, std::span<const uint32_t> rows,
                EpochPlace place, Bytes& frame);

  const CoarseShape shape_;
  const std::span<const float> gradients_;
  const SignCoding coding_;
  Bytes sign_rows_;           // For every gradient.
  std::vector<char*> large_;  // Scratch space.
};

// Widens a push to kInt8, a batch of keys at a time. It uses only integers, so every processor
// gives the same bits.
class CoarsePushReader {
 public:
  // `section` has been parsed, and has keys.
  CoarsePushReader(const pb::MatrixSpec& matrix, const Section& section);

  // Whether its masks and marks agree with its heads, and all gradients are finite. Only then may
  // it be read.
  bool IsSound() const;

  // Widens the next batch, and returns a bit for each of its keys that has a gradient.
  uint64_t Next();
  // These two take a key's index in that batch.
  uint8_t MarkOf(size_t key) const { return batch_marks_[key]; }
  const char* GradientOf(size_t key) const { return widened_.data() + key * stride_; }

 private:
  void Widen(CoarseShape shape, uint64_t small, uint64_t large);

  const CoarseShape shape_;
  const size_t count_;
  const size_t stride_;
  size_t gradients_;
  CoarseHead head_;
  std::array<int8_t, CoarseShape::kRun> negated_{};  // -1 or 0 for each value of a run.
  std::span<const uint64_t> has_mark_;
  std::span<const uint64_t> is_large_;
  size_t batch_ = 0;
  const uint8_t* marks_;  // These three point to the next batch's.
  const uint8_t* sign_rows_;
  const char* nibble_rows_;
  uint8_t batch_marks_[kCoarseBatch] = {};
  Bytes widened_;
};

}  // namespace nightjar
