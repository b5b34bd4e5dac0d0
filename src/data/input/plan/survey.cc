// Lists the input and learns what it can from a few small samples.
#include "data/input/plan/survey.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "data/input/archive/decompress.h"
#include "data/input/plan/listing.h"
#include "data/input/plan/planner.h"
#include "data/input/plan/sampler.h"
#include "data/input/text/parser.h"

namespace nightjar {
namespace {

constexpr uint64_t kSamplePlaces = Sampling().places;
constexpr uint64_t kSampleBytes = Sampling().bytes;
constexpr uint64_t kShallowBytes = Sampling().max_seek_bytes;
constexpr size_t kEnoughRecords = 8 * kSamplePlaces;

bool IsDeep(const FileText& text) {
  return text.storage == FileText::kCompressed && text.bytes > kShallowBytes;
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
      NJ_ASSIGN_OR_RETURN(const auto places, ChoosePlaces(survey, {.bytes = bytes}));
      split.mutable_pieces()->Add(places.begin(), places.end());
    }
    NJ_ASSIGN_OR_RETURN(TextSample sample, SampleAndChooseQuote(split, labels, survey.spec));
    if (whole || sample.labels.size() + sample.damaged >= kEnoughRecords ||
        bytes * kSamplePlaces >= total || bytes * 8 > kMaxLineBytes / 8) {
      sample.share =
          whole ? 1 : std::min(1.0, static_cast<double>(sample.bytes) / static_cast<double>(total));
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

// Whether a row's label is mostly that of the row before it, far beyond chance.
bool IsSortedByLabel(const std::vector<float>& labels) {
  constexpr size_t kFewestRowsToTell = 8 * kSamplePlaces;
  double changes = 0;  // In rows of random order, these are twice the squared deviations.
  for (size_t row = 1; row < labels.size(); ++row) {
    changes += std::pow(labels[row] - labels[row - 1], 2);
  }
  return labels.size() >= kFewestRowsToTell && changes < SquaredDeviations(labels) / 4;
}

absl::Status SampleRows(Labels labels, uint64_t depth, InputSurvey& survey) {
  // A place ends with its file, so files of a few rows need more places to show an order.
  constexpr uint64_t kTinyFileBytes = 1 << 10;
  const bool tiny_files = survey.files.size() > kSamplePlaces &&
                          survey.text_bytes() < survey.files.size() * kTinyFileBytes;
  const size_t count = tiny_files ? 2 * kEnoughRecords : kSamplePlaces;
  double sampled_bytes = 0;
  // Long rows need larger samples.
  for (uint64_t bytes = kSampleBytes; bytes <= kMaxLineBytes / 8; bytes *= 8) {
    NJ_ASSIGN_OR_RETURN(
        const auto places,
        ChoosePlaces(survey, {.places = count, .bytes = bytes, .max_seek_bytes = depth}));
    NJ_ASSIGN_OR_RETURN(const auto samples, ReadPlaces(survey, places, labels));
    survey.sample = JoinRows(samples);
    sampled_bytes = 0;
    for (const pb::Piece& place : places) sampled_bytes += static_cast<double>(place.text_bytes());
    if (survey.sample.size() + survey.sample.skipped >= kEnoughRecords ||
        bytes * kSamplePlaces >= survey.text_bytes()) {
      break;
    }
  }
  survey.estimated_rows = std::llround(static_cast<double>(survey.sample.size()) *
                                       static_cast<double>(survey.text_bytes()) / sampled_bytes);
  survey.sorted_by_label = IsSortedByLabel(survey.sample.labels);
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

enum class LabelOrder { kUniform, kSorted, kUnsorted };

// Unsorted rows soon return to their first label, so only other files are read to the end.
absl::StatusOr<LabelOrder> ReadLabelOrder(const InputSurvey& survey, size_t file) {
  SplitReader reader(survey.spec, WholeFiles({&survey.files[file], 1}));
  std::optional<float> first;
  LabelOrder order = LabelOrder::kUniform;
  for (Rows rows;; rows.clear()) {
    NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(kEnoughRecords, rows));
    if (records == 0) return order;
    for (const float label : rows.labels) {
      if (!first) first = label;
      if (order == LabelOrder::kSorted && label == first) return LabelOrder::kUnsorted;
      if (label != first) order = LabelOrder::kSorted;
    }
  }
}

// Archives that start with a single label may be sorted, or may only have rare clicks.
absl::Status LookIntoUniformArchives(InputSurvey& survey) {
  const auto deep = std::ranges::find_if(survey.texts, IsDeep);
  if (deep == survey.texts.end() || survey.sample.size() == 0 ||
      SquaredDeviations(survey.sample.labels) > 0) {
    return absl::OkStatus();
  }
  // Each may be sorted by itself, or all together, so that the clicks are at the very end.
  NJ_ASSIGN_OR_RETURN(LabelOrder order, ReadLabelOrder(survey, deep - survey.texts.begin()));
  if (order == LabelOrder::kUniform) {
    NJ_ASSIGN_OR_RETURN(order, ReadLabelOrder(survey, survey.files.size() - 1));
  }
  if (order == LabelOrder::kUnsorted) return absl::OkStatus();
  if (FileText& last = survey.texts.back(); IsDeep(last) && last.bytes <= kMaxCutArchiveBytes) {
    NJ_RETURN_IF_ERROR(MeasureExactly(survey.files.back(), last));
  }
  NJ_RETURN_IF_ERROR(SampleRows(Labels::kRequired, kMaxCutArchiveBytes, survey));
  survey.sorted_by_label |= order == LabelOrder::kSorted;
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

absl::StatusOr<InputSurvey> SurveyInput(const std::vector<std::string>& paths,
                                        const pb::InputSpec& spec, Labels labels,
                                        const SchemaHints& hints) {
  InputSurvey survey{.spec = spec};
  const Repeats repeats = labels == Labels::kRequired ? Repeats::kRefused : Repeats::kAllowed;
  NJ_ASSIGN_OR_RETURN(survey.files,
                      ListInput(paths, repeats, &survey.empty_files, &survey.empty_folders));
  for (const BlobInfo& file : survey.files) survey.bytes += file.size;
  const bool held_out = !spec.columns().empty();
  survey.spec.mutable_dialect()->set_held_out(held_out);
  // A night without \" is no sign that Spark has stopped doubling its backslashes.
  if (!held_out && !spec.dialect().quote_given() && hints.previous != nullptr &&
      hints.previous->dialect().quote() == pb::Dialect::BACKSLASH) {
    survey.spec.mutable_dialect()->set_quote(pb::Dialect::BACKSLASH);
  }
  if (!held_out) NJ_RETURN_IF_ERROR(FindColumns(survey.files, hints, survey.spec));
  if (survey.files.empty()) return survey;
  NJ_ASSIGN_OR_RETURN(survey.texts, MeasureTexts(survey.files));
  NJ_ASSIGN_OR_RETURN(const TextSample text, SampleText(labels, survey));
  if (!held_out) NJ_RETURN_IF_ERROR(ChooseEncodings(text, hints, survey.spec));
  if (held_out) FindCommas(text, survey.spec);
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
