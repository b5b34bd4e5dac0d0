#include "gate/sample_split.h"

#include <algorithm>
#include <map>

#include "blob/parallel.h"
#include "gate/profile.h"
#include "input/more_rows.h"
#include "input/packing.h"

namespace nightjar {
namespace {

constexpr uint64_t kPlaces = 32;
constexpr uint64_t kPieceBytes = 32 << 10;

// Short pieces at even steps through the splits' text. Two never overlap.
absl::StatusOr<std::vector<pb::Piece>> SpreadPieces(const PlannedSplits& splits, uint64_t total) {
  constexpr uint64_t kCheapSeekBytes = 2 << 20;
  const uint64_t step = std::max(total / kPlaces, kPieceBytes);
  std::vector<pb::Piece> spread;
  uint64_t offset = 0;  // Of the next place, from the start of the piece in hand.
  for (const pb::Split& packed : splits) {
    NJ_ASSIGN_OR_RETURN(const pb::Split split, UnpackSplit(packed));
    for (pb::Piece piece : split.pieces()) {
      // A whole file may be an archive that nobody has opened. Reading from the start suits both.
      if (!piece.compressed() && piece.begin() == 0 && piece.end() >= piece.file_size()) {
        piece.set_compressed(true);
        piece.set_end(UINT64_MAX);
      }
      for (; offset < piece.text_bytes(); offset += step) {
        const uint64_t entry = piece.restart().text_offset();
        const uint64_t wanted = piece.begin() + offset;
        const bool cheap =
            !piece.compressed() || piece.parquet() || wanted - entry <= kCheapSeekBytes;
        pb::Piece& place = spread.emplace_back(piece);
        place.set_begin(cheap ? wanted : entry);
        place.set_end(std::min(place.begin() + kPieceBytes, piece.end()));
      }
      offset -= piece.text_bytes();
    }
  }
  const auto place_of = [](const pb::Piece& piece) {
    return std::pair<std::string_view, uint64_t>(piece.url(), piece.begin());
  };
  const auto overlap = [](const pb::Piece& a, const pb::Piece& b) {
    return a.url() == b.url() && b.begin() < a.end();
  };
  std::ranges::sort(spread, {}, place_of);
  spread.erase(std::unique(spread.begin(), spread.end(), overlap), spread.end());
  return spread;
}

}  // namespace

absl::StatusOr<SpreadRows> SampleEvenly(const InputSurvey& input, const PlannedSplits& splits) {
  const uint64_t rows = input.sample.size();
  const bool has_archives =
      std::ranges::count(input.texts, FileText::kCompressed, &FileText::storage) > 0;
  if (input.text_bytes() <= 1 << 20) return SpreadRows{input.sample, rows};
  if (!has_archives) return SpreadRows{input.sample, kPlaces};
  NJ_ASSIGN_OR_RETURN(const std::vector<pb::Piece> pieces,
                      SpreadPieces(splits, input.text_bytes()));
  std::vector<Rows> samples(pieces.size());
  pb::InputSpec spec = input.spec;  // As in the survey's sample, passing columns keep their values.
  for (pb::ColumnEncoding& encoding : *spec.mutable_encodings()) encoding.clear_passing();
  NJ_RETURN_IF_ERROR(ForEachInParallel(pieces.size(), [&](size_t i) {
    pb::Split split;
    *split.add_pieces() = pieces[i];
    return SplitReader(spec, std::move(split)).Read(kPieceBytes, samples[i]).status();
  }));
  SpreadRows spread{.places = pieces.size()};
  for (const Rows& sample : samples) AppendRows(sample, spread.rows);
  // The survey reads further where rows are long.
  return spread.rows.size() >= kLeastProfileRows ? spread : SpreadRows{input.sample, 1};
}

absl::StatusOr<pb::Split> SampleSplit(const InputSurvey& input, uint64_t rows) {
  constexpr size_t kMostWholeFiles = 256;  // The split travels with each process's launch.
  if (input.estimated_rows <= rows && input.files.size() <= kMostWholeFiles) {
    return WholeFiles(input.files);
  }
  const uint64_t total = input.text_bytes();
  const double share = static_cast<double>(rows) / static_cast<double>(input.estimated_rows);
  const auto bytes =
      static_cast<uint64_t>(std::min(share, 1.0) * static_cast<double>(total) / kPlaces);

  std::map<size_t, std::vector<uint64_t>> offsets_in_file;
  size_t file = 0;
  uint64_t file_begin = 0;
  for (uint64_t place = 0; place < kPlaces; ++place) {
    const uint64_t offset = total / kPlaces * place;
    while (offset >= file_begin + input.texts[file].bytes) file_begin += input.texts[file++].bytes;
    offsets_in_file[file].push_back(offset - file_begin);
  }
  const std::vector chosen(offsets_in_file.begin(), offsets_in_file.end());
  std::vector<FileText> texts(chosen.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(chosen.size(), [&](size_t i) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(texts[i], input.TextOf(chosen[i].first, bytes * chosen[i].second.size()));
    return absl::OkStatus();
  }));
  pb::Split split;
  for (size_t i = 0; i < chosen.size(); ++i) {
    const auto& [index, offsets] = chosen[i];
    if (texts[i].storage == FileText::kCompressed) {
      *split.add_pieces() = texts[i].Cut(input.files[index], 0, bytes * offsets.size());
      continue;
    }
    for (uint64_t offset : offsets) {
      if (offset >= texts[i].bytes) break;  // Its size was a guess.
      offset = texts[i].CheapOffsetNear(offset, total / kPlaces - bytes);
      *split.add_pieces() = texts[i].Cut(input.files[index], offset, offset + bytes);
    }
  }
  return split;
}

}  // namespace nightjar
