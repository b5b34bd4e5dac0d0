// Lists the input and learns what it can from a few small samples.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "blob/parallel.h"
#include "input/decompress.h"
#include "input/listing.h"
#include "input/more_rows.h"
#include "input/parser.h"
#include "input/planner.h"
#include "input/schema.h"

namespace nightjar {
namespace {

constexpr uint64_t kSamplePlaces = 32;
constexpr uint64_t kSampleBytes = 32 << 10;
constexpr uint64_t kShallowBytes = kSamplePlaces * kSampleBytes;
constexpr size_t kEnoughRecords = 8 * kSamplePlaces;

struct Sampling {
  Labels labels;
  uint64_t bytes;  // At each place.
  uint64_t depth;  // An archive with more text than this is sampled only near its start.
};

struct Sample {
  Rows rows;
  uint64_t text_bytes = 0;
};

struct Place {
  pb::Piece piece;
  uint64_t text_bytes = 0;
};

bool IsDeep(const FileText& text) {
  return text.storage == FileText::kCompressed && text.bytes > kShallowBytes;
}

absl::StatusOr<Place> CutPlace(const InputSurvey& survey, Sampling sampling, size_t index,
                               uint64_t begin) {
  const uint64_t bytes = sampling.bytes;
  const BlobInfo& file = survey.files[index];
  const uint64_t depth = std::max(sampling.depth, kSamplePlaces * std::max(bytes, kSampleBytes));
  NJ_ASSIGN_OR_RETURN(const FileText text, survey.TextOf(index, depth));
  if (text.storage == FileText::kCompressed && text.bytes > sampling.depth) {
    const uint64_t step = std::max(bytes, kSampleBytes);
    begin = begin / step % kSamplePlaces * step;
  }
  begin = std::min(begin, text.bytes - std::min(text.bytes, bytes));
  // In a small input, places that came together would overlap.
  const uint64_t spacing = survey.text_bytes() / kSamplePlaces;
  if (spacing > 2 * bytes) begin = text.CheapOffsetNear(begin, spacing / 2);
  return Place{text.Cut(file, begin, begin + bytes), std::min(bytes, text.bytes - begin)};
}

// Evenly spaced, from the very start to the very end. Small input is sampled whole.
absl::StatusOr<std::vector<Place>> ChoosePlaces(const InputSurvey& survey, Sampling sampling) {
  const uint64_t total = survey.text_bytes();
  sampling.bytes = std::clamp<uint64_t>(total / kSamplePlaces, 1, sampling.bytes);
  std::vector<std::pair<size_t, uint64_t>> starts;
  size_t file = 0;
  uint64_t file_begin = 0;
  for (uint64_t place = 0; place < kSamplePlaces; ++place) {
    const uint64_t offset = place + 1 == kSamplePlaces ? total - 1 : total * place / kSamplePlaces;
    while (offset >= file_begin + survey.texts[file].bytes)
      file_begin += survey.texts[file++].bytes;
    starts.emplace_back(file, offset - file_begin);
  }
  std::vector<Place> places(starts.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(places.size(), [&](size_t index) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(places[index],
                        CutPlace(survey, sampling, starts[index].first, starts[index].second));
    return absl::OkStatus();
  }));
  return places;
}

absl::StatusOr<std::vector<Sample>> ReadSamples(const InputSurvey& survey, Sampling sampling) {
  NJ_ASSIGN_OR_RETURN(const std::vector<Place> places, ChoosePlaces(survey, sampling));
  std::vector<Sample> samples(places.size());
  pb::InputSpec spec = survey.spec;  // The gate watches even the columns that teach nothing.
  for (pb::ColumnEncoding& encoding : *spec.mutable_encodings()) encoding.clear_passing();
  NJ_RETURN_IF_ERROR(ForEachInParallel(places.size(), [&](size_t index) {
    pb::Split split;
    *split.add_pieces() = places[index].piece;
    samples[index].text_bytes = places[index].text_bytes;
    SplitReader reader(spec, std::move(split), sampling.labels);
    return reader.Read(sampling.bytes, samples[index].rows).status();
  }));
  return samples;
}

// Samples the text of the values, and settles how it is quoted on the way.
absl::StatusOr<TextSample> SampleText(Labels labels, InputSurvey& survey) {
  const uint64_t total = survey.text_bytes();
  // Long rows need larger samples.
  for (uint64_t bytes = kSampleBytes;; bytes *= 8) {
    const bool whole = total <= bytes * kSamplePlaces && survey.files.size() <= kSamplePlaces;
    pb::Split split;
    if (whole) {
      split = WholeFiles(survey.files);
    } else {
      NJ_ASSIGN_OR_RETURN(const auto places, ChoosePlaces(survey, {labels, bytes, kShallowBytes}));
      // Places in a deep archive may coincide, and a value would then seem to repeat.
      std::set<std::pair<std::string, uint64_t>> taken;
      for (const Place& place : places) {
        if (!taken.emplace(place.piece.url(), place.piece.begin()).second) continue;
        *split.add_pieces() = place.piece;
      }
    }
    NJ_ASSIGN_OR_RETURN(TextSample sample, SampleAndChooseQuote(split, labels, survey.spec));
    if (whole || sample.labels.size() + sample.damaged >= kEnoughRecords ||
        bytes * kSamplePlaces >= total || bytes * 8 > kMaxLineBytes / 8) {
      sample.share =
          whole ? 1 : std::min(1.0, static_cast<double>(sample.bytes) / static_cast<double>(total));
      sample.heads_only = !whole && std::ranges::any_of(survey.texts, IsDeep);
      return sample;
    }
  }
}

double SquaredDeviations(const std::vector<float>& labels) {
  const double mean =
      std::accumulate(labels.begin(), labels.end(), 0.0) / static_cast<double>(labels.size());
  double sum = 0;
  for (const float label : labels) sum += (label - mean) * (label - mean);
  return sum;
}

// Whether a row's place explains most of its label. Drift over a night explains far less.
bool IsSortedByLabel(const std::vector<Sample>& samples, const Rows& all) {
  constexpr size_t kFewestRowsToTell = 8 * kSamplePlaces;
  double within = 0;
  for (const Sample& sample : samples) within += SquaredDeviations(sample.rows.labels);
  return all.size() >= kFewestRowsToTell && within < SquaredDeviations(all.labels) / 2;
}

absl::Status SampleRows(Labels labels, uint64_t depth, InputSurvey& survey) {
  std::vector<Sample> samples;
  double sampled_bytes = 0;
  // Long rows need larger samples.
  for (uint64_t bytes = kSampleBytes; bytes <= kMaxLineBytes / 8; bytes *= 8) {
    NJ_ASSIGN_OR_RETURN(samples, ReadSamples(survey, {labels, bytes, depth}));
    survey.sample = {};
    sampled_bytes = 0;
    for (const Sample& sample : samples) {
      AppendRows(sample.rows, survey.sample);
      sampled_bytes += static_cast<double>(sample.text_bytes);
    }
    if (survey.sample.size() + survey.sample.skipped >= kEnoughRecords ||
        bytes * kSamplePlaces >= survey.text_bytes()) {
      break;
    }
  }
  survey.estimated_rows = std::llround(static_cast<double>(survey.sample.size()) *
                                       static_cast<double>(survey.text_bytes()) / sampled_bytes);
  survey.sorted_by_label = IsSortedByLabel(samples, survey.sample);
  return absl::OkStatus();
}

// An archive's size is otherwise an estimate, and rare clicks may all lie at its very end.
absl::Status MeasureExactly(const BlobInfo& file, FileText& text) {
  NJ_ASSIGN_OR_RETURN(const TextStream stream, OpenText(file, file.size));
  std::vector<char> block(kShallowBytes);
  uint64_t bytes = 0;
  for (size_t count = 1; count > 0; bytes += count) {
    NJ_ASSIGN_OR_RETURN(count, stream.reader->Read(block));
  }
  text.bytes = bytes;
  return absl::OkStatus();
}

// Archives that start with a single label may be sorted, which only costly samples can show.
absl::Status LookIntoUniformArchives(InputSurvey& survey) {
  const auto uniform = [&] {
    return survey.sample.size() > 0 && SquaredDeviations(survey.sample.labels) == 0;
  };
  if (!uniform() || std::ranges::none_of(survey.texts, IsDeep)) return absl::OkStatus();
  if (FileText& last = survey.texts.back(); IsDeep(last) && last.bytes <= kMaxCutArchiveBytes) {
    NJ_RETURN_IF_ERROR(MeasureExactly(survey.files.back(), last));
  }
  NJ_RETURN_IF_ERROR(SampleRows(Labels::kRequired, kMaxCutArchiveBytes, survey));
  if (uniform()) {
    spdlog::warn(
        "every sampled row has the same label; if the archives are sorted by label, decompress "
        "them so that their rows can be interleaved");
  }
  return absl::OkStatus();
}

// Samples can miss every row, of a tiny input or one that is mostly headers.
absl::Status ReadFirstRows(Labels labels, InputSurvey& survey) {
  constexpr uint64_t kRecords = 1000;
  survey.sample = {};
  SplitReader reader(survey.spec, WholeFiles(survey.files), labels);
  NJ_RETURN_IF_ERROR(reader.Read(kRecords, survey.sample).status());
  survey.estimated_rows = survey.sample.size();
  if (survey.sample.size() > 0 || reader.damaged().empty()) return absl::OkStatus();
  return absl::InvalidArgumentError("no sampled line fits the format: " +
                                    reader.damaged()[0].message);
}

}  // namespace

