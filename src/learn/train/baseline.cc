#include "learn/train/baseline.h"

#include <cmath>

#include "data/input/encode/raw_numbers.h"
#include "data/input/read/split_reader.h"
#include "learn/models/model_kind.h"
#include "learn/train/earlier_weights.h"
#include "learn/train/output_pairs.h"

namespace nightjar {
namespace {

constexpr uint64_t kComparedAtOnce = 8192;

// Reads the compared records: short runs, evenly spaced.
class ComparedReader {
 public:
  ComparedReader(const pb::JobSpec& job, const pb::Baseline& baseline,
                 bool with_further_labels = false)
      : spec_(with_further_labels ? WithFurtherLabels(WithNumbersOf(job.module(), job.input()))
                                  : WithNumbersOf(job.module(), job.input())),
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
  ComparedReader reader(job, job.baseline(), /*with_further_labels=*/true);
  ComparedReader old_reader(job.baseline().model().job(), job.baseline());
  OutputPairs pairs(job.input(), job.baseline().model().job().input());
  for (Rows rows, old_rows;; rows.clear(), old_rows.clear()) {
    NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(rows, lots.rows()));
    NJ_ASSIGN_OR_RETURN(const uint64_t old_records, old_reader.Read(old_rows, lots.rows()));
    if (records != old_records) return absl::InvalidArgumentError("it reads other records");
    if (records == 0) return pairs.Compare(type);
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
      pairs.Add({rows, scores, static_cast<size_t>(row)},
                {old_rows, old_scores, static_cast<size_t>(old_row)});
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

}  // namespace

absl::Status WriteExtracts(const pb::JobSpec& job, const BatchMaker& make_batch, TaskId task,
                           const std::stop_token& stop) {
  if (task >= Extractors(job) || !job.baseline().extracts() ||
      std::cmp_greater_equal(task, job.baseline().model().parts_size())) {
    return absl::OkStatus();
  }
  EarlierWeights baseline(job, make_batch, task);
  NJ_RETURN_IF_ERROR(NoteComparedKeys(job.baseline(), baseline, stop));
  return baseline.WriteExtracts(stop);
}

absl::StatusOr<pb::Comparison> CompareWithBaseline(const pb::JobSpec& job,
                                                   const BatchMaker& make_batch,
                                                   const ScoringLots& lots,
                                                   const RowScorer& score) {
  EarlierWeights baseline(job, make_batch);
  NJ_RETURN_IF_ERROR(NoteComparedKeys(job.baseline(), baseline, {}));
  NJ_RETURN_IF_ERROR(baseline.Load());
  NJ_ASSIGN_OR_RETURN(pb::Comparison comparison, ScoreBoth(job, baseline, lots, score));
  comparison.set_previous_job(job.baseline().model().job().id());
  return comparison;
}

}  // namespace nightjar
