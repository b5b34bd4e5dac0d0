#include "predict/score_files.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <charconv>
#include <condition_variable>
#include <mutex>

#include "blob/parallel.h"
#include "input/planner.h"
#include "predict/key_filter.h"
#include "predict/scorer.h"

namespace nightjar {
namespace {

constexpr uint64_t kBatchRecords = 512;
constexpr size_t kHeldTextBytes = size_t{16} << 20;
constexpr uint32_t kReaders = 16;
constexpr int kLoggedDamage = 5;
// Reading a row of data once more costs about as much as keeping this many of a model's rows.
constexpr uint64_t kModelRowsPerDataRow = 100;

// Reads splits in parallel, and lets each hand over its results in input order.
class OrderedScan {
 public:
  using Visit = std::function<absl::Status(const Rows&, std::span<const DamagedRecord>)>;

  explicit OrderedScan(Labels labels) : labels_(labels) {}

  absl::Status Plan(const pb::JobSpec& job, const ScoredFiles& files) {
    NJ_RETURN_IF_ERROR(CheckPredicts(job));
    pb::InputSpec spec = job.input();
    if (!files.reading.field_names().empty()) spec.clear_field_names();
    if (files.reading.dialect().quote_given()) spec.mutable_dialect()->clear_quote();
    spec.MergeFrom(files.reading);
    NJ_ASSIGN_OR_RETURN(const InputSurvey survey, SurveyInput(files.paths, spec, labels_));
    spec_ = survey.spec;
    estimated_rows_ = survey.estimated_rows;
    NJ_ASSIGN_OR_RETURN(splits_, CutSplits(survey, kReaders));
    return absl::OkStatus();
  }

  // Plans the scan and loads what it needs of the model. Both passes read the same splits, so a
  // file that changes between them is an error.
  absl::StatusOr<std::unique_ptr<Model>> PlanAndLoad(const std::string& url,
                                                     const ScoredFiles& files) {
    return Model::Load(
        url, [&](const pb::ModelIndex& index) -> absl::StatusOr<std::unique_ptr<KeyFilter>> {
          NJ_RETURN_IF_ERROR(Plan(index.job(), files));
          uint64_t model_rows = 0;
          for (const pb::ModelPart& part : index.parts()) model_rows += part.nonzero_rows();
          if (model_rows / kModelRowsPerDataRow <= estimated_rows_) return nullptr;
          auto filter = std::make_unique<KeyFilter>(index.job());
          NJ_RETURN_IF_ERROR(ForEachInParallel(splits_.size(), [&](size_t split) {
            const std::unique_ptr<Batch> batch = NewBatch(index.job());
            return ReadQuietly(split, [&](const Rows& rows, auto) {
              if (!IsWellFormed(rows, index.job()))
                return absl::OkStatus();  // Scoring refuses them.
              for (const KeyedValues& part : batch->Hold(rows)) filter->Add(part);
              return absl::OkStatus();
            });
          }));
          return filter;
        });
  }

  absl::Status Run(const std::function<absl::Status(size_t split)>& scan_split) {
    return ForEachInParallel(splits_.size(), [&](size_t split) {
      absl::Status status = scan_split(split);
      AwaitTurn(split).IgnoreError();
      const std::lock_guard lock(mutex_);
      failure_.Update(status);
      ++turn_;
      turn_changed_.notify_all();
      return failure_;
    });
  }

  absl::Status Read(size_t split, const Visit& visit) {
    return ReadQuietly(split, [&](const Rows& rows, std::span<const DamagedRecord> damaged) {
      for (const DamagedRecord& record : damaged) {
        if (damaged_++ < kLoggedDamage) spdlog::warn("{}", record.message);
      }
      return visit(rows, damaged);
    });
  }

  // Returns once every earlier split has ended, with the first of their errors.
  absl::Status AwaitTurn(size_t split) {
    std::unique_lock lock(mutex_);
    turn_changed_.wait(lock, [&] { return turn_ == split; });
    return failure_;
  }

