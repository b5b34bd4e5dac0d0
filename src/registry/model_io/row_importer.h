// Carries an earlier model's rows into one shard of a job. The number of shards may differ, the
// matrices may have grown, moved or got other settings, and weights that have long been idle are
// left behind.
#pragma once

#include <vector>

#include "core/protocol/shard_map.h"
#include "core/table/weights.h"
#include "job/job.pb.h"
#include "registry/model_io/part_file.h"

namespace nightjar {

class RowImporter {
 public:
  // `old` must suit `job`. All arguments must outlive the importer.
  RowImporter(const pb::JobSpec& old, const pb::JobSpec& job, ShardId shard, Weights& weights);

  // Whether the shard may have rows in an old part's head.
  bool Needs(ShardId old_shard) const;
  // A row's kSquares must come after its other planes, as it does in a model's files.
  absl::Status Import(ShardId old_shard, Plane plane, const RowBatch& rows);
  // Takes rows of an old matrix as they are, which suits the shard's own embeddings.
  absl::Status Store(Plane plane, RowBatch rows);

 private:
  bool NeedsRowsOf(int old_matrix, ShardId old_shard) const;
  // In these, `rows` are of one of the old matrices.
  RowBatch Pick(ShardId old_shard, Plane plane, const RowBatch& rows);
  absl::Status ImportSquares(const RowBatch& rows);
  absl::Status KeepShrunkValues(const RowBatch& rows, std::span<const float> new_squares);
  const pb::MatrixSpec& OldOf(const RowBatch& rows) const;
  const pb::MatrixSpec& HeirOf(const RowBatch& rows) const;

  const pb::JobSpec& old_;
  const pb::JobSpec& job_;
  const ShardId shard_;
  const ShardMap old_map_;
  const ShardMap map_;
  Weights& weights_;
  const std::vector<int> heirs_;  // These three are by old matrix.
  std::vector<uint32_t> doublings_;
  std::vector<std::vector<Key>> moved_;
  std::vector<Key> keys_;  // These two hold what Pick returns.
  Bytes values_;
};

}  // namespace nightjar
