#include "learn/train/baseline.h"

#include <cmath>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/raw_numbers.h"
#include "data/input/plan/sampler.h"
#include "data/input/read/split_reader.h"
#include "io/blob/kept_heads.h"
#include "io/blob/parallel.h"
#include "learn/calibration/day_levels.h"
#include "learn/models/deep/weekday_embeddings.h"
#include "learn/models/model_kind.h"
#include "learn/train/earlier_weights.h"
#include "learn/train/paired_losses.h"

namespace nightjar {
namespace {

constexpr uint64_t kComparedAtOnce = 8192;

// Reads the compared records: short runs, evenly spaced.
class ComparedReader {
 public:
  ComparedReader(const pb::JobSpec& job, const pb::Baseline& baseline)
      : spec_(WithNumbersOf(job.module(), job.input())),
        reader_(spec_, baseline.rows()),
        skipped_for_each_(baseline.skipped_for_each()) {}

  absl::StatusOr<uint64_t> Read(Rows& rows, uint64_t most = kComparedAtOnce) {
    const uint64_t run = skipped_for_each_ == 0 ? kComparedAtOnce : kSpacedRun;
    if (read_of_run_ == run) {
      NJ_RETURN_IF_ERROR(reader_.Skip(run * skipped_for_each_).status());
      read_of_run_ = 0;
    }
    NJ_ASSIGN_OR_RETURN(const uint64_t records,
                        reader_.Read(std::min(run - read_of_run_, most), rows));
    read_of_run_ += records;
    SplitOffNumbers(spec_, rows);
    return records;
  }
  std::span<const DamagedRecord> damaged() const { return reader_.damaged(); }

 private:
  static constexpr uint64_t kSpacedRun = 1024;

  const pb::InputSpec spec_;
  SplitReader reader_;
  const uint64_t skipped_for_each_;
  uint64_t read_of_run_ = 0;
};

// For each record of the last read, its row, or -1 if it was damaged.
std::vector<int64_t> RowsOfRecords(const ComparedReader& reader, const Rows& rows) {
  std::vector<int64_t> places;
  auto damaged = reader.damaged();
  for (size_t row = 0; row <= rows.size(); ++row) {
    for (; !damaged.empty() && damaged[0].before_row == row; damaged = damaged.subspan(1)) {
      places.push_back(-1);
    }
    if (row < rows.size()) places.push_back(static_cast<int64_t>(row));
  }
  return places;
}

// Each model reads the records in its own way, and may find other ones damaged.
absl::StatusOr<pb::Comparison> ScoreBoth(const pb::JobSpec& job, EarlierWeights& baseline,
                                         const ScoringLots& lots, const RowScorer& score) {
  const ScoreType type = KindOf(job.model()).traits().score.value();
  ComparedReader reader(job, job.baseline());
  ComparedReader old_reader(job.baseline().model().job(), job.baseline());
  std::vector<PairedRow> pairs;
  for (Rows rows, old_rows;; rows.clear(), old_rows.clear()) {
    NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(rows, lots.rows()));
    NJ_ASSIGN_OR_RETURN(const uint64_t old_records, old_reader.Read(old_rows, lots.rows()));
    if (records != old_records) return absl::InvalidArgumentError("it reads other records");
    if (records == 0) return CompareLosses(type, pairs);
    if (rows.size() == 0 || old_rows.size() == 0) continue;
    const std::span<const float> scores = score(rows);
    const std::vector<float> old_scores = baseline.Score(old_rows);
    if (job.has_module() &&
        !std::ranges::all_of(old_scores, [](float old) { return std::isfinite(old); })) {
      return absl::InvalidArgumentError("tonight's module fails with its weights or columns");
    }
    const std::vector<int64_t> places = RowsOfRecords(reader, rows);
    const std::vector<int64_t> old_places = RowsOfRecords(old_reader, old_rows);
    for (size_t record = 0; record < records; ++record) {
      const int64_t row = places.at(record);
      const int64_t old_row = old_places.at(record);
      if (row < 0 || old_row < 0) continue;
      pairs.push_back({rows.weights.empty() ? 1 : rows.weights[row], rows.labels[row], scores[row],
                       old_scores[old_row]});
    }
  }
}

absl::Status NoteComparedKeys(const pb::Baseline& baseline, EarlierWeights& weights,
                              const std::stop_token& stop) {
  ComparedReader reader(baseline.model().job(), baseline);
  for (Rows rows; !stop.stop_requested(); rows.clear()) {
    NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(rows));
    if (records == 0) return absl::OkStatus();
    weights.NoteKeys(rows);
  }
  return absl::CancelledError("the task has ended");
}

