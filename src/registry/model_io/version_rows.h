// Reads a version as if it had been exported whole.
//
// A version is a list of layers: its own parts are layer 0, and its bases follow. A part that is a
// delta holds, for some matrices, only what differs from the next layer. For an embedding table
// that layer may have any number of parts; for another matrix, it has the same.
#pragma once

#include <map>

#include "registry/model_io/part_file.h"
#include "registry/model_io/row_changes.h"

namespace nightjar {

// So a series of hourly jobs has a whole version every day.
constexpr int kMostBases = 23;

struct LayeredPart {
  int layer = 0;
  const pb::ModelPart& part;
};
// Every part that the version needs.
std::vector<LayeredPart> PartsOfAllLayers(const pb::ModelIndex& index);

// About what the version's files of this kind would take without deltas.
uint64_t WholeBytes(const pb::ModelIndex& index, PartKind kind);

// Says where a file lies.
using PartLocator = std::function<PartFile(const LayeredPart&, PartKind)>;
PartLocator InModelFolder(const std::string& model);

// The slots from `first` up to `end`: see shard_map.h.
struct SlotRange {
  static SlotRange Of(ShardId shard, uint32_t shards);

  uint32_t first = 0;
  uint32_t end = 0;
};

// The rows in a version's files of one kind. Not thread-safe. It must outlive its streams, and the
// index must outlive it.
class VersionRows {
 public:
  VersionRows(const pb::ModelIndex& index, PartKind kind, PartLocator locate);
  ~VersionRows();

  // For an embedding table.
  std::unique_ptr<RowStream> InSlots(SlotRange slots, Plane plane, MatrixId matrix);
  // For any other matrix. A part's streams are read one after another, by plane and then by matrix.
  absl::StatusOr<std::unique_ptr<RowStream>> InHead(ShardId shard, Plane plane, MatrixId matrix);
  // The streams' rows are sound only if this succeeds.
  absl::Status Finish();

  // These visit every plane of the embedding tables, or of the other matrices, and Finish.
  absl::Status VisitSlots(SlotRange slots, const PlaneVisitor& visit);
  absl::Status VisitHead(ShardId shard, const PlaneVisitor& visit);

 private:
  class Head;
  class RowsOfSlots;
  using FileId = std::pair<int, ShardId>;  // The layer, and the part in it.

  const pb::ModelPart& PartAt(FileId file) const;
  absl::StatusOr<Head*> HeadOf(FileId file);
  absl::StatusOr<const PartDirectory*> DirectoryOf(FileId file);
  absl::StatusOr<std::unique_ptr<RowStream>> FromHead(FileId file, Plane plane, MatrixId matrix);
  absl::StatusOr<std::unique_ptr<RowStream>> TakeStretch(SlotRange& left, Plane plane,
                                                         MatrixId matrix);

  const pb::ModelIndex& index_;
  const PartKind kind_;
  const PartLocator locate_;
  std::vector<pb::JobSpec> shapes_;  // By layer: the matrices, and the number of parts.
  std::map<FileId, std::unique_ptr<Head>> heads_;
  std::map<FileId, PartDirectory> directories_;
};

// Visits every plane of one part's matrices that are not embedding tables.
absl::Status ReadHeadsOfPart(const PartLocator& locate, const pb::ModelIndex& index, ShardId shard,
                             const PlaneVisitor& visit);

// Visits the weights of one of the version's parts. They are sound only if the whole read succeeds.
absl::Status ReadWeightsOfPart(const PartLocator& locate, const pb::ModelIndex& index,
                               ShardId shard, const RowVisitor& visit);
inline absl::Status ReadWeightsOfPart(const std::string& model, const pb::ModelIndex& index,
                                      ShardId shard, const RowVisitor& visit) {
  return ReadWeightsOfPart(InModelFolder(model), index, shard, visit);
}
// The same without the embedding tables.
inline absl::Status ReadHeadWeightsOfPart(const std::string& model, const pb::ModelIndex& index,
                                          ShardId shard, const RowVisitor& visit) {
  return VersionRows(index, PartKind::kWeights, InModelFolder(model))
      .VisitHead(shard, [&](Plane plane, const RowBatch& rows) {
        return plane == Plane::kValues ? visit(rows)
                                       : absl::DataLossError("it holds optimizer state");
      });
}

}  // namespace nightjar
