#include "registry/model_io/write_parts.h"

#include <cmath>
#include <future>

#include "base/storage_progress.h"
#include "io/blob/parallel.h"
#include "io/os/process.h"
#include "registry/model_io/part_file.h"
#include "registry/model_io/table_size.h"
#include "registry/model_io/version_rows.h"

namespace nightjar {
namespace {

// Writes one plane of one matrix to one file: all of its rows, or with `changes` only those.
class PlaneWriter {
 public:
  PlaneWriter(PartWriter& file, Plane plane, MatrixId matrix, const RowChanges* changes)
      : file_(file), plane_(plane), matrix_(matrix), changes_(changes) {}

  absl::Status Begin() {
    if (changes_ == nullptr) return absl::OkStatus();
    for (std::span<const Key> keys = changes_->removed; !keys.empty();) {
      const size_t count = std::min(keys.size(), RowsPerBlock(sizeof(Key)));
      NJ_RETURN_IF_ERROR(file_.Add(RemovalsFrom(plane_), {matrix_, keys.first(count), {}}));
      keys = keys.subspan(count);
    }
    return absl::OkStatus();
  }

  absl::Status Add(const RowBatch& rows) {
    if (changes_ == nullptr) return file_.Add(plane_, rows);
    NoteStorageProgress();  // Passing over unchanged rows is no hang.
    NJ_CHECK(seen_ + rows.keys.size() <= changes_->differs.size());
    const size_t bytes = rows.values.size() / rows.keys.size();
    const size_t block_rows = RowsPerBlock(std::max(bytes, sizeof(Key)));
    for (size_t i = 0; i < rows.keys.size(); ++i) {
      if (!changes_->differs[seen_++]) continue;
      keys_.push_back(rows.keys[i]);
      values_.Append(rows.values.substr(i * bytes, bytes));
      if (keys_.size() == block_rows) NJ_RETURN_IF_ERROR(Flush());
    }
    return absl::OkStatus();
  }

  absl::Status Flush() {
    if (!keys_.empty()) NJ_RETURN_IF_ERROR(file_.Add(plane_, {matrix_, keys_, values_.view()}));
    keys_.clear();
    values_.Resize(0);
    return absl::OkStatus();
  }

 private:
  PartWriter& file_;
  const Plane plane_;
  const MatrixId matrix_;
  const RowChanges* const changes_;
  size_t seen_ = 0;
  std::vector<Key> keys_;  // These two hold changed rows until they fill a block.
  Bytes values_;
};

// The counts are of all rows, written or not.
struct WrittenFile {
  PartFile file;
  uint64_t rows = 0;         // In kValues or kSquares.
  uint64_t ids = 0;          // Those of embedding tables.
  std::vector<double> used;  // By matrix.
};

// One file of this kind for each part.
absl::StatusOr<std::vector<WrittenFile>> WriteFiles(const ShardRows& shard,
                                                    std::span<const DeltaPlan> plans,
                                                    std::span<const pb::ModelPart> parts,
                                                    PartKind kind) {
  const pb::JobSpec& job = shard.job;
  std::vector<std::unique_ptr<PartWriter>> writers;
  for (const pb::ModelPart& part : parts) {
    NJ_ASSIGN_OR_RETURN(writers.emplace_back(),
                        PartWriter::Create(FileOf(job.out(), part, kind).url, part.shard()));
  }
  std::vector<WrittenFile> files(parts.size());
  for (WrittenFile& file : files) file.used.resize(job.matrices_size());
  const auto write = [&](Plane plane, MatrixId id) -> absl::Status {
    const pb::MatrixSpec& matrix = job.matrices(static_cast<int>(id));
    std::vector<PlaneWriter> planes;
    for (size_t i = 0; i < parts.size(); ++i) {
      const auto planned = plans[i].find({id, plane});
      planes.emplace_back(*writers[i], plane, id,
                          planned != plans[i].end() ? &planned->second : nullptr);
      NJ_RETURN_IF_ERROR(planes.back().Begin());
    }
    NJ_RETURN_IF_ERROR(shard.Visit(plane, id, [&](size_t i, const RowBatch& rows) {
      if (plane == Plane::kValues || plane == Plane::kSquares) files[i].rows += rows.keys.size();
      if (plane == Plane::kValues && IsEmbedding(matrix)) files[i].ids += rows.keys.size();
      if (plane == Plane::kSquares) files[i].used[id] += UsedWeights(matrix, rows);
      return planes[i].Add(rows);
    }));
    for (PlaneWriter& writer : planes) NJ_RETURN_IF_ERROR(writer.Flush());
    return absl::OkStatus();
  };
  const auto write_matrices = [&](bool embeddings) -> absl::Status {
    for (const Plane plane : PlanesIn(kind)) {
      for (MatrixId id = 0; const pb::MatrixSpec& matrix : job.matrices()) {
        if (IsEmbedding(matrix) == embeddings) NJ_RETURN_IF_ERROR(write(plane, id));
        ++id;
      }
    }
    return absl::OkStatus();
  };
  NJ_RETURN_IF_ERROR(write_matrices(/*embeddings=*/false));
  if (std::ranges::any_of(job.matrices(), IsEmbedding)) {
    NJ_RETURN_IF_ERROR(writers[0]->EndHead());
    NJ_RETURN_IF_ERROR(write_matrices(/*embeddings=*/true));
  }
  NJ_RETURN_IF_ERROR(ForEachInParallel(parts.size(), [&](size_t i) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(files[i].file, writers[i]->Commit());
    return absl::OkStatus();
  }));
  return files;
}

absl::StatusOr<PartFile> WriteMergedFile(const std::string& folder, const pb::ModelIndex& index,
                                         const pb::ModelPart& part, PartKind kind) {
  NJ_ASSIGN_OR_RETURN(const std::unique_ptr<PartWriter> writer,
                      PartWriter::Create(FileOf(folder, part, kind).url, part.shard()));
  const auto add = std::bind_front(&PartWriter::Add, writer.get());
  VersionRows rows(index, kind, InModelFolder(folder));
  NJ_RETURN_IF_ERROR(rows.VisitHead(part.shard(), add));
  if (part.has_layout()) {
    NJ_RETURN_IF_ERROR(writer->EndHead());
    NJ_RETURN_IF_ERROR(rows.VisitSlots(SlotRange::Of(part.shard(), index.parts_size()), add));
  }
  return writer->Commit();
}

}  // namespace

