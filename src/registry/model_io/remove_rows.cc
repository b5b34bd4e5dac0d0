#include "registry/model_io/remove_rows.h"

#include <absl/strings/str_cat.h>

#include <set>

#include "core/table/position_order.h"
#include "io/blob/parallel.h"
#include "io/os/process.h"
#include "registry/model_io/job_files.h"
#include "registry/model_io/read_back.h"
#include "registry/model_io/version_rows.h"
#include "registry/model_io/write_parts.h"

namespace nightjar {
namespace {

using MatrixKey = std::pair<MatrixId, Key>;

// The keys to remove from one matrix.
struct UnwantedKeys {
  const absl::flat_hash_set<Key>* keys = nullptr;
  std::vector<uint64_t> orders;  // Their hashes with the slot first, as in id_counts.h. Ascending.

  // A count is stored for a range of ids: see IdCounts::Export.
  bool AreCountedIn(Key entry) const {
    const uint64_t marked = PositionOf(entry);
    const auto first = std::ranges::lower_bound(orders, marked & (marked - 1));
    return first != orders.end() && *first <= (marked | (marked - 1));
  }
};

// One part, which any number of versions may name.
class PartReducer {
 public:
  PartReducer(const pb::ModelPart& part, const pb::JobSpec& job, int parts_of_layer)
      : old_(part), new_(part) {
    *shape_.mutable_matrices() = job.matrices();
    shape_.set_servers(parts_of_layer);
  }

  // A base's other matrices are left out of its copy. No version reads them, and one that has grown
  // since has keys that nothing tells any more. `unwanted` may be null.
  void KeepMatrix(MatrixId id, const pb::MatrixSpec& matrix, const UnwantedKeys* unwanted) {
    *shape_.mutable_matrices(static_cast<int>(id)) = matrix;
    kept_[id] = unwanted;
  }

  absl::Status Run(const pb::JobSpec& writer) {
    absl::Status scan;
    for (const PartKind kind : kPartKinds) {
      if (scan.ok()) scan = Copy(FileOf(writer.out(), old_, kind), nullptr);
    }
    if (!absl::IsAlreadyExists(scan)) return scan;
    new_.set_name(JoinUrl(kPartsFolder, absl::StrCat(JobPrefix(writer), "shard", old_.shard(),
                                                     "-server0-attempt0-", RandomHex(8))));
    std::vector<PartFile> files;
    for (const PartKind kind : kPartKinds) {
      NJ_ASSIGN_OR_RETURN(const auto copy,
                          PartWriter::Create(FileOf(writer.out(), new_, kind).url, old_.shard()));
      NJ_RETURN_IF_ERROR(Copy(FileOf(writer.out(), old_, kind), copy.get()));
      NJ_ASSIGN_OR_RETURN(files.emplace_back(), copy->Commit());
    }
    NoteFilesOfPart(files[0], files[1], new_);
    pb::ModelPart read_back = new_;
    return ReadPartBack(writer.out(), read_back, ReadFrom::kCacheOrStorage);
  }

  // `part` is one version's record of the old files.
  void PointToCopy(pb::ModelPart& part) const {
    part.set_name(new_.name());
    NoteFilesOfPart(FileOf("", new_, PartKind::kWeights), FileOf("", new_, PartKind::kState), part);
  }

  // The unwanted keys that had weights here, and those that this delta had marked as gone.
  const std::set<MatrixKey>& had_weights() const { return had_weights_; }
  const std::set<MatrixKey>& had_removals() const { return had_removals_; }

 private:
  // Without `to`, it stops with AlreadyExists at the first row that a copy would lack.
  absl::Status Copy(const PartFile& file, PartWriter* to) {
    // `shape_` is right only for the kept matrices, so the stream must not check the others by it.
    NJ_ASSIGN_OR_RETURN(const auto head, OpenHead(file, /*job=*/nullptr, old_.shard()));
    NJ_RETURN_IF_ERROR(CopyBlocks(file, *head, to));
    if (!file.layout) return absl::OkStatus();
    if (to != nullptr) NJ_RETURN_IF_ERROR(to->EndHead());
    NJ_ASSIGN_OR_RETURN(const PartDirectory directory, ReadPartDirectory(file));
    const auto is_kept = [&](const ListedBlock& block) { return kept_.contains(block.matrix); };
    if (to == nullptr && !std::ranges::all_of(directory.blocks, is_kept)) {
      return absl::AlreadyExistsError("");
    }
    return CopyBlocks(file, *OpenListedBlocks(directory, shape_, old_.shard(), is_kept), to);
  }

