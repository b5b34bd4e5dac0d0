#include "registry/model_io/version_rows.h"

namespace nightjar {
namespace {

uint32_t SlotAt(uint64_t position) { return static_cast<uint32_t>(position >> (64 - kSlotBits)); }

bool HoldsChangesOf(const pb::ModelPart& part, MatrixId matrix) {
  return std::ranges::binary_search(part.delta_matrices(), matrix);
}

absl::Status VisitStream(RowStream& stream, MatrixId matrix, const RowVisitor& visit) {
  while (true) {
    NJ_ASSIGN_OR_RETURN(const RowBatch rows, stream.Next());
    if (rows.keys.empty()) return absl::OkStatus();
    NJ_RETURN_IF_ERROR(visit({matrix, rows.keys, rows.values}));
  }
}

absl::StatusOr<std::vector<Key>> KeysIn(RowStream& stream) {
  std::vector<Key> keys;
  NJ_RETURN_IF_ERROR(VisitStream(stream, 0, [&](const RowBatch& rows) {
    keys.insert(keys.end(), rows.keys.begin(), rows.keys.end());
    return absl::OkStatus();
  }));
  return keys;
}

// One plane of one embedding table in one file, as far as it lies in some slots.
class ListedRows final : public RowStream {
 public:
  ListedRows(const PartDirectory& directory, const pb::JobSpec& shape, ShardId shard,
             SlotRange slots, Plane plane, MatrixId matrix)
      : url_(directory.file.url), slots_(slots), plane_(plane), matrix_(matrix) {
    blocks_ = OpenListedBlocks(directory, shape, shard, [&](const ListedBlock& block) {
      return block.plane == plane && block.matrix == matrix && SlotAt(block.lowest) < slots.end &&
             SlotAt(block.highest) >= slots.first;
    });
  }

  absl::StatusOr<RowBatch> Next() override {
    while (true) {
      NJ_ASSIGN_OR_RETURN(const std::optional<RowBlock> block, blocks_->Next());
      if (!block) return RowBatch();
      const RowBatch& rows = block->rows;
      if (Plane{block->content} != plane_ || rows.matrix != matrix_) {
        return DamagedPart(url_, "it lists a block wrongly");
      }
      const auto rows_before = [&](uint32_t slot) -> size_t {
        return std::ranges::lower_bound(rows.keys, slot, {}, SlotOf) - rows.keys.begin();
      };
      const size_t first = rows_before(slots_.first);
      const size_t end = rows_before(slots_.end);
      if (end <= first) continue;
      const size_t bytes = rows.values.size() / rows.keys.size();
      return RowBatch{matrix_, rows.keys.subspan(first, end - first),
                      rows.values.substr(first * bytes, (end - first) * bytes)};
    }
  }

 private:
  const std::string url_;
  const SlotRange slots_;
  const Plane plane_;
  const MatrixId matrix_;
  std::unique_ptr<BlockStream> blocks_;
};

}  // namespace

// A file's head can be read only from its start, so all of its streams share one reader.
class VersionRows::Head {
 public:
  Head(std::string url, const pb::JobSpec& shape, ShardId shard,
       std::unique_ptr<BlockStream> blocks)
      : url_(std::move(url)), shape_(shape), shard_(shard), blocks_(std::move(blocks)) {}

  std::unique_ptr<RowStream> RowsOf(Plane plane, MatrixId matrix) {
    return std::make_unique<Section>(*this, PlaceOf(static_cast<uint8_t>(plane), matrix));
  }
  absl::Status ReadToEnd() { return NextAt({kRemovalBit, 0, false}).status(); }

 private:
  // Blocks ascend by plane and matrix, and removed keys come before rows.
  using Place = std::tuple<int, MatrixId, bool>;
  static Place PlaceOf(uint8_t content, MatrixId matrix) {
    return {content % kRemovalBit, matrix, content < kRemovalBit};
  }

  class Section final : public RowStream {
   public:
    Section(Head& head, Place place) : head_(head), place_(std::move(place)) {}
    absl::StatusOr<RowBatch> Next() override { return head_.NextAt(place_); }

   private:
    Head& head_;
    const Place place_;
  };

  absl::StatusOr<RowBatch> NextAt(const Place& wanted) {
    while (blocks_ != nullptr &&
           (place_ < wanted || (place_ == wanted && unread_.rows.keys.empty()))) {
      unread_ = {};
      NJ_ASSIGN_OR_RETURN(const std::optional<RowBlock> block, blocks_->Next());
      if (!block) {
        blocks_.reset();
        break;
      }
      const Place place = PlaceOf(block->content, block->rows.matrix);
      if (std::exchange(place_, place) > place) {
        return DamagedPart(url_, "its blocks are out of order");
      }
      unread_ = *block;
    }
    if (blocks_ == nullptr || place_ != wanted) return RowBatch();
    // The blocks that are passed over may be of a matrix that has had another shape since.
    const absl::Status suits = CheckBlock(shape_, shard_, unread_, /*is_delta=*/true);
    if (!suits.ok()) return DamagedPart(url_, std::string(suits.message()));
    return std::exchange(unread_, {}).rows;
  }

