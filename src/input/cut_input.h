// An input's files, cut into segments that can each be read without much of what comes before.
#pragma once

#include "input/archive_index.h"
#include "input/planner.h"

namespace nightjar {

// A range of one file's text. It is the planner's short form of a pb::Piece.
struct Segment {
  size_t file;
  uint64_t begin;
  uint64_t end;

  uint64_t bytes() const { return end - begin; }
};

class CutInput {
 public:
  // `survey` must outlive this.
  explicit CutInput(const InputSurvey& survey) : survey_(survey), texts_(survey.texts) {}

  // Finds restart points, about `spacing` apart, in the archives with more text than `least_bytes`.
  absl::Status IndexArchives(uint64_t least_bytes, uint64_t spacing, RestartFile& states);
  std::span<ArchiveIndex> indexes() { return indexes_; }

  // All of the input, in order, in segments of about `bytes`. An archive is cut only if it has an
  // index. Between two restart points it gets at most `most_in_gap` segments, since each of them
  // decompresses from the earlier point.
  absl::StatusOr<std::vector<Segment>> Cut(uint64_t bytes, uint64_t most_in_gap);

  // Cuts further, into about `bytes` each, where that costs little: in plain files, and in a few
  // small archives.
  std::vector<Segment> Divide(std::span<const Segment> segments, uint64_t bytes) const;

  bool IsPlain(const Segment& segment) const {
    return texts_[segment.file].storage == FileText::kPlain;
  }
  pb::Piece PieceOf(const Segment& segment) const;
  // How much text a reader decompresses or scans to get to the segment's end.
  uint64_t SeekBytes(const Segment& segment) const;

  const pb::InputSpec& spec() const { return survey_.spec; }

 private:
  const ArchiveIndex* IndexOf(size_t file) const;
  const pb::RestartPoint* PointBefore(const Segment& segment) const;

  const InputSurvey& survey_;
  std::vector<FileText> texts_;  // The survey's, with what has been learnt since.
  std::vector<size_t> indexed_;  // The files of `indexes_`, ascending.
  std::vector<ArchiveIndex> indexes_;
};

}  // namespace nightjar