  absl::Status CopyBlocks(const PartFile& file, BlockStream& blocks, PartWriter* to) {
    while (true) {
      NJ_ASSIGN_OR_RETURN(const std::optional<RowBlock> block, blocks.Next());
      if (!block) return absl::OkStatus();
      if (kept_.contains(block->rows.matrix)) {
        const absl::Status suits = CheckBlock(shape_, old_.shard(), *block, file.is_delta);
        if (!suits.ok()) return DamagedPart(file.url, std::string(suits.message()));
      }
      const Plane plane{block->content};
      const RowBatch rest = Reduce(plane, block->rows);
      if (to == nullptr && rest.keys.size() < block->rows.keys.size()) {
        return absl::AlreadyExistsError("");
      }
      if (to != nullptr && !rest.keys.empty()) NJ_RETURN_IF_ERROR(to->Add(plane, rest));
    }
  }

  // The result lasts until the next call.
  RowBatch Reduce(Plane plane, const RowBatch& rows) {
    const auto kept = kept_.find(rows.matrix);
    if (kept == kept_.end()) return {rows.matrix, {}, {}};
    if (kept->second == nullptr || rows.keys.empty()) return rows;
    const UnwantedKeys& unwanted = *kept->second;
    const pb::MatrixSpec& matrix = shape_.matrices(static_cast<int>(rows.matrix));
    const ShardMap map(shape_);
    const bool of_counts = RemovalsFrom(plane) == RemovalsFrom(Plane::kCounts);
    const size_t bytes = rows.values.size() / rows.keys.size();
    keys_.clear();
    values_.Resize(0);
    for (size_t i = 0; i < rows.keys.size(); ++i) {
      const Key key = map.GlobalKey(matrix, old_.shard(), rows.keys[i]);
      if (of_counts ? !unwanted.AreCountedIn(key) : !unwanted.keys->contains(key)) {
        keys_.push_back(rows.keys[i]);
        values_.Append(rows.values.substr(i * bytes, bytes));
      } else if (plane == Plane::kValues) {
        had_weights_.emplace(rows.matrix, key);
      } else if (plane == RemovalsFrom(Plane::kValues)) {
        had_removals_.emplace(rows.matrix, key);
      }
    }
    return {rows.matrix, keys_, values_.view()};
  }

