#include "input/cut_input.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "blob/parallel.h"

namespace nightjar {
namespace {

constexpr uint64_t kNotedBytes = 1 << 30;  // Indexing this much takes long enough to say so.
constexpr uint64_t kPageSkipGain =
    16;  // Parquet's pages are passed over this much faster than read.

uint64_t SegmentsIn(uint64_t text_bytes, uint64_t segment_bytes) {
  return std::max<uint64_t>((text_bytes + segment_bytes / 2) / segment_bytes, 1);
}

void CutEvenly(const Segment& whole, uint64_t count, std::vector<Segment>& segments) {
  const uint64_t bytes = (whole.bytes() + count - 1) / count;
  for (uint64_t begin = whole.begin; begin < whole.end; begin += bytes) {
    segments.push_back({whole.file, begin, std::min(begin + bytes, whole.end)});
  }
}

// Small row groups share a segment. A large one is cut sparingly, since each of its segments
// decodes its dictionaries again.
void CutRowGroups(size_t file, const FileText& text, uint64_t bytes,
                  std::vector<Segment>& segments) {
  constexpr uint64_t kLargerBy = 4;
  Segment groups{file, 0, 0};
  for (size_t next = 0; next <= text.row_groups.size(); ++next) {
    const bool last = next == text.row_groups.size();
    groups.end = last ? text.bytes : text.row_groups[next];
    if (!last && groups.bytes() < bytes / 2) continue;
    CutEvenly(groups, SegmentsIn(groups.bytes(), kLargerBy * bytes), segments);
    groups.begin = groups.end;
  }
}

}  // namespace

absl::Status CutInput::IndexArchives(uint64_t least_bytes, uint64_t spacing, RestartFile& states) {
  // A size that was guessed from other files must not decide.
  NJ_RETURN_IF_ERROR(ForEachInBatches(texts_.size(), [&](size_t file) -> absl::Status {
    if (texts_[file].storage == FileText::kUnknown && texts_[file].bytes > least_bytes / 4 * 3) {
      NJ_ASSIGN_OR_RETURN(texts_[file], MeasureText(survey_.files[file]));
    }
    return absl::OkStatus();
  }));
  uint64_t total = 0;
  for (size_t file = 0; file < texts_.size(); ++file) {
    if (texts_[file].storage != FileText::kCompressed || texts_[file].bytes <= least_bytes)
      continue;
    indexed_.push_back(file);
    total += texts_[file].bytes;
  }
  if (total >= kNotedBytes) {
    spdlog::info("finding restart points in about {} GiB of archived text", total >> 30);
  }
  indexes_.resize(indexed_.size());
  return ForEachInParallel(indexed_.size(), [&](size_t i) -> absl::Status {
    const size_t file = indexed_[i];
    NJ_ASSIGN_OR_RETURN(indexes_[i], IndexArchive(spec(), survey_.files[file], spacing, states));
    texts_[file].bytes = indexes_[i].text_bytes;
    return absl::OkStatus();
  });
}

absl::StatusOr<std::vector<Segment>> CutInput::Cut(uint64_t bytes, uint64_t most_in_gap) {
  const bool has_parquet = std::ranges::count(texts_, FileText::kParquet, &FileText::storage) > 0;
  NJ_RETURN_IF_ERROR(ForEachInBatches(texts_.size(), [&](size_t file) -> absl::Status {
    const FileText& text = texts_[file];
    const bool seems_plain = text.bytes <= survey_.files[file].size;
    if (text.storage == FileText::kUnknown && (seems_plain || has_parquet) &&
        SegmentsIn(text.bytes, bytes) > 1) {
      NJ_ASSIGN_OR_RETURN(texts_[file], MeasureText(survey_.files[file]));
    }
    return absl::OkStatus();
  }));
  std::vector<Segment> segments;
  segments.reserve(texts_.size());
  for (size_t file = 0; file < texts_.size(); ++file) {
    const FileText& text = texts_[file];
    if (text.storage == FileText::kParquet) {
      CutRowGroups(file, text, bytes, segments);
      continue;
    }
    const ArchiveIndex* index = IndexOf(file);
    if (index == nullptr) {
      const uint64_t count = text.storage == FileText::kPlain ? SegmentsIn(text.bytes, bytes) : 1;
      CutEvenly({file, 0, text.bytes}, count, segments);
      continue;
    }
    Segment gap{file, 0, 0};
    for (size_t next = 0; next <= index->points.size(); ++next, gap.begin = gap.end) {
      gap.end = next < index->points.size() ? index->points[next].record_offset() : text.bytes;
      const uint64_t most = gap.bytes() > kMaxCutArchiveBytes ? 1 : most_in_gap;
      CutEvenly(gap, std::min(SegmentsIn(gap.bytes(), bytes), most), segments);
    }
  }
  return segments;
}

std::vector<Segment> CutInput::Divide(std::span<const Segment> segments, uint64_t bytes) const {
  constexpr uint64_t kFewSegments = 192;
  constexpr uint64_t kShortSeekBytes = 32 << 20;
  std::vector<Segment> divided;
  for (const Segment& segment : segments) {
    const bool cheap = segments.size() < kFewSegments && SeekBytes(segment) < kShortSeekBytes;
    const uint64_t most = IsPlain(segment) ? UINT64_MAX
                          : cheap          ? kFewSegments / segments.size()
                                           : 1;
    CutEvenly(segment, std::min(SegmentsIn(segment.bytes(), bytes), most), divided);
  }
  return divided;
}

const ArchiveIndex* CutInput::IndexOf(size_t file) const {
  const auto found = std::ranges::lower_bound(indexed_, file);
  return found != indexed_.end() && *found == file ? &indexes_[found - indexed_.begin()] : nullptr;
}

const pb::RestartPoint* CutInput::PointBefore(const Segment& segment) const {
  const ArchiveIndex* index = IndexOf(segment.file);
  if (index == nullptr) return nullptr;
  const auto after =
      std::ranges::upper_bound(index->points, segment.begin, {}, &pb::RestartPoint::record_offset);
  return after == index->points.begin() ? nullptr : &*std::prev(after);
}

pb::Piece CutInput::PieceOf(const Segment& segment) const {
  FileText text = texts_[segment.file];
  // Part of a file that may be an archive is found by reading from the start, which suits both.
  if (text.storage == FileText::kUnknown && segment.bytes() < text.bytes) {
    text.storage = FileText::kCompressed;
  }
  pb::Piece piece = text.Cut(survey_.files[segment.file], segment.begin, segment.end);
  piece.set_text_bytes(segment.bytes());
  if (const pb::RestartPoint* point = PointBefore(segment)) *piece.mutable_restart() = *point;
  return piece;
}

uint64_t CutInput::SeekBytes(const Segment& segment) const {
  const FileText& text = texts_[segment.file];
  if (text.storage == FileText::kPlain) return segment.bytes();
  if (text.storage == FileText::kParquet) {
    return segment.bytes() + (segment.begin - text.RowGroupAt(segment.begin)) / kPageSkipGain;
  }
  const pb::RestartPoint* point = PointBefore(segment);
  return point == nullptr ? segment.end
                          : segment.end - point->text_offset() + point->window_bytes();
}

}  // namespace nightjar
