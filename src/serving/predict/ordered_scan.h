// Reads the files to be scored, with several threads.
#pragma once

#include <condition_variable>
#include <mutex>

#include "data/input/read/split_reader.h"
#include "serving/predict/key_filter.h"
#include "serving/predict/model.h"
#include "serving/predict/other_readings.h"

namespace nightjar {

struct ScoredFiles {
  std::vector<std::string> paths;  // Files, folders or URLs, in the model's own input format.
  pb::InputSpec reading;           // Its field names and dialect. The model's names never apply.
  std::optional<double> max_damaged_share;  // For EvaluateFiles. By default, the model's.
};

struct ScannedRows {
  Rows rows;
  std::vector<std::vector<Feature>> texts;  // [kept column][row], for KeptText.
  std::vector<DamagedRecord> damaged;
};

// Reads splits in parallel, and lets each hand over its results in input order.
class OrderedScan {
 public:
  using Visit = std::function<absl::Status(const ScannedRows&)>;
  // Work on a batch has two parts. The first may run beside that of other batches. It returns the
  // second, which runs for one batch after the other, in their order.
  using InOrder = std::function<absl::Status()>;
  using Work = std::function<absl::StatusOr<InOrder>(const ScannedRows&)>;

  // It keeps the text of the `kept` columns, which need not be features.
  explicit OrderedScan(Labels labels, Names kept = {}) : labels_(labels), kept_(std::move(kept)) {}

  // The rows of a PyTorch module have its raw numbers, and are all read on the calling thread.
  absl::Status Plan(const pb::JobSpec& job, const ScoredFiles& files);
  // Plan and CheckReadings, for a model that is loaded with all its rows.
  absl::Status PlanFor(const Model& model, const ScoredFiles& files);
  // After Plan: refuses files whose sampled values the model has learnt in another spelling. If
  // there are such values to ask about, the model must have all its rows.
  absl::Status CheckReadings(const Model& model) const;
  bool needs_all_rows() const { return !other_readings_.empty() || !odd_spellings_.empty(); }
  // After Plan: keeps the text of each of the model's columns but the crosses.
  void KeepAllTexts();

  // Plans the scan and loads the model. If that is far larger than the data, this reads the data
  // once more, to keep only the weights that it needs. Both passes read the same splits, so a file
  // that changes between them is an error.
  absl::StatusOr<std::unique_ptr<Model>> PlanAndLoad(const std::string& url,
                                                     const ScoredFiles& files);

  size_t splits() const { return splits_.size(); }
  SplitReader Open(size_t split) const { return {spec_, splits_[split], labels_}; }
  // Replaces `batch` with up to this many records, and returns how many.
  absl::StatusOr<uint64_t> ReadBatch(SplitReader& reader, uint64_t records,
                                     ScannedRows& batch) const;

  absl::Status Run(const std::function<absl::Status(size_t split)>& scan_split);
  // Further threads share a long split, such as an archive, once all earlier splits have ended.
  // The texts last until this returns. The first damaged records are logged.
  absl::Status Read(size_t split, const Work& work);
  // Returns once every earlier split has ended, with the first of their errors.
  absl::Status AwaitEarlierSplits(size_t split);

 private:
  class SharedSplit;

  // Without a separator, a list that the file stores as one stays packed.
  void KeepText(const std::string& source, bool optional, const std::string& list_separator);
  absl::Status ReadQuietly(size_t split, const Visit& visit) const;

  const Labels labels_;
  const Names kept_;
  size_t threads_ = kUsualThreads;
  pb::InputSpec spec_;
  int first_text_ = 0;  // Among its columns.
  int texts_ = 0;
  std::vector<pb::Split> splits_;
  uint64_t estimated_rows_ = 0;
  std::map<int, OtherReadings> other_readings_;             // By column.
  std::vector<std::pair<int, std::string>> odd_spellings_;  // Each value with its column.
  std::atomic<int64_t> damaged_ = 0;

  std::mutex mutex_;
  std::condition_variable split_ended_;
  size_t ended_splits_ = 0;
  absl::Status failure_;
};

// Makes `filter` want the weights that scoring these rows reads. `batch` is one of the job's.
void WantWeights(const pb::JobSpec& job, const Rows& rows, Batch& batch, KeyFilter& filter);

}  // namespace nightjar
