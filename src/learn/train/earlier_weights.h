// Those weights of an earlier model that some rows use. baseline.h says what extracts are for.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <stop_token>

#include "core/protocol/worker_range.h"
#include "core/table/weights.h"
#include "learn/models/batch.h"

namespace nightjar {

// The tasks below this number share the extracts. An elastic job may be planned for three times
// the tasks that it ever gets, and a missing extract costs the scorer a whole part.
inline uint32_t Extractors(const pb::JobSpec& job) {
  return std::max(LeastWorkers(job), job.workers() / 3);
}

// Use: NoteKeys, and then WriteExtracts, or Load and Score.
class EarlierWeights {
 public:
  // Given `extractor`, it holds only the parts whose extracts fall to that task.
  EarlierWeights(const pb::JobSpec& job, const BatchMaker& make_batch,
                 std::optional<TaskId> extractor = {});

  // Their weights are then those of rows that the model does not store.
  void NoteKeys(const Rows& rows);

  // These two block on storage.
  absl::Status WriteExtracts(const std::stop_token& stop);
  absl::Status Load();

  // For rows whose keys were noted.
  std::vector<float> Score(const Rows& rows);

 private:
  // One shard's share of one matrix, by the keys that its part stores.
  struct Slice {
    absl::flat_hash_map<Key, size_t> places;
    std::vector<float> values;
  };

  bool Holds(size_t shard) const { return !extractor_ || shard % Extractors(job_) == *extractor_; }
  // `rows` hold floats or bfloat16.
  void Take(size_t shard, const RowBatch& rows);
  absl::Status LoadPart(size_t shard, const std::stop_token& stop);
  std::string ExtractUrl(size_t shard) const;
  std::string Extract(size_t shard) const;
  // False if the extract is missing or damaged.
  bool LoadExtract(size_t shard);

  const pb::JobSpec& job_;
  const std::optional<TaskId> extractor_;
  const pb::Baseline& source_ = job_.baseline();
  const pb::JobSpec& model_ = source_.model().job();
  std::unique_ptr<Batch> batch_;
  std::vector<std::vector<Slice>> shards_;  // [shard][matrix]
};

}  // namespace nightjar