  const pb::ModelPart old_;
  pb::ModelPart new_;
  pb::JobSpec shape_;  // The matrices, and the number of parts.
  std::map<MatrixId, const UnwantedKeys*> kept_;
  std::set<MatrixKey> had_weights_;
  std::set<MatrixKey> had_removals_;
  std::vector<Key> keys_;  // These two are Reduce's.
  Bytes values_;
};

using Reducers = std::map<std::string, PartReducer>;  // By the part's old name.
using UnwantedOfMatrices = std::map<KeysOfMatrices::key_type, UnwantedKeys>;

const auto& PartsOfLayer(const pb::ModelIndex& index, int layer) {
  return layer == 0 ? index.parts() : index.bases(layer - 1).parts();
}

void AddPartsOf(const pb::ModelIndex& index, const UnwantedOfMatrices& unwanted,
                Reducers& reducers) {
  const pb::JobSpec& job = index.job();
  std::set<MatrixId> needed;
  for (int id = 0; id < job.matrices_size(); ++id) needed.insert(id);
  for (int layer = 0; layer <= index.bases_size(); ++layer) {
    const auto& parts = PartsOfLayer(index, layer);
    std::set<MatrixId> of_next;
    for (const pb::ModelPart& part : parts) {
      PartReducer& reducer =
          reducers.try_emplace(part.name(), part, job, parts.size()).first->second;
      for (const MatrixId id : needed) {
        const pb::MatrixSpec& matrix = job.matrices(static_cast<int>(id));
        const auto keys = unwanted.find({id, matrix.rows()});
        reducer.KeepMatrix(id, matrix, keys != unwanted.end() ? &keys->second : nullptr);
        if (std::ranges::count(part.delta_matrices(), id) > 0) of_next.insert(id);
      }
    }
    needed = std::move(of_next);
  }
}

const pb::ModelPart& PartWithKey(const pb::ModelIndex& index, int layer, const MatrixKey& row) {
  const auto& parts = PartsOfLayer(index, layer);
  pb::JobSpec shape;
  shape.set_servers(parts.size());
  const pb::MatrixSpec& matrix = index.job().matrices(static_cast<int>(row.first));
  return parts[static_cast<int>(ShardMap(shape).ShardOf(matrix, row.second).value())];
}

// Whether a reader of the version found weights for the row.
bool HadWeights(const pb::ModelIndex& index, const MatrixKey& row, const Reducers& reducers) {
  for (int layer = 0;; ++layer) {
    const pb::ModelPart& part = PartWithKey(index, layer, row);
    const PartReducer& reducer = reducers.at(part.name());
    if (reducer.had_weights().contains(row)) return true;
    if (reducer.had_removals().contains(row)) return false;
    if (std::ranges::count(part.delta_matrices(), row.first) == 0) return false;
  }
}

ReducedVersion WithCopies(const pb::ModelIndex& old, const Reducers& reducers) {
  ReducedVersion version{old};
  std::set<MatrixKey> rows;
  for (const LayeredPart& at : PartsOfAllLayers(old)) {
    const std::set<MatrixKey>& own = reducers.at(at.part.name()).had_weights();
    rows.insert(own.begin(), own.end());
  }
  const auto less_one = [](uint64_t count) { return count - std::min<uint64_t>(count, 1); };
  for (const MatrixKey& row : rows) {
    if (!HadWeights(old, row, reducers)) continue;
    ++version.removed_rows;
    pb::ModelPart& part =
        *version.index.mutable_parts(static_cast<int>(PartWithKey(old, 0, row).shard()));
    part.set_rows(less_one(part.rows()));
    part.set_nonzero_rows(less_one(part.nonzero_rows()));
    if (IsEmbedding(old.job().matrices(static_cast<int>(row.first)))) {
      part.set_ids(less_one(part.ids()));
    }
  }
  const auto point = [&](pb::ModelPart& part) { reducers.at(part.name()).PointToCopy(part); };
  std::ranges::for_each(*version.index.mutable_parts(), point);
  for (pb::BaseVersion& base : *version.index.mutable_bases()) {
    std::ranges::for_each(*base.mutable_parts(), point);
  }
  return version;
}

}  // namespace

absl::StatusOr<std::vector<ReducedVersion>> RemoveRows(std::span<const Manifest* const> versions,
                                                       const KeysOfMatrices& keys,
                                                       const pb::JobSpec& writer) {
  UnwantedOfMatrices unwanted;
  for (const auto& [matrix, own] : keys) {
    UnwantedKeys& entry = unwanted[matrix] = {&own, {}};
    for (const Key key : own) entry.orders.push_back(std::rotr(Mix64(key), kSlotBits));
    std::ranges::sort(entry.orders);
  }
  Reducers reducers;
  for (const Manifest* version : versions) AddPartsOf(version->index, unwanted, reducers);
  std::vector<PartReducer*> work;
  for (auto& [name, reducer] : reducers) work.push_back(&reducer);
  NJ_RETURN_IF_ERROR(
      ForEachInParallel(work.size(), [&](size_t i) { return work[i]->Run(writer); }));
  std::vector<ReducedVersion> reduced;
  for (const Manifest* version : versions) reduced.push_back(WithCopies(version->index, reducers));
  return reduced;
}

}  // namespace nightjar
