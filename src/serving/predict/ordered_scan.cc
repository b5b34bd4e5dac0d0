#include "serving/predict/ordered_scan.h"

#include <spdlog/spdlog.h>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/kept_text.h"
#include "data/input/encode/raw_numbers.h"
#include "data/input/plan/planner.h"
#include "data/input/read/open_piece.h"
#include "learn/models/model_kind.h"
#include "learn/models/torch/module_batch.h"
#include "serving/predict/scorer.h"
#include "serving/predict/value_scorer.h"

namespace nightjar {
namespace {

constexpr uint64_t kScannedRecords = 512;
// Threads that share a split take this many at a time, so that they seldom wake each other.
constexpr uint64_t kSharedRecords = 2048;
// A split is worth sharing once it has shown this many.
constexpr uint64_t kRecordsOfLongSplit = 16'384;
constexpr uint32_t kReaders = 16;
constexpr int kLoggedDamage = 5;
// Reading a row of data once more costs about as much as keeping this many of a model's rows.
constexpr uint64_t kModelRowsPerDataRow = 100;

void WarnIfFilesLackFolders(const InputSurvey& survey) {
  Places places(survey.spec.encodings_size(), 0);
  for (size_t column = 0; const ColumnProfile& profile : survey.columns) {
    if (profile.rows > 0 && profile.empty == profile.rows) places[column].reset();
    ++column;
  }
  const std::string warning = LackedFoldersWarning(survey.spec, places);
  if (!warning.empty()) spdlog::warn("{}", warning);
}

// A column that only some training files had may be lacking in some scored files too, but not in
// all.
absl::Status CheckSomeFileHasColumns(const InputSurvey& survey) {
  for (int column = 0; column < std::ssize(survey.columns); ++column) {
    const ColumnProfile& profile = survey.columns[column];
    if (!survey.spec.encodings(column).needed_to_score() || profile.empty < profile.rows) continue;
    pb::InputSpec strict = survey.spec;
    strict.mutable_encodings(column)->clear_optional();
    absl::Status status;
    for (const BlobInfo& file : survey.files) {
      status = OpenPiece::Open(strict, Labels::kIgnored, WholeFiles({&file, 1}).pieces(0)).status();
      if (!absl::IsInvalidArgument(status)) break;
    }
    NJ_RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

}  // namespace

void WantWeights(const pb::JobSpec& job, const Rows& rows, Batch& batch, KeyFilter& filter) {
  if (!IsWellFormed(rows, job)) return;  // Scoring refuses them.
  for (const KeyedValues& part : batch.Hold(rows)) filter.Add(part);
}

absl::Status OrderedScan::Plan(const pb::JobSpec& job, const ScoredFiles& files) {
  pb::InputSpec spec = job.input();
  if (!kept_.empty() && spec.format() == pb::InputSpec::LIBSVM) {
    return absl::InvalidArgumentError(
        "libsvm input has no columns, so --by, --group and --with cannot name one");
  }
  // The model's --columns and --header describe its latest night, which a scored file need not
  // resemble. Only their width is kept, so that a file of that shape is refused, and not guessed
  // at.
  if (!spec.field_names().empty()) spec.set_reordered_header_fields(spec.field_names_size());
  spec.clear_field_names();
  spec.mutable_dialect()->clear_header();
  if (files.reading.dialect().quote_given()) spec.mutable_dialect()->clear_quote();
  spec.MergeFrom(files.reading);
  if (files.max_damaged_share) spec.set_max_damaged_share(*files.max_damaged_share);
  NJ_ASSIGN_OR_RETURN(const InputSurvey survey,
                      SurveyInput(files.paths, spec, labels_, {.cheap_sample = true}));
  NJ_RETURN_IF_ERROR(CheckSomeFileHasColumns(survey));
  WarnIfFilesLackFolders(survey);
  spec_ = survey.spec;
  first_text_ = PlainColumns(spec_);
  texts_ = 0;
  for (const std::string& column : kept_) {
    const auto list = spec_.lists().find(column);
    KeepText(column, /*optional=*/false, list == spec_.lists().end() ? "," : list->second);
  }
  spec_ = WithNumbersOf(job.module(), spec_);
  if (labels_ == Labels::kRequired) spec_ = WithFurtherLabels(spec_);
  // PyTorch has threads of its own, and starts a team of them for each thread that calls it.
  threads_ = job.has_module() ? 1 : kUsualThreads;
  other_readings_.clear();
  odd_spellings_.clear();
  for (int column = 0; column < std::ssize(survey.columns); ++column) {
    const OtherReadings& readings = survey.columns[column].other_readings;
    if (!readings.empty()) other_readings_[column] = readings;
    for (const std::string& text : survey.columns[column].odd_spellings)
      odd_spellings_.emplace_back(column, text);
  }
  estimated_rows_ = survey.estimated_rows;
  NJ_ASSIGN_OR_RETURN(splits_, CutSplits(survey, kReaders));
  return absl::OkStatus();
}

absl::Status OrderedScan::PlanFor(const Model& model, const ScoredFiles& files) {
  NJ_RETURN_IF_ERROR(model.CheckScores());
  NJ_RETURN_IF_ERROR(Plan(model.job(), files));
  return CheckReadings(model);
}

absl::Status OrderedScan::CheckReadings(const Model& model) const {
  if (!needs_all_rows()) return absl::OkStatus();
  const pb::JobSpec& job = model.job();
  const std::unique_ptr<Batch> batch =
      job.has_module() ? std::make_unique<ModuleBatch>(job, nullptr) : NewBatch(job);
  for (const auto& [column, readings] : other_readings_) {
    NJ_RETURN_IF_ERROR(CheckOtherReadings(model, column, readings, *batch));
  }
  if (!model.CheckScores().ok()) return absl::OkStatus();  // A module without its code.
  NJ_ASSIGN_OR_RETURN(const std::unique_ptr<ValueScorer> scorer, ValueScorer::AtPlaces(model, {}));
  for (const auto& [column, text] : odd_spellings_)
    NJ_RETURN_IF_ERROR(scorer->CheckSpelling(column, text));
  return absl::OkStatus();
}

void OrderedScan::KeepAllTexts() {
  for (int column = 0; column < first_text_; ++column, ++texts_) AddTextOfColumn(column, spec_);
}

void OrderedScan::KeepText(const std::string& source, bool optional,
                           const std::string& list_separator) {
  const int column = AddTextColumn(source, optional, spec_);
  spec_.mutable_encodings(column)->set_list_separator(list_separator);
  ++texts_;
}

absl::StatusOr<std::unique_ptr<Model>> OrderedScan::PlanAndLoad(const std::string& url,
                                                                const ScoredFiles& files) {
  using Filter = absl::StatusOr<std::unique_ptr<KeyFilter>>;
  const auto choose = [&](const pb::ModelIndex& index) -> Filter {
    NJ_RETURN_IF_ERROR(CheckPredicts(index.job()));
    NJ_RETURN_IF_ERROR(Plan(index.job(), files));
    uint64_t model_rows = 0;
    for (const pb::ModelPart& part : index.parts()) model_rows += part.nonzero_rows();
    if (model_rows / kModelRowsPerDataRow <= estimated_rows_ || needs_all_rows()) return nullptr;
    auto filter = std::make_unique<KeyFilter>(index.job());
    NJ_RETURN_IF_ERROR(ForEachInParallel(splits_.size(), [&](size_t split) {
      const std::unique_ptr<Batch> batch = NewBatch(index.job());
      return ReadQuietly(split, [&](const ScannedRows& scanned) {
        WantWeights(index.job(), scanned.rows, *batch, *filter);
        return absl::OkStatus();
      });
    }));
    return filter;
  };
  NJ_ASSIGN_OR_RETURN(auto model, Model::Load(url, choose, {.maps = false}));
  NJ_RETURN_IF_ERROR(CheckReadings(*model));
  return model;
}

absl::StatusOr<uint64_t> OrderedScan::ReadBatch(SplitReader& reader, uint64_t records,
                                                ScannedRows& batch) const {
  batch.rows.clear();
  NJ_ASSIGN_OR_RETURN(const uint64_t count, reader.Read(records, batch.rows));
  SplitOffNumbers(spec_, batch.rows);  // Their columns come after the texts.
  const auto texts = batch.rows.columns.begin() + first_text_;
  batch.texts.assign(texts, texts + texts_);
  batch.rows.columns.erase(texts, texts + texts_);
  batch.damaged.assign(reader.damaged().begin(), reader.damaged().end());
  return count;
}

absl::Status OrderedScan::Run(const std::function<absl::Status(size_t split)>& scan_split) {
  const absl::Status outcome = ForEachInParallel(
      splits_.size(),
      [&](size_t split) {
        absl::Status status = scan_split(split);
        AwaitEarlierSplits(split).IgnoreError();
        const std::lock_guard lock(mutex_);
        failure_.Update(status);
        ++ended_splits_;
        split_ended_.notify_all();
        return failure_;
      },
      threads_);
  if (damaged_ > kLoggedDamage) spdlog::warn("{} lines in all are damaged", damaged_.load());
  return outcome;
}

// Threads take turns at the split's one reader, and work on their batches side by side.
class OrderedScan::SharedSplit {
 public:
  SharedSplit(OrderedScan& scan, size_t split, const Work& work)
      : scan_(scan), work_(work), reader_(scan.Open(split)) {
    // An archive is then decompressed on a thread of its own.
    if (scan.splits() < scan.threads_) reader_.Prefetch(kRecordsOfLongSplit, scan.threads_);
  }

  // Handles the next `records`. False once the split has ended, or any batch has failed.
  bool Advance(uint64_t records, ScannedRows& batch) {
    std::unique_lock reading(reader_mutex_);
    if (ended_) return false;
    const uint64_t turn = batches_read_++;
    absl::StatusOr<uint64_t> count =
        texts_.During([&] { return scan_.ReadBatch(reader_, records, batch); });
    if (StoppableStorage::Or({}).stop_requested()) count = absl::CancelledError("interrupted");
    if (!count.ok() || *count < records) ended_ = true;
    reading.unlock();

    const absl::StatusOr<InOrder> rest = count.ok() ? work_(batch) : count.status();
    std::unique_lock finishing(turn_mutex_);
    turn_passed_.wait(finishing, [&] { return batches_done_ == turn; });
    if (status_.ok()) status_ = rest.ok() ? Finish(batch, *rest) : rest.status();
    if (!status_.ok()) ended_ = true;
    ++batches_done_;
    turn_passed_.notify_all();
    return !ended_;
  }

  const absl::Status& status() const { return status_; }  // Once no thread advances.

 private:
  absl::Status Finish(const ScannedRows& batch, const InOrder& rest) {
    for (const DamagedRecord& record : batch.damaged) {
      if (scan_.damaged_++ < kLoggedDamage) spdlog::warn("{}", record.message);
    }
    return rest();
  }

  OrderedScan& scan_;
  const Work& work_;
  std::mutex reader_mutex_;  // For the next three.
  TextKeeper texts_;
  SplitReader reader_;
  uint64_t batches_read_ = 0;
  std::atomic<bool> ended_ = false;
  std::mutex turn_mutex_;  // For the rest.
  std::condition_variable turn_passed_;
  uint64_t batches_done_ = 0;
  absl::Status status_;
};

absl::Status OrderedScan::Read(size_t split, const Work& work) {
  SharedSplit shared(*this, split, work);
  const auto is_earliest = [&] {
    const std::lock_guard lock(mutex_);
    return ended_splits_ == split;
  };
  ScannedRows batch;
  for (uint64_t read = 0; read < kRecordsOfLongSplit || !is_earliest(); read += kScannedRecords) {
    if (!shared.Advance(kScannedRecords, batch)) return shared.status();
  }
  const auto help = [&](size_t /*thread*/) {
    for (ScannedRows own; shared.Advance(kSharedRecords, own);) {
    }
    return absl::OkStatus();
  };
  NJ_RETURN_IF_ERROR(ForEachInParallel(threads_, help));
  return shared.status();
}

absl::Status OrderedScan::AwaitEarlierSplits(size_t split) {
  std::unique_lock lock(mutex_);
  split_ended_.wait(lock, [&] { return ended_splits_ == split; });
  return failure_;
}

absl::Status OrderedScan::ReadQuietly(size_t split, const Visit& visit) const {
  TextKeeper texts;
  SplitReader reader = Open(split);
  for (ScannedRows batch;;) {
    const auto read = [&] { return ReadBatch(reader, kScannedRecords, batch); };
    NJ_ASSIGN_OR_RETURN(const uint64_t records, texts.During(read));
    NJ_RETURN_IF_ERROR(visit(batch));
    if (records < kScannedRecords) return absl::OkStatus();
  }
}

}  // namespace nightjar
