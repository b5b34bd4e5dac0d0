#include "registry/gate/sample_split.h"

#include <algorithm>
#include <numeric>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/kept_text.h"
#include "data/input/encode/values.h"
#include "data/input/plan/sampler.h"

namespace nightjar {

namespace {

// Places in an archive may follow each other, and each would decompress all that precedes it.
std::vector<pb::Piece> JoinNeighbours(const std::vector<pb::Piece>& places) {
  std::vector<pb::Piece> joined;
  for (const pb::Piece& place : places) {
    if (!joined.empty() && joined.back().url() == place.url() &&
        joined.back().end() == place.begin() && !IsExcerpt(joined.back().restart())) {
      joined.back().set_end(place.end());
      joined.back().set_text_bytes(joined.back().text_bytes() + place.text_bytes());
    } else {
      joined.push_back(place);
    }
  }
  return joined;
}

// A libsvm feature is the hash of its index, and keeps no text.
std::string SpellIndex(uint32_t value) {
  constexpr uint64_t kIndicesTried = 1 << 22;
  for (uint64_t index = 0; index < kIndicesTried; ++index) {
    if (static_cast<uint32_t>(HashWord(ColumnSeed(kLibsvmColumn), index)) == value) {
      return absl::StrCat("the index ", index);
    }
  }
  return "an index";
}

std::string SpellItem(const pb::InputSpec& spec, const SpreadRows& sample, uint32_t value) {
  for (int column = 0; column < PlainColumns(spec); ++column) {
    if (spec.encodings(column).type() != pb::ColumnEncoding::LIST) continue;
    const ColumnEncoder encoder(spec.columns(column), spec.encodings(column));
    InputSurvey with_text{.spec = spec};
    const int texts = AddTextOfColumn(column, with_text.spec);
    const auto read = ReadPlaces(with_text, sample.pieces, Labels::kRequired);
    if (!read.ok()) break;
    std::string found;
    const Rows rows = JoinRows(*read);
    for (const Feature text : rows.columns[texts]) {
      encoder.VisitItems(KeptText(text), [&](std::string_view item) {
        if (static_cast<uint32_t>(encoder.EncodeItem(item).value_or(0)) == value) found = item;
      });
      if (!found.empty())
        return "the item " + Excerpt(found) + " in column " + Excerpt(spec.columns(column));
    }
  }
  return "an item of a crossed list";
}

}  // namespace

absl::StatusOr<SpreadRows> SampleEvenly(const InputSurvey& input) {
  constexpr double kMostBytes = 32 << 20;
  constexpr size_t kMostWholeFiles = 1024;
  constexpr double kClicks = 8000;
  constexpr double kLeastRows = 100'000;
  const std::vector<float>& labels = input.sample.labels;
  if (labels.empty()) return SpreadRows();
  const double rate =
      std::abs(std::reduce(labels.begin(), labels.end(), 0.5)) / static_cast<double>(labels.size());
  const double rows = std::max(kClicks / rate, kLeastRows);
  const auto total = static_cast<double>(input.text_bytes());
  const double bytes =
      std::min(total * rows / static_cast<double>(input.estimated_rows), kMostBytes);
  const bool whole =
      total <= std::min(2 * bytes, kMostBytes) && input.files.size() <= kMostWholeFiles;
  SpreadRows spread;
  if (whole) {
    const pb::Split all = WholeFiles(input.files);
    spread.pieces.assign(all.pieces().begin(), all.pieces().end());
    for (pb::Piece& piece : spread.pieces) piece.set_text_bytes(static_cast<uint64_t>(kMostBytes));
  } else {
    // A custom worker's job leaves most archives without an index, but the survey has made some.
    InputSurvey indexed = input;
    if (const auto& made = input.surveyed) {
      indexed.indexes.insert(made->indexes.begin(), made->indexes.end());
    }
    NJ_ASSIGN_OR_RETURN(
        const auto places,
        ChoosePlaces(indexed, {.places = kSpreadPlaces,
                               .bytes = static_cast<uint64_t>(bytes) / kSpreadPlaces,
                               .meets_many_files = true}));
    spread.pieces = JoinNeighbours(places);
  }
  NJ_ASSIGN_OR_RETURN(const auto parts, ReadPlaces(input, spread.pieces, Labels::kRequired));
  spread.rows = JoinRows(parts);
  spread.places = whole ? spread.rows.size() : parts.size();
  return spread;
}

std::string SpellValue(const InputSurvey& input, const SpreadRows& sample, int column,
                       uint32_t value) {
  const pb::InputSpec& spec = input.spec;
  if (spec.format() == pb::InputSpec::LIBSVM) return SpellIndex(value);
  if (column == PlainColumns(spec)) return SpellItem(spec, sample, value);
  const ColumnEncoder encoder(spec.columns(column), spec.encodings(column));
  if (static_cast<uint32_t>(HashText(encoder.seed(), "")) == value) return "the empty value";
  InputSurvey with_text{.spec = spec};
  const int texts = AddTextOfColumn(column, with_text.spec);
  for (const pb::Piece& piece : sample.pieces) {
    const auto read = ReadPlaces(with_text, {&piece, 1}, Labels::kRequired);
    if (!read.ok()) break;
    const Rows& rows = read->front();
    for (size_t row = 0; row < rows.size(); ++row) {
      if (static_cast<uint32_t>(rows.columns[column][row]) != value) continue;
      const std::string text = Excerpt(ShowValue(KeptText(rows.columns[texts][row])));
      switch (encoder.type()) {
        case pb::ColumnEncoding::HOUR:
          return "the hour of " + text;
        case pb::ColumnEncoding::NUMBER:
        case pb::ColumnEncoding::DURATION:
          return "the range around " + text;
        case pb::ColumnEncoding::LIST:
          return "the length of " + text;
        default:
          return text;
      }
    }
  }
  return "a value";
}

absl::StatusOr<pb::Split> SampleSplit(const InputSurvey& input, uint64_t rows) {
  constexpr size_t kMostWholeFiles = 256;  // The split travels with each process's launch.
  if (input.estimated_rows <= rows && input.files.size() <= kMostWholeFiles) {
    return WholeFiles(input.files);
  }
  const double share = static_cast<double>(rows) / static_cast<double>(input.estimated_rows);
  Sampling sampling{.meets_many_files = true};
  sampling.bytes =
      1 + static_cast<uint64_t>(share * static_cast<double>(input.text_bytes())) / sampling.places;
  NJ_ASSIGN_OR_RETURN(const std::vector<pb::Piece> places, ChoosePlaces(input, sampling));
  pb::Split split;
  split.mutable_pieces()->Add(places.begin(), places.end());
  return split;
}

absl::Status ChooseComparedRows(const InputSurvey& input, uint64_t rows, pb::Baseline& baseline) {
  NJ_ASSIGN_OR_RETURN(*baseline.mutable_rows(), SampleSplit(input, rows));
  const auto& places = baseline.rows().pieces();
  if (input.estimated_rows <= rows || baseline.on_training_rows() ||
      std::ranges::none_of(places, &pb::Piece::compressed))
    return absl::OkStatus();
  std::vector<BlobInfo> files;
  double bytes = 0;
  for (size_t file = 0; file < input.files.size(); ++file) {
    if (std::ranges::count(places, input.files[file].url, &pb::Piece::url) == 0) continue;
    files.push_back(input.files[file]);
    bytes += static_cast<double>(input.texts[file].bytes);
  }
  const double held =
      bytes / static_cast<double>(input.text_bytes()) * static_cast<double>(input.estimated_rows);
  *baseline.mutable_rows() = WholeFiles(files);
  baseline.set_skipped_for_each(
      static_cast<uint32_t>(std::max(held / static_cast<double>(rows) - 1, 0.0)));
  return absl::OkStatus();
}

}  // namespace nightjar