void NoteFilesOfPart(const PartFile& weights, const PartFile& state, pb::ModelPart& part) {
  part.set_bytes(weights.bytes);
  part.set_checksum(weights.checksum);
  part.set_state_bytes(state.bytes);
  part.set_state_checksum(state.checksum);
  if (weights.layout) *part.mutable_layout() = *weights.layout;
  if (state.layout) *part.mutable_state_layout() = *state.layout;
}

absl::Status WriteParts(const ShardRows& shard, std::span<const DeltaPlan> plans,
                        std::span<pb::ModelPart> parts) {
  NJ_CHECK(parts.size() == 1 || std::ranges::all_of(shard.job.matrices(), IsDealtInTurn));
  auto states_written = std::async(
      std::launch::async, [&] { return WriteFiles(shard, plans, parts, PartKind::kState); });
  NJ_ASSIGN_OR_RETURN(const auto values, WriteFiles(shard, plans, parts, PartKind::kWeights));
  NJ_ASSIGN_OR_RETURN(const auto states, states_written.get());
  for (size_t i = 0; i < parts.size(); ++i) {
    pb::ModelPart& part = parts[i];
    for (const double in_matrix : states[i].used) part.add_used_by_matrix(std::llround(in_matrix));
    part.set_rows(std::max(values[i].rows, states[i].rows));
    part.set_nonzero_rows(values[i].rows);
    NoteFilesOfPart(values[i].file, states[i].file, part);
    if (part.has_layout()) part.set_ids(values[i].ids);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<pb::ModelPart>> RewriteWhole(const std::string& folder,
                                                        const pb::ModelIndex& index) {
  std::vector<pb::ModelPart> parts(index.parts().begin(), index.parts().end());
  NJ_RETURN_IF_ERROR(ForEachInParallel(parts.size(), [&](size_t i) -> absl::Status {
    pb::ModelPart& part = parts[i];
    if (!IsDelta(part)) return absl::OkStatus();
    part.set_name(part.name().substr(0, part.name().rfind('-') + 1) + RandomHex(8));
    part.clear_delta_matrices();
    part.clear_spared_bytes();
    part.clear_spared_state_bytes();
    part.clear_read_back();
    NJ_ASSIGN_OR_RETURN(const PartFile weights,
                        WriteMergedFile(folder, index, part, PartKind::kWeights));
    NJ_ASSIGN_OR_RETURN(const PartFile state,
                        WriteMergedFile(folder, index, part, PartKind::kState));
    NoteFilesOfPart(weights, state, part);
    return absl::OkStatus();
  }));
  return parts;
}

}  // namespace nightjar