 private:
  absl::Status ReadQuietly(size_t split, const Visit& visit) const {
    SplitReader reader(spec_, splits_[split], labels_);
    for (Rows rows;; rows.clear()) {
      NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(kBatchRecords, rows));
      NJ_RETURN_IF_ERROR(visit(rows, reader.damaged()));
      if (records < kBatchRecords) return absl::OkStatus();
    }
  }

  const Labels labels_;
  pb::InputSpec spec_;
  std::vector<pb::Split> splits_;
  uint64_t estimated_rows_ = 0;
  std::atomic<int64_t> damaged_ = 0;

  std::mutex mutex_;
  std::condition_variable turn_changed_;
  size_t turn_ = 0;
  absl::Status failure_;
};

void AppendLines(std::span<const float> predictions, std::span<const DamagedRecord> damaged,
                 std::string& text) {
  for (size_t row = 0; row <= predictions.size(); ++row) {
    for (; !damaged.empty() && damaged[0].before_row == row; damaged = damaged.subspan(1)) {
      text += "nan\n";
    }
    if (row == predictions.size()) break;
    char digits[32];
    text.append(digits, std::to_chars(digits, std::end(digits), predictions[row]).ptr);
    text += '\n';
  }
}

absl::Status WritePredictions(const Model& model, OrderedScan& scan, const LineWriter& write) {
  return scan.Run([&](size_t split) -> absl::Status {
    Scorer scorer(model);
    std::string text;
    const auto flush = [&]() -> absl::Status {
      NJ_RETURN_IF_ERROR(scan.AwaitTurn(split));
      return write(std::exchange(text, {}));
    };
    NJ_RETURN_IF_ERROR(scan.Read(split, [&](const Rows& rows, auto damaged) -> absl::Status {
      NJ_ASSIGN_OR_RETURN(const std::vector<float> predictions, scorer.Predict(rows));
      AppendLines(predictions, damaged, text);
      return text.size() < kHeldTextBytes ? absl::OkStatus() : flush();
    }));
    return flush();
  });
}

}  // namespace

absl::StatusOr<Metrics> EvaluateFiles(const std::string& url, const ScoredFiles& files) {
  OrderedScan scan(Labels::kRequired);
  NJ_ASSIGN_OR_RETURN(const auto model, scan.PlanAndLoad(url, files));
  pb::EvalSums total;
  NJ_RETURN_IF_ERROR(scan.Run([&](size_t split) -> absl::Status {
    Scorer scorer(*model);
    pb::EvalSums sums;
    NJ_RETURN_IF_ERROR(scan.Read(split, [&](const Rows& rows, auto) -> absl::Status {
      NJ_ASSIGN_OR_RETURN(const std::vector<float> scores, scorer.Score(rows));
      AddScores(scorer.type(), rows, scores, sums);
      return absl::OkStatus();
    }));
    NJ_RETURN_IF_ERROR(scan.AwaitTurn(split));
    MergeSums(sums, total);
    return absl::OkStatus();
  }));
  const Metrics metrics = Summarize(total);
  if (!metrics.loss()) return absl::InvalidArgumentError("the data has no rows to score");
  return metrics;
}

absl::Status PredictFiles(const std::string& url, const ScoredFiles& files,
                          const LineWriter& write) {
  OrderedScan scan(Labels::kIgnored);
  NJ_ASSIGN_OR_RETURN(const auto model, scan.PlanAndLoad(url, files));
  return WritePredictions(*model, scan, write);
}

absl::Status PredictFiles(const Model& model, const ScoredFiles& files, const LineWriter& write) {
  OrderedScan scan(Labels::kIgnored);
  NJ_RETURN_IF_ERROR(scan.Plan(model.job(), files));
  return WritePredictions(model, scan, write);
}

}  // namespace nightjar
