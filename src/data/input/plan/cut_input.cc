#include "data/input/plan/cut_input.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/blob/parallel.h"

namespace nightjar {
namespace {

constexpr uint64_t kNotedBytes = 1 << 30;  // Indexing this much takes long enough to say so.
constexpr uint64_t kPageSkipGain =
    16;  // Parquet's pages are passed over this much faster than read.

uint64_t SegmentsIn(uint64_t text_bytes, uint64_t segment_bytes) {
  return std::max<uint64_t>((text_bytes + segment_bytes / 2) / segment_bytes, 1);
}

// How much of a row group to read as one, in place of a segment of `bytes`. Each part decodes the
// dictionaries again, and whole pages at its ends. A remote one also fetches the pages before it.
uint64_t RowGroupPartBytes(const InputSurvey& input, uint64_t bytes) {
  constexpr uint64_t kSegmentsInPart = 4;
  constexpr uint64_t kWorthOpening = 16 << 20;
  constexpr uint64_t kFewestParts = 64;  // To mix a small input, as for archives.
  const uint64_t scale = IsRemoteUrl(input.files[0].url) ? 3 : 1;
  return std::max(scale * kSegmentsInPart * bytes,
                  std::min(scale * kWorthOpening, input.text_bytes() / kFewestParts));
}

// Small row groups share a segment.
void CutRowGroups(size_t file, const FileText& text, uint64_t bytes, uint64_t part_bytes,
                  std::vector<Segment>& segments) {
  Segment groups{file, 0, 0};
  for (size_t next = 0; next <= text.row_groups.size(); ++next) {
    const bool last = next == text.row_groups.size();
    groups.end = last ? text.bytes : text.row_groups[next];
    if (!last && groups.bytes() < bytes / 2) continue;
    CutEvenly(groups, SegmentsIn(groups.bytes(), part_bytes), segments);
    groups.begin = groups.end;
  }
}

}  // namespace

void CutEvenly(const Segment& whole, uint64_t count, std::vector<Segment>& segments) {
  const uint64_t bytes = (whole.bytes() + count - 1) / count;
  for (uint64_t begin = whole.begin; begin < whole.end; begin += bytes) {
    segments.push_back({whole.file, begin, std::min(begin + bytes, whole.end)});
  }
}

absl::StatusOr<std::vector<size_t>> FindLargeArchives(InputSurvey& input, uint64_t least_bytes) {
  std::vector<FileText>& texts = input.texts;
  // A size that was guessed from other files must not decide.
  NJ_RETURN_IF_ERROR(ForEachInBatches(texts.size(), [&](size_t file) -> absl::Status {
    if (texts[file].storage == FileText::kUnknown && texts[file].bytes > least_bytes / 4 * 3) {
      NJ_ASSIGN_OR_RETURN(texts[file], MeasureText(input.files[file]));
    }
    return absl::OkStatus();
  }));
  std::vector<size_t> large;
  for (size_t file = 0; file < texts.size(); ++file) {
    if (texts[file].storage == FileText::kCompressed && texts[file].bytes > least_bytes) {
      large.push_back(file);
    }
  }
  return large;
}

absl::Status IndexArchives(InputSurvey& input, std::span<const size_t> files, uint64_t spacing,
                           RestartFile& states) {
  constexpr uint64_t kTimesCoarser = 4;  // That still leaves each worker several splits.
  std::vector<FileText>& texts = input.texts;
  std::vector<size_t> indexed;
  uint64_t total = 0;
  for (const size_t file : files) {
    const auto known = input.indexes.find(file);
    if (known != input.indexes.end() && known->second.spacing <= kTimesCoarser * spacing) continue;
    indexed.push_back(file);
    input.indexes[file] = {};
    total += texts[file].bytes;
  }
  if (total >= kNotedBytes) {
    spdlog::info("finding restart points in about {} GiB of archived text", total >> 30);
  }
  return ForEachInParallel(indexed.size(), [&](size_t i) -> absl::Status {
    const size_t file = indexed[i];
    ArchiveIndex& index = input.indexes.at(file);
    NJ_ASSIGN_OR_RETURN(index, IndexArchive(input.spec, input.files[file], spacing, states));
    texts[file].bytes = index.text_bytes;
    return absl::OkStatus();
  });
}

absl::StatusOr<std::vector<Segment>> CutInput(InputSurvey& input, uint64_t bytes,
                                              ArchiveCuts most) {
  std::vector<FileText>& texts = input.texts;
  const bool has_parquet = std::ranges::count(texts, FileText::kParquet, &FileText::storage) > 0;
  const uint64_t part_bytes =
      has_parquet && !most.sorted_row_groups ? RowGroupPartBytes(input, bytes) : bytes;
  // A file that would stay whole as one row group is not worth a look at its footer.
  const uint64_t whole = most.without_index == 1 ? part_bytes : bytes;
  NJ_RETURN_IF_ERROR(ForEachInBatches(texts.size(), [&](size_t file) -> absl::Status {
    const FileText& text = texts[file];
    const bool seems_plain = text.bytes <= input.files[file].size;
    if (text.storage == FileText::kUnknown && (seems_plain || has_parquet) &&
        SegmentsIn(text.bytes, whole) > 1) {
      NJ_ASSIGN_OR_RETURN(texts[file], MeasureText(input.files[file]));
    }
    return absl::OkStatus();
  }));
  std::vector<Segment> segments;
  segments.reserve(texts.size());
  for (size_t file = 0; file < texts.size(); ++file) {
    const FileText& text = texts[file];
    if (text.storage == FileText::kParquet) {
      CutRowGroups(file, text, bytes, part_bytes, segments);
      continue;
    }
    if (text.storage == FileText::kPlain) {
      CutEvenly({file, 0, text.bytes}, SegmentsIn(text.bytes, bytes), segments);
      continue;
    }
    const auto index = input.indexes.find(file);
    const bool indexed = index != input.indexes.end();
    std::span<const pb::RestartPoint> points;
    if (indexed) points = index->second.points;
    Segment gap{file, 0, 0};
    for (size_t next = 0; next <= points.size(); ++next, gap.begin = gap.end) {
      gap.end = next < points.size() ? points[next].record_offset() : text.bytes;
      uint64_t count = indexed ? most.between_points : most.without_index;
      if (gap.bytes() > kMaxCutArchiveBytes) count = 1;
      CutEvenly(gap, std::min(SegmentsIn(gap.bytes(), bytes), count), segments);
    }
  }
  return segments;
}

const pb::RestartPoint* PointBefore(const InputSurvey& input, size_t file, uint64_t offset) {
  const auto index = input.indexes.find(file);
  if (index == input.indexes.end()) return nullptr;
  const std::vector<pb::RestartPoint>& points = index->second.points;
  const auto after = std::ranges::upper_bound(points, offset, {}, &pb::RestartPoint::record_offset);
  return after == points.begin() ? nullptr : &*std::prev(after);
}

pb::Piece PieceOf(const InputSurvey& input, const Segment& segment) {
  FileText text = input.texts[segment.file];
  // Part of a file that may be an archive is found by reading from the start, which suits both.
  if (text.storage == FileText::kUnknown && segment.bytes() < text.bytes) {
    text.storage = FileText::kCompressed;
  }
  pb::Piece piece = text.Cut(input.files[segment.file], segment.begin, segment.end);
  piece.set_text_bytes(segment.bytes());
  if (const pb::RestartPoint* point = PointBefore(input, segment.file, segment.begin))
    *piece.mutable_restart() = *point;
  return piece;
}

uint64_t SeekBytes(const InputSurvey& input, const Segment& segment) {
  const FileText& text = input.texts[segment.file];
  if (text.storage == FileText::kPlain) return segment.bytes();
  if (text.storage == FileText::kParquet) {
    return segment.bytes() + (segment.begin - text.RowGroupAt(segment.begin)) / kPageSkipGain;
  }
  const pb::RestartPoint* point = PointBefore(input, segment.file, segment.begin);
  return point == nullptr ? segment.end
                          : segment.end - point->text_offset() + point->window_bytes();
}

}  // namespace nightjar