// Tonight's rows with the parent's columns. One that is gone has a feature that no model has seen.
Rows WithColumnsOfParent(const pb::JobSpec& job, Rows rows) {
  const pb::InputSpec& parent = job.parent_sample().model().job().input();
  const pb::InputSpec& tonight = job.input();
  const std::vector<std::vector<Feature>> columns = std::exchange(rows.columns, {});
  for (const std::string& name : parent.columns()) {
    const size_t place = std::ranges::find(tonight.columns(), name) - tonight.columns().begin();
    rows.columns.push_back(place < columns.size() ? columns[place]
                                                  : std::vector<Feature>(rows.size()));
  }
  if (!HasLists(parent)) {
    rows.row_ends.clear();
  } else if (rows.row_ends.empty()) {
    rows.row_ends.resize(rows.size());
  }
  return rows;
}

absl::StatusOr<Rows> ReadParentSample(const pb::JobSpec& job) {
  const auto& places = job.parent_sample().rows().pieces();
  const KeptHeads shared_pages;
  std::vector<Rows> rows(places.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(rows.size(), [&](size_t i) {
    return ReadPlace(job.input(), places[static_cast<int>(i)], Labels::kRequired, rows[i]);
  }));
  return JoinRows(rows);
}

void NoteParentKeys(const pb::JobSpec& job, const Rows& sample, EarlierWeights& parent) {
  parent.NoteKeys(WithColumnsOfParent(job, sample));
  for (const Rows& rows : UnderEachWeekday(job, sample))
    parent.NoteKeys(WithColumnsOfParent(job, rows));
}

}  // namespace

absl::Status WriteExtracts(const pb::JobSpec& job, const BatchMaker& make_batch, TaskId task,
                           const std::stop_token& stop) {
  if (task >= Extractors(job)) return absl::OkStatus();
  const auto has_share = [&](const pb::Baseline& earlier) {
    return earlier.extracts() && std::cmp_less(task, earlier.model().parts_size());
  };
  if (has_share(job.parent_sample())) {  // It is needed first.
    EarlierWeights parent(job, EarlierWeights::kParent, make_batch, task);
    NJ_ASSIGN_OR_RETURN(const Rows rows, ReadParentSample(job));
    NoteParentKeys(job, rows, parent);
    NJ_RETURN_IF_ERROR(parent.WriteExtracts(stop));
  }
  if (!has_share(job.baseline())) return absl::OkStatus();
  EarlierWeights baseline(job, EarlierWeights::kBaseline, make_batch, task);
  NJ_RETURN_IF_ERROR(NoteComparedKeys(job.baseline(), baseline, stop));
  return baseline.WriteExtracts(stop);
}

absl::StatusOr<pb::EvalSums> FitParent(const pb::JobSpec& job, const BatchMaker& make_batch,
                                       const RowScorer& score) {
  EarlierWeights parent(job, EarlierWeights::kParent, make_batch);
  NJ_ASSIGN_OR_RETURN(const Rows rows, ReadParentSample(job));
  pb::EvalSums fit;
  if (rows.size() == 0) return fit;
  NoteParentKeys(job, rows, parent);
  NJ_RETURN_IF_ERROR(parent.Load());
  double weight = 0;
  double rate = 0;
  double slope = 0;
  for (size_t row = 0; const float margin : parent.Score(WithColumnsOfParent(job, rows))) {
    const double own = rows.weights.empty() ? 1 : rows.weights[row++];
    const double chance = 1 / (1 + std::exp(-double{margin}));
    weight += own;
    rate += own * chance;
    slope += own * chance * (1 - chance);
  }
  if (weight == 0) return fit;
  fit.mutable_parent_fit()->set_rate(rate / weight);
  fit.mutable_parent_fit()->set_slope(slope / weight);
  const auto of_parent = [&](const Rows& some) {
    return parent.Score(WithColumnsOfParent(job, some));
  };
  const auto of_network = [&](const Rows& some) {
    const std::span<const float> scores = score(some);
    std::vector margins(scores.begin(), scores.end());
    AddDayLevels(job.averages(), some, margins);
    return margins;
  };
  FindWeekdayGains(UnderEachWeekday(job, rows), of_parent, of_network, fit);
  return fit;
}

absl::StatusOr<pb::Comparison> CompareWithBaseline(const pb::JobSpec& job,
                                                   const BatchMaker& make_batch,
                                                   const ScoringLots& lots,
                                                   const RowScorer& score) {
  EarlierWeights baseline(job, EarlierWeights::kBaseline, make_batch);
  NJ_RETURN_IF_ERROR(NoteComparedKeys(job.baseline(), baseline, {}));
  NJ_RETURN_IF_ERROR(baseline.Load());
  NJ_ASSIGN_OR_RETURN(pb::Comparison comparison, ScoreBoth(job, baseline, lots, score));
  comparison.set_previous_job(job.baseline().model().job().id());
  return comparison;
}

}  // namespace nightjar