uint64_t InputSurvey::text_bytes() const {
  uint64_t total = 0;
  for (const FileText& text : texts) total += text.bytes;
  return total;
}

// An archive's text is no shorter than the archive, so a large one need not be measured.
absl::StatusOr<FileText> InputSurvey::TextOf(size_t file, uint64_t depth) const {
  if (texts[file].storage != FileText::kUnknown) return texts[file];
  if (std::min(files[file].size, texts[file].bytes) > 2 * depth) {
    const absl::StatusOr<TextStream> text = OpenText(files[file], 0);
    if (text.ok() && text->compressed) return FileText{FileText::kCompressed, texts[file].bytes};
  }
  return MeasureText(files[file]);
}

absl::StatusOr<Rows> SampleMoreRows(const InputSurvey& survey, uint64_t bytes) {
  NJ_ASSIGN_OR_RETURN(const auto samples,
                      ReadSamples(survey, {Labels::kRequired, bytes / kSamplePlaces, bytes}));
  Rows rows;
  for (const Sample& sample : samples) AppendRows(sample.rows, rows);
  return rows;
}

absl::StatusOr<InputSurvey> SurveyInput(const std::vector<std::string>& paths,
                                        const pb::InputSpec& spec, Labels labels,
                                        const SchemaHints& hints) {
  InputSurvey survey{.spec = spec};
  const Repeats repeats = labels == Labels::kRequired ? Repeats::kRefused : Repeats::kAllowed;
  NJ_ASSIGN_OR_RETURN(survey.files, ListInput(paths, repeats));
  for (const BlobInfo& file : survey.files) survey.bytes += file.size;
  const bool held_out = !spec.columns().empty();
  survey.spec.mutable_dialect()->set_held_out(held_out);
  if (!held_out) NJ_RETURN_IF_ERROR(FindColumns(survey.files, hints, survey.spec));
  if (survey.files.empty()) return survey;
  NJ_ASSIGN_OR_RETURN(survey.texts, MeasureTexts(survey.files));
  NJ_ASSIGN_OR_RETURN(const TextSample text, SampleText(labels, survey));
  if (!held_out) NJ_RETURN_IF_ERROR(ChooseEncodings(text, hints, survey.spec));
  if (labels == Labels::kRequired) NJ_RETURN_IF_ERROR(ResolveLabels(text, survey.spec));
  NJ_RETURN_IF_ERROR(CheckValuesFit(text, survey.spec));
  survey.columns = ProfileColumns(text, survey.spec);
  NJ_RETURN_IF_ERROR(SampleRows(labels, kShallowBytes, survey));
  if (labels == Labels::kRequired) NJ_RETURN_IF_ERROR(LookIntoUniformArchives(survey));
  if (survey.sample.size() == 0) NJ_RETURN_IF_ERROR(ReadFirstRows(labels, survey));
  if (text.share == 1 && survey.sample.size() > 0 && survey.text_bytes() <= kShallowBytes &&
      survey.files.size() <= kSamplePlaces) {
    survey.estimated_rows = text.labels.size();  // All of it was read.
  }
  return survey;
}

}  // namespace nightjar
