// Lists the input and learns what it can from a few small samples.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "blob/parallel.h"
#include "input/decompress.h"
#include "input/listing.h"
#include "input/parser.h"
#include "input/planner.h"

namespace nightjar {
namespace {

constexpr uint64_t kSamplePlaces = 32;
constexpr uint64_t kSampleBytes = 32 << 10;
constexpr uint64_t kShallowBytes = kSamplePlaces * kSampleBytes;

struct Sampling {
  Labels labels;
  uint64_t bytes;  // At each place.
  uint64_t depth;  // An archive with more text than this is sampled only near its start.
};

struct Sample {
  Rows rows;
  uint64_t text_bytes = 0;
};

// Takes the columns from the first file that has any.
absl::Status FindColumns(Labels labels, InputSurvey& survey) {
  pb::InputSpec& spec = survey.spec;
  if (!spec.columns().empty()) return absl::OkStatus();
  std::vector<std::string> columns = FixedColumns(spec.format());
  for (const BlobInfo& file : survey.files) {
    if (spec.format() != pb::InputSpec::CSV || !columns.empty()) break;
    NJ_ASSIGN_OR_RETURN(const auto scanner,
                        RecordScanner::Open(spec, labels, WholeFiles({&file, 1}).pieces(0)));
    columns = scanner->layout().columns;
  }
  spec.mutable_columns()->Assign(columns.begin(), columns.end());
  return absl::OkStatus();
}

absl::StatusOr<Sample> ReadSample(const InputSurvey& survey, Sampling sampling, size_t index,
                                  uint64_t begin) {
  const uint64_t bytes = sampling.bytes;
  const BlobInfo& file = survey.files[index];
  FileText text = survey.texts[index];
  if (text.storage == FileText::kUnknown) {
    NJ_ASSIGN_OR_RETURN(text, MeasureText(file));
  }
  if (text.storage == FileText::kCompressed && text.bytes > sampling.depth) {
    begin = begin / kSampleBytes % kSamplePlaces * kSampleBytes;
  }
  begin = std::min(begin, text.bytes - std::min(text.bytes, bytes));
  pb::Split split;
  *split.add_pieces() = text.Cut(file, begin, begin + bytes);
  SplitReader reader(survey.spec, std::move(split), sampling.labels);
  Sample sample{.text_bytes = std::min(bytes, text.bytes - begin)};
  NJ_RETURN_IF_ERROR(reader.Read(bytes, sample.rows).status());
  return sample;
}

// Evenly spaced, from the very start to the very end. Small input is sampled whole.
absl::StatusOr<std::vector<Sample>> ReadSamples(const InputSurvey& survey, Sampling sampling) {
  const uint64_t total = survey.text_bytes();
  sampling.bytes = std::clamp<uint64_t>(total / kSamplePlaces, 1, sampling.bytes);
  std::vector<std::pair<size_t, uint64_t>> places;
  size_t file = 0;
  uint64_t file_begin = 0;
  for (uint64_t place = 0; place < kSamplePlaces; ++place) {
    const uint64_t offset = place + 1 == kSamplePlaces ? total - 1 : total * place / kSamplePlaces;
    while (offset >= file_begin + survey.texts[file].bytes)
      file_begin += survey.texts[file++].bytes;
    places.emplace_back(file, offset - file_begin);
  }
  std::vector<Sample> samples(places.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(places.size(), [&](size_t index) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(samples[index],
                        ReadSample(survey, sampling, places[index].first, places[index].second));
    return absl::OkStatus();
  }));
  return samples;
}

template <typename T>
void Append(const std::vector<T>& from, std::vector<T>& to) {
  to.insert(to.end(), from.begin(), from.end());
}

void Append(const Rows& from, Rows& to) {
  Append(from.labels, to.labels);
  Append(from.weights, to.weights);
  to.columns.resize(from.columns.size());
  for (size_t i = 0; i < from.columns.size(); ++i) Append(from.columns[i], to.columns[i]);
  for (const uint32_t end : from.row_ends) to.row_ends.push_back(to.features.size() + end);
  Append(from.features, to.features);
  Append(from.values, to.values);
  to.skipped += from.skipped;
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
  constexpr size_t kEnoughRecords = 8 * kSamplePlaces;
  std::vector<Sample> samples;
  double sampled_bytes = 0;
  // Long rows need larger samples.
  for (uint64_t bytes = kSampleBytes; bytes <= kMaxLineBytes / 8; bytes *= 8) {
    NJ_ASSIGN_OR_RETURN(samples, ReadSamples(survey, {labels, bytes, depth}));
    survey.sample = {};
    sampled_bytes = 0;
    for (const Sample& sample : samples) {
      Append(sample.rows, survey.sample);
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

// Archives that start with a single label may be sorted, which only costly samples can show.
absl::Status LookIntoUniformArchives(InputSurvey& survey) {
  const auto uniform = [&] {
    return survey.sample.size() > 0 && SquaredDeviations(survey.sample.labels) == 0;
  };
  const auto is_deep = [](const FileText& text) {
    return text.storage == FileText::kCompressed && text.bytes > kShallowBytes;
  };
  if (!uniform() || std::ranges::none_of(survey.texts, is_deep)) return absl::OkStatus();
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

absl::StatusOr<InputSurvey> SurveyInput(const std::vector<std::string>& paths,
                                        const pb::InputSpec& spec, Labels labels) {
  InputSurvey survey{.spec = spec};
  const Repeats repeats = labels == Labels::kRequired ? Repeats::kRefused : Repeats::kAllowed;
  NJ_ASSIGN_OR_RETURN(survey.files, ListInput(paths, repeats));
  for (const BlobInfo& file : survey.files) survey.bytes += file.size;
  NJ_RETURN_IF_ERROR(FindColumns(labels, survey));
  if (survey.files.empty()) return survey;
  NJ_ASSIGN_OR_RETURN(survey.texts, MeasureTexts(survey.files));
  NJ_RETURN_IF_ERROR(SampleRows(labels, kShallowBytes, survey));
  if (labels == Labels::kRequired) NJ_RETURN_IF_ERROR(LookIntoUniformArchives(survey));
  if (survey.sample.size() == 0) NJ_RETURN_IF_ERROR(ReadFirstRows(labels, survey));
  return survey;
}

}  // namespace nightjar
