#include "serving/predict/explain_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_cat.h>

#include <cmath>

#include "data/input/encode/kept_text.h"
#include "learn/models/model_kind.h"

namespace nightjar {
namespace {

constexpr uint64_t kSampledRecords = 32'768;
constexpr uint64_t kMostSampledSplits = 64;

using Batches = std::vector<ScannedRows>;

struct RowsAndModel {
  Batches batches;
  std::unique_ptr<Model> model;
};

absl::StatusOr<RowsAndModel> ReadAndLoad(
    const std::string& url, const ScoredFiles& files,
    absl::FunctionRef<absl::StatusOr<Batches>(const OrderedScan&)> read) {
  RowsAndModel both;
  OrderedScan scan(Labels::kIgnored);
  const auto choose =
      [&](const pb::ModelIndex& index) -> absl::StatusOr<std::unique_ptr<KeyFilter>> {
    NJ_RETURN_IF_ERROR(CheckPredicts(index.job()));
    NJ_RETURN_IF_ERROR(scan.Plan(index.job(), files));
    scan.KeepAllTexts();
    NJ_ASSIGN_OR_RETURN(both.batches, read(scan));
    if (scan.needs_all_rows()) return nullptr;
    auto filter = std::make_unique<KeyFilter>(index.job());
    const std::unique_ptr<Batch> batch = NewBatch(index.job());
    for (const ScannedRows& some : both.batches)
      WantWeights(index.job(), some.rows, *batch, *filter);
    return filter;
  };
  NJ_ASSIGN_OR_RETURN(both.model, Model::Load(url, choose));
  NJ_RETURN_IF_ERROR(scan.CheckReadings(*both.model));
  return both;
}

absl::StatusOr<Batches> ReadRecord(const OrderedScan& scan, uint64_t record) {
  uint64_t passed = 0;
  for (size_t split = 0; split < scan.splits(); ++split) {
    SplitReader reader = scan.Open(split);
    NJ_ASSIGN_OR_RETURN(const uint64_t skipped, reader.Skip(record - 1 - passed));
    passed += skipped;
    Batches one(1);
    NJ_ASSIGN_OR_RETURN(const uint64_t count, scan.ReadBatch(reader, 1, one[0]));
    if (!one[0].damaged.empty()) return absl::InvalidArgumentError(one[0].damaged[0].message);
    if (count == 1) return one;
  }
  return absl::InvalidArgumentError(
      absl::StrCat("there is no row ", record, ": the data has ", passed));
}

// From splits all over the input. Each is passed through in strides, since it may be sorted.
absl::StatusOr<Batches> ReadSample(const OrderedScan& scan) {
  constexpr uint64_t kRun = 32;
  const uint64_t splits = std::min(scan.splits(), kMostSampledSplits);
  std::vector<Batches> samples(splits);
  NJ_RETURN_IF_ERROR(ForEachInParallel(splits, [&](size_t place) -> absl::Status {
    const size_t split = place * scan.splits() / splits;
    constexpr uint64_t kFarthest = 1 << 20;
    NJ_ASSIGN_OR_RETURN(const uint64_t records, scan.Open(split).Skip(kFarthest));
    const uint64_t stride = std::max(kRun, records * splits * kRun / kSampledRecords);
    SplitReader reader = scan.Open(split);
    for (uint64_t at = 0; at < records; at += stride) {
      NJ_RETURN_IF_ERROR(reader.Skip(at - reader.position()).status());
      NJ_RETURN_IF_ERROR(scan.ReadBatch(reader, kRun, samples[place].emplace_back()).status());
    }
    return absl::OkStatus();
  }));
  Batches all;
  for (Batches& sample : samples) std::ranges::move(sample, std::back_inserter(all));
  return all;
}

absl::StatusOr<Explanation> ExplainScanned(Scorer& scorer, std::span<const ColumnEncoder> encoders,
                                           const ScannedRows& batch, size_t row) {
  return ExplainRow(scorer, encoders, batch.rows, row,
                    [&](size_t column) { return KeptText(batch.texts[column][row]); });
}

struct Moments {
  double sum = 0;
  double squares = 0;
};

}  // namespace

absl::StatusOr<ExplainedRecord> ExplainRecord(const std::string& url, const ScoredFiles& files,
                                              uint64_t record) {
  NJ_ASSIGN_OR_RETURN(
      const RowsAndModel both,
      ReadAndLoad(url, files, [&](const OrderedScan& scan) { return ReadRecord(scan, record); }));
  Scorer scorer(*both.model);
  NJ_ASSIGN_OR_RETURN(const auto predictions, scorer.Predict(both.batches[0].rows));
  NJ_ASSIGN_OR_RETURN(
      Explanation lines,
      ExplainScanned(scorer, MakeScoringEncoders(both.model->job().input()), both.batches[0], 0));
  return ExplainedRecord{scorer.type(), predictions[0], std::move(lines)};
}

absl::StatusOr<ColumnShares> ShareEffects(const std::string& url, const ScoredFiles& files) {
  NJ_ASSIGN_OR_RETURN(const RowsAndModel both, ReadAndLoad(url, files, ReadSample));
  Scorer scorer(*both.model);
  const pb::InputSpec& spec = both.model->job().input();
  const std::vector<ColumnEncoder> encoders = MakeScoringEncoders(spec);
  // A timestamp's hour and weekday count together.
  absl::flat_hash_map<std::string, std::string> sources;
  for (int column = 0; column < PlainColumns(spec); ++column) {
    sources[spec.columns(column)] = spec.encodings(column).source();
  }
  ColumnShares shares{scorer.type()};
  absl::flat_hash_map<std::string, Moments> moments;
  for (const ScannedRows& batch : both.batches) {
    for (size_t row = 0; row < batch.rows.size(); ++row, ++shares.rows) {
      NJ_ASSIGN_OR_RETURN(const Explanation lines, ExplainScanned(scorer, encoders, batch, row));
      absl::flat_hash_map<std::string_view, double> in_row(lines.size());
      for (const ValueEffect& line : std::span(lines).subspan(1)) {
        const auto source = sources.find(line.column);
        in_row[source == sources.end() ? line.column : source->second] += line.effect;
      }
      for (const auto& [column, effect] : in_row) {
        Moments& own = moments[std::string(column)];
        own = {own.sum + effect, own.squares + effect * effect};
      }
    }
  }
  if (shares.rows == 0) return absl::InvalidArgumentError("the data has no rows to score");
  const auto rows = static_cast<double>(shares.rows);
  for (const auto& [column, own] : moments) {
    const double variance = own.squares / rows - std::pow(own.sum / rows, 2);
    shares.columns.push_back({column, std::sqrt(std::max(variance, 0.0)), 0});
  }
  std::ranges::sort(shares.columns, [](const ColumnShare& a, const ColumnShare& b) {
    return std::tie(b.spread, a.column) < std::tie(a.spread, b.column);
  });
  double total = 0;
  for (const ColumnShare& column : shares.columns) total += column.spread;
  for (ColumnShare& column : shares.columns) column.share = total > 0 ? column.spread / total : 0;
  return shares;
}

}  // namespace nightjar
