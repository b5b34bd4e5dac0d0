#include "registry/model_io/delta_plan.h"

#include <spdlog/spdlog.h>

#include "base/storage_progress.h"
#include "io/blob/parallel.h"
#include "registry/model_io/heirs.h"
#include "registry/model_io/parent.h"
#include "registry/model_io/read_back.h"

namespace nightjar {
namespace {

bool MayBeBase(const Manifest& parent) {
  // A version that has never been current can be removed without a swap of report.json.
  if (parent.withheld() && !parent.promoted) return false;
  uint64_t stored = 0;
  for (const LayeredPart& at : PartsOfAllLayers(parent.index)) {
    stored += at.part.bytes() + at.part.state_bytes();
  }
  const uint64_t whole =
      WholeBytes(parent.index, PartKind::kWeights) + WholeBytes(parent.index, PartKind::kState);
  // A chain ends once its readers pass over more dead rows than live ones.
  return parent.index.bases_size() < kMostBases && stored < 2 * whole;
}

// By matrix: whether the parent's rows can be read under the job's own description of it.
std::vector<bool> ComparableMatrices(const pb::ModelIndex& parent, const ShardRows& shard) {
  const auto form_of = [](const pb::MatrixSpec& matrix) {
    std::vector<uint64_t> form = {matrix.rows(), matrix.band_bits(), matrix.first_shard(),
                                  static_cast<uint64_t>(RowOrderOf(matrix))};
    for (const PartKind kind : kPartKinds) {
      for (const Plane plane : PlanesIn(kind)) {
        form.push_back(HasPlane(matrix, plane) ? RowBytes(matrix, plane) : 0);
      }
    }
    return form;
  };
  const pb::JobSpec& job = shard.job;
  const bool same_parts = std::cmp_equal(parent.parts_size(), job.servers() * shard.parts);
  const std::vector<int> heirs = Heirs(parent.job(), job);
  std::vector<bool> comparable(job.matrices_size());
  for (int id = 0; id < parent.job().matrices_size(); ++id) {
    if (heirs[id] != id) continue;
    const pb::MatrixSpec& old = parent.job().matrices(id);
    const pb::MatrixSpec& matrix = job.matrices(id);
    // An embedding table may gain counts, as --min-count rises.
    comparable[id] = IsEmbedding(old)
                         ? HasPlane(matrix, Plane::kCounts) || !HasPlane(old, Plane::kCounts)
                         : same_parts && form_of(old) == form_of(matrix);
  }
  return comparable;
}

// About what a file takes for a key.
uint64_t StoredKeyBytes(const pb::MatrixSpec& matrix, Plane plane) {
  if (RowOrderOf(matrix) == RowOrder::kByKey) return 1;
  if (!IsEmbedding(matrix) || plane == Plane::kValues) return sizeof(Key);
  return plane == Plane::kCounts ? 2 : 6;
}

// One plane of one matrix in one part.
struct ComparedPlane {
  uint64_t rows = 0;
  std::optional<RowChanges> changes;
};
using ComparedFile = std::map<std::pair<MatrixId, Plane>, ComparedPlane>;

class ParentComparer {
 public:
  ParentComparer(const pb::ModelIndex& parent, const ShardRows& shard,
                 std::span<const pb::ModelPart> parts, PartKind kind)
      : shard_(shard),
        parts_(parts),
        kind_(kind),
        comparable_(ComparableMatrices(parent, shard)),
        old_(parent, kind, InModelFolder(shard.job.out())),
        files_(parts.size()) {}

  // By part.
  absl::StatusOr<std::vector<ComparedFile>> Run() && {
    for (const Plane plane : PlanesIn(kind_)) {
      for (MatrixId id = 0; const pb::MatrixSpec& matrix : shard_.job.matrices()) {
        if (HasPlane(matrix, plane)) NJ_RETURN_IF_ERROR(Compare(matrix, id, plane));
        ++id;
      }
    }
    NJ_RETURN_IF_ERROR(old_.Finish());
    return std::move(files_);
  }

 private:
  absl::Status Compare(const pb::MatrixSpec& matrix, MatrixId id, Plane plane) {
    std::vector<ChangeFinder> finders;
    for (const pb::ModelPart& part : parts_.first(comparable_[id] ? parts_.size() : 0)) {
      NJ_ASSIGN_OR_RETURN(
          auto old, IsEmbedding(matrix)
                        ? old_.InSlots(SlotRange::Of(part.shard(), shard_.job.servers()), plane, id)
                        : old_.InHead(part.shard(), plane, id));
      finders.emplace_back(matrix, plane, std::move(old));
    }
    NJ_RETURN_IF_ERROR(shard_.Visit(plane, id, [&](size_t part, const RowBatch& rows) {
      NoteStorageProgress();  // Rows that are only counted move no bytes, but that is no hang.
      files_[part][{id, plane}].rows += rows.keys.size();
      return finders.empty() ? absl::OkStatus() : finders[part].Compare(rows);
    }));
    for (size_t part = 0; part < finders.size(); ++part) {
      ComparedPlane& compared = files_[part][{id, plane}];
      NJ_ASSIGN_OR_RETURN(compared.changes, finders[part].Finish());
    }
    return absl::OkStatus();
  }

