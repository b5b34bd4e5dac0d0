// Cuts an input's files into segments that can each be read without much of what comes before.
#pragma once

#include "data/input/plan/survey.h"

namespace nightjar {

inline constexpr uint64_t kMaxSplitBytes = 32 << 20;
inline constexpr uint64_t kLeastPointSpacing = 256 << 10;

// A range of one file's text. It is the planner's short form of a pb::Piece.
struct Segment {
  size_t file;
  uint64_t begin;
  uint64_t end;

  uint64_t bytes() const { return end - begin; }
};

// Finds restart points, about `spacing` apart, in these archives. An index that is nearly as fine
// is kept.
absl::Status IndexArchives(InputSurvey& input, std::span<const size_t> files, uint64_t spacing,
                           RestartFile& states);
// The archives with more text than `least_bytes`. Measures the files that may be among them.
absl::StatusOr<std::vector<size_t>> FindLargeArchives(InputSurvey& input, uint64_t least_bytes);

// Each segment of an archive decompresses from the restart point before it, so there are limits.
struct ArchiveCuts {
  uint64_t between_points = 2;
  uint64_t without_index = 1;
  bool sorted_row_groups = false;  // They are cut as finely as text, though that costs time.
};

// All of the input, in order, in segments of about `bytes`. Measures the files that it may cut.
absl::StatusOr<std::vector<Segment>> CutInput(InputSurvey& input, uint64_t bytes,
                                              ArchiveCuts most = {});
// Appends `count` equal parts of `whole`.
void CutEvenly(const Segment& whole, uint64_t count, std::vector<Segment>& segments);

pb::Piece PieceOf(const InputSurvey& input, const Segment& segment);
// The last restart point at or before `offset`, or null.
const pb::RestartPoint* PointBefore(const InputSurvey& input, size_t file, uint64_t offset);
// How much text a reader decompresses or scans to get to the segment's end.
uint64_t SeekBytes(const InputSurvey& input, const Segment& segment);

inline bool IsPlain(const InputSurvey& input, const Segment& segment) {
  return input.texts[segment.file].storage == FileText::kPlain;
}

}  // namespace nightjar