  const std::string url_;
  const pb::JobSpec& shape_;
  const ShardId shard_;
  std::unique_ptr<BlockStream> blocks_;  // Null once they have ended.
  Place place_;                          // Of the latest block.
  RowBlock unread_;
};

// One plane of one embedding table in some slots. Each stretch of them lies in one part of each
// layer.
class VersionRows::RowsOfSlots final : public RowStream {
 public:
  RowsOfSlots(VersionRows& version, SlotRange slots, Plane plane, MatrixId matrix)
      : version_(version), left_(slots), plane_(plane), matrix_(matrix) {}

  absl::StatusOr<RowBatch> Next() override {
    while (true) {
      if (stretch_ != nullptr) {
        absl::StatusOr<RowBatch> rows = stretch_->Next();
        if (!rows.ok() || !rows->keys.empty()) return rows;
      }
      if (left_.first >= left_.end) return RowBatch();
      NJ_ASSIGN_OR_RETURN(stretch_, version_.TakeStretch(left_, plane_, matrix_));
    }
  }

 private:
  VersionRows& version_;
  SlotRange left_;
  const Plane plane_;
  const MatrixId matrix_;
  std::unique_ptr<RowStream> stretch_;
};

std::vector<LayeredPart> PartsOfAllLayers(const pb::ModelIndex& index) {
  std::vector<LayeredPart> parts;
  for (const pb::ModelPart& part : index.parts()) parts.push_back({0, part});
  for (int base = 0; base < index.bases_size(); ++base) {
    for (const pb::ModelPart& part : index.bases(base).parts()) parts.push_back({base + 1, part});
  }
  return parts;
}

uint64_t WholeBytes(const pb::ModelIndex& index, PartKind kind) {
  uint64_t bytes = 0;
  for (const pb::ModelPart& part : index.parts()) {
    bytes += kind == PartKind::kWeights ? part.bytes() + part.spared_bytes()
                                        : part.state_bytes() + part.spared_state_bytes();
  }
  return bytes;
}

PartLocator InModelFolder(const std::string& model) {
  return [model](const LayeredPart& at, PartKind kind) { return FileOf(model, at.part, kind); };
}

SlotRange SlotRange::Of(ShardId shard, uint32_t shards) {
  const auto first_of = [shards](uint64_t number) {
    return static_cast<uint32_t>(((number << kSlotBits) + shards - 1) / shards);
  };
  return {first_of(shard.value()), first_of(shard.value() + 1)};
}

VersionRows::VersionRows(const pb::ModelIndex& index, PartKind kind, PartLocator locate)
    : index_(index), kind_(kind), locate_(std::move(locate)), shapes_(index.bases_size() + 1) {
  for (int layer = 0; layer <= index.bases_size(); ++layer) {
    *shapes_[layer].mutable_matrices() = index.job().matrices();
    shapes_[layer].set_servers(layer == 0 ? index.parts_size()
                                          : index.bases(layer - 1).parts_size());
  }
}

VersionRows::~VersionRows() = default;

const pb::ModelPart& VersionRows::PartAt(FileId file) const {
  const auto shard = static_cast<int>(file.second.value());
  return file.first == 0 ? index_.parts(shard) : index_.bases(file.first - 1).parts(shard);
}

absl::StatusOr<VersionRows::Head*> VersionRows::HeadOf(FileId file) {
  if (!heads_.contains(file)) {
    const PartFile found = locate_({file.first, PartAt(file)}, kind_);
    NJ_ASSIGN_OR_RETURN(auto blocks, OpenHead(found, nullptr, file.second));
    heads_[file] =
        std::make_unique<Head>(found.url, shapes_[file.first], file.second, std::move(blocks));
  }
  return heads_[file].get();
}

absl::StatusOr<const PartDirectory*> VersionRows::DirectoryOf(FileId file) {
  if (!directories_.contains(file)) {
    NJ_ASSIGN_OR_RETURN(PartDirectory directory,
                        ReadPartDirectory(locate_({file.first, PartAt(file)}, kind_)));
    directories_[file] = std::move(directory);
  }
  return &directories_[file];
}

absl::StatusOr<std::unique_ptr<RowStream>> VersionRows::FromHead(FileId file, Plane plane,
                                                                 MatrixId matrix) {
  NJ_ASSIGN_OR_RETURN(Head* const head, HeadOf(file));
  if (!HoldsChangesOf(PartAt(file), matrix)) return head->RowsOf(plane, matrix);
  NJ_ASSIGN_OR_RETURN(auto removed, KeysIn(*head->RowsOf(RemovalsFrom(plane), matrix)));
  NJ_ASSIGN_OR_RETURN(auto old, FromHead({file.first + 1, file.second}, plane, matrix));
  return ApplyChanges(index_.job().matrices(static_cast<int>(matrix)), plane, std::move(old),
                      {std::move(removed), head->RowsOf(plane, matrix)});
}

// Takes as many of the first slots off `left` as lie in one part of each layer, and gives their
// rows.
absl::StatusOr<std::unique_ptr<RowStream>> VersionRows::TakeStretch(SlotRange& left, Plane plane,
                                                                    MatrixId matrix) {
  SlotRange slots = left;
  std::vector<FileId> files;
  for (int layer = 0; files.empty() || HoldsChangesOf(PartAt(files.back()), matrix); ++layer) {
    const uint32_t parts = shapes_[layer].servers();
    files.emplace_back(layer, ShardOfSlot(slots.first, parts));
    slots.end = std::min(slots.end, SlotRange::Of(files.back().second, parts).end);
  }
  left.first = slots.end;
  std::vector<StoredChanges> chain;
  for (const FileId& file : files) {
    NJ_ASSIGN_OR_RETURN(const PartDirectory* const directory, DirectoryOf(file));
    const auto open = [&](Plane listed) {
      return std::make_unique<ListedRows>(*directory, shapes_[file.first], file.second, slots,
                                          listed, matrix);
    };
    NJ_ASSIGN_OR_RETURN(auto removed, KeysIn(*open(RemovalsFrom(plane))));
    chain.push_back({std::move(removed), open(plane)});
  }
  std::unique_ptr<RowStream> whole = std::move(chain.back().changed);
  chain.pop_back();
  if (chain.empty()) return whole;
  const pb::MatrixSpec& spec = index_.job().matrices(static_cast<int>(matrix));
  return ApplyChanges(spec, plane, std::move(whole), CombineChanges(spec, plane, chain));
}

std::unique_ptr<RowStream> VersionRows::InSlots(SlotRange slots, Plane plane, MatrixId matrix) {
  return std::make_unique<RowsOfSlots>(*this, slots, plane, matrix);
}

absl::StatusOr<std::unique_ptr<RowStream>> VersionRows::InHead(ShardId shard, Plane plane,
                                                               MatrixId matrix) {
  return FromHead({0, shard}, plane, matrix);
}

absl::Status VersionRows::Finish() {
  // A base's head may hold only a network that has been replaced. It is checked all the same, so
  // that every reader agrees with `rollback` on whether a version is damaged.
  for (const auto& [file, directory] : directories_) {
    if (file.first == 0) continue;
    NJ_ASSIGN_OR_RETURN(Head* const head, HeadOf(file));
    NJ_RETURN_IF_ERROR(head->ReadToEnd());
  }
  for (const auto& [file, head] : heads_) NJ_RETURN_IF_ERROR(head->ReadToEnd());
  return absl::OkStatus();
}

absl::Status VersionRows::VisitSlots(SlotRange slots, const PlaneVisitor& visit) {
  for (const Plane plane : PlanesIn(kind_)) {
    for (MatrixId id = 0; const pb::MatrixSpec& matrix : index_.job().matrices()) {
      if (IsEmbedding(matrix) && HasPlane(matrix, plane)) {
        NJ_RETURN_IF_ERROR(
            VisitStream(*InSlots(slots, plane, id), id, std::bind_front(std::cref(visit), plane)));
      }
      ++id;
    }
  }
  return Finish();
}

absl::Status VersionRows::VisitHead(ShardId shard, const PlaneVisitor& visit) {
  if (const pb::ModelPart& part = PartAt({0, shard}); !IsDelta(part)) {
    return ReadHeadOfPart(locate_({0, part}, kind_), index_.job(), shard, visit);
  }
  for (const Plane plane : PlanesIn(kind_)) {
    for (MatrixId id = 0; const pb::MatrixSpec& matrix : index_.job().matrices()) {
      if (!IsEmbedding(matrix) && HasPlane(matrix, plane)) {
        NJ_ASSIGN_OR_RETURN(const auto rows, InHead(shard, plane, id));
        NJ_RETURN_IF_ERROR(VisitStream(*rows, id, std::bind_front(std::cref(visit), plane)));
      }
      ++id;
    }
  }
  return Finish();
}

absl::Status ReadHeadsOfPart(const PartLocator& locate, const pb::ModelIndex& index, ShardId shard,
                             const PlaneVisitor& visit) {
  for (const PartKind kind : kPartKinds) {
    NJ_RETURN_IF_ERROR(VersionRows(index, kind, locate).VisitHead(shard, visit));
  }
  return absl::OkStatus();
}

absl::Status ReadWeightsOfPart(const PartLocator& locate, const pb::ModelIndex& index,
                               ShardId shard, const RowVisitor& visit) {
  if (const pb::ModelPart& part = index.parts(static_cast<int>(shard.value())); !IsDelta(part)) {
    return ReadWeightsFile(locate({0, part}, PartKind::kWeights), index.job(), shard, visit);
  }
  const auto visit_values = [&](Plane, const RowBatch& rows) { return visit(rows); };
  VersionRows rows(index, PartKind::kWeights, locate);
  NJ_RETURN_IF_ERROR(rows.VisitHead(shard, visit_values));
  return rows.VisitSlots(SlotRange::Of(shard, index.parts_size()), visit_values);
}

}  // namespace nightjar