  const ShardRows& shard_;
  const std::span<const pb::ModelPart> parts_;
  const PartKind kind_;
  const std::vector<bool> comparable_;
  VersionRows old_;
  std::vector<ComparedFile> files_;
};

// A matrix is a delta if that is smaller. But a part depends on its bases only if that spares more
// than it still writes.
DeltaPlan ChooseDeltas(const pb::JobSpec& job, ComparedFile compared, pb::ModelPart& part) {
  DeltaPlan plan;
  pb::ModelPart planned = part;
  int64_t whole = 0;
  std::array<int64_t, 2> spared = {};  // By PartKind.
  for (MatrixId id = 0; std::cmp_less(id, job.matrices_size()); ++id) {
    const pb::MatrixSpec& matrix = job.matrices(static_cast<int>(id));
    DeltaPlan planes;
    std::array<int64_t, 2> gain = {};
    bool is_comparable = true;
    for (const PartKind kind : kPartKinds) {
      for (const Plane plane : PlanesIn(kind)) {
        if (!HasPlane(matrix, plane)) continue;
        auto& [rows, changes] = compared[{id, plane}];
        const uint64_t key_bytes = StoredKeyBytes(matrix, plane);
        const uint64_t row_bytes = key_bytes + RowBytes(matrix, plane);
        whole += static_cast<int64_t>(rows * row_bytes);
        is_comparable = is_comparable && changes;
        if (!changes) continue;
        gain[static_cast<size_t>(kind)] +=
            static_cast<int64_t>((rows - changes->changed) * row_bytes) -
            static_cast<int64_t>(changes->removed.size() * key_bytes);
        planes[{id, plane}] = *std::move(changes);
      }
    }
    if (!is_comparable || gain[0] + gain[1] <= 0) continue;
    plan.merge(planes);
    planned.add_delta_matrices(id);
    spared = {spared[0] + gain[0], spared[1] + gain[1]};
  }
  if (2 * (spared[0] + spared[1]) <= whole) return {};
  planned.set_spared_bytes(std::max<int64_t>(spared[0], 0));
  planned.set_spared_state_bytes(std::max<int64_t>(spared[1], 0));
  part = std::move(planned);
  return plan;
}

// The comparison reads only the rows that are still in use, but damage anywhere in a base's file
// makes a version count as damaged.
absl::Status VerifyFilesUnder(const pb::ModelPart& part, const pb::ModelIndex& parent,
                              const ShardRows& shard) {
  const SlotRange own = SlotRange::Of(part.shard(), shard.job.servers() * shard.parts);
  const std::vector<LayeredPart> all = PartsOfAllLayers(parent);
  return ForEachInParallel(2 * all.size(), [&](size_t i) {
    const auto& [layer, base] = all[i / 2];
    const SlotRange slots = SlotRange::Of(
        base.shard(), layer == 0 ? parent.parts_size() : parent.bases(layer - 1).parts_size());
    if (slots.end <= own.first || own.end <= slots.first) return absl::OkStatus();
    return VerifyPart(shard.job.out(), base, kPartKinds[i % 2]);
  });
}

absl::Status CompareWithParent(const ShardRows& shard, std::span<pb::ModelPart> parts,
                               std::span<DeltaPlan> plans) {
  NJ_ASSIGN_OR_RETURN(const Manifest parent, ReadParentManifest(shard.job));
  if (!MayBeBase(parent) ||
      std::ranges::count(ComparableMatrices(parent.index, shard), true) == 0) {
    return absl::OkStatus();
  }
  std::array<std::vector<ComparedFile>, 2> files;
  NJ_RETURN_IF_ERROR(ForEachInParallel(files.size(), [&](size_t i) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(files[i], ParentComparer(parent.index, shard, parts, kPartKinds[i]).Run());
    return absl::OkStatus();
  }));
  for (size_t i = 0; i < parts.size(); ++i) {
    files[0][i].merge(files[1][i]);
    pb::ModelPart part = parts[i];
    DeltaPlan plan = ChooseDeltas(shard.job, std::move(files[0][i]), part);
    if (plan.empty()) continue;
    NJ_RETURN_IF_ERROR(VerifyFilesUnder(part, parent.index, shard));
    parts[i] = std::move(part);
    plans[i] = std::move(plan);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<DeltaPlan>> PlanDeltas(const ShardRows& shard,
                                                  std::span<pb::ModelPart> parts) {
  const pb::JobSpec& job = shard.job;
  std::vector<DeltaPlan> plans(parts.size());
  if (job.whole_version() || job.init_job().empty() || FolderOf(job.init()) != job.out()) {
    return plans;
  }
  const absl::Status status = CompareWithParent(shard, parts, plans);
  if (IsTransient(status)) return status;
  if (!status.ok()) spdlog::warn("the shard is exported whole: {}", std::string(status.message()));
  return plans;
}

}  // namespace nightjar
