// A vector is a list of a fixed number of floats, which a network takes as numbers.
//
// Its column's own feature says only whether the row has one. Its numbers lie side by side in the
// row's sparse part, so whatever keeps, samples or hashes rows with lists does so with vectors too.
// See journal/vectors.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// Each number has its mean and its deviation in the job's record, whose size the store limits.
inline constexpr size_t kMostVectorWidth = 4096;

inline bool IsVector(const pb::ColumnEncoding& encoding) {
  return encoding.type() == pb::ColumnEncoding::VECTOR;
}
// 0 for any other column.
inline size_t VectorWidth(const pb::ColumnEncoding& encoding) {
  return encoding.vector().means_size();
}
// Of all the input's vectors together.
inline size_t WidthOfVectors(const pb::InputSpec& input) {
  size_t width = 0;
  for (const pb::ColumnEncoding& encoding : input.encodings()) width += VectorWidth(encoding);
  return width;
}
bool HasSoundVectorShape(const pb::ColumnEncoding& encoding);

// A packed list drops its empty items, but a vector's missing number must keep its place.
inline std::string_view EmptyItemOf(const pb::ColumnEncoding& encoding) {
  return IsVector(encoding) ? "nan" : "";
}

// NaN if the number is missing, and nothing if the text is no number.
std::optional<float> ReadVectorNumber(std::string_view text);

// Replaces `numbers` with those of a packed list, or of text such as [0.5, -1] or 0.5|-1. False if
// the value is neither.
bool ReadVector(std::string_view text, std::vector<float>& numbers);

// The place of one column's vectors in Rows. Immutable, so threads may share one.
class VectorColumn {
 public:
  VectorColumn() = default;
  VectorColumn(std::string_view name, size_t width);

  size_t width() const { return entries_.size(); }
  // What Rows::features has for each of its numbers.
  std::span<const Feature> entries() const { return entries_; }

  // Writes a row's numbers, with NaN for those that it lacks.
  void Copy(const Rows& rows, size_t row, float* to) const;

 private:
  std::vector<Feature> entries_;
};

}  // namespace nightjar
