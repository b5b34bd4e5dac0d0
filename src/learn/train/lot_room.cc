#include "learn/train/lot_room.h"

#include <algorithm>

#include "core/protocol/data_frames.h"
#include "learn/models/batch.h"

namespace nightjar {
namespace {

constexpr size_t kFirstChunkRows = 16;
constexpr size_t kFewestChunksOfFullLot = 8;

// Half of the room is left for the sample's error, uneven shards and the last chunk.
size_t MostIdsOfLot(const pb::JobSpec& job) {
  size_t id_bytes = 0;
  size_t room = kMaxStepBytes * job.servers();
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    const size_t row_bytes = sizeof(Key) + matrix.width() * ValueBytes(Encoding::kBfloat16);
    if (IsEmbedding(matrix) || job.model() == pb::JobSpec::FM)
      id_bytes = std::max(id_bytes, row_bytes);
    // A network pulls its dense matrices whole.
    if (job.model() != pb::JobSpec::FM) room -= std::min(room, matrix.rows() * row_bytes);
  }
  return id_bytes == 0 ? 0 : room / 2 / id_bytes + 1;
}

}  // namespace

LotRoom::LotRoom(const pb::JobSpec& job)
    : most_ids_(MostIdsOfLot(job)),
      step_rows_(job.model() == pb::JobSpec::FM ? job.step_rows() : 0),
      chunk_rows_(most_ids_ > 0 && step_rows_ == 0 ? kFirstChunkRows : kChunkRows) {}

void LotRoom::Add(const Rows& rows) {
  if (most_ids_ == 0) return;
  const size_t ids_of_row = rows.columns.size() + rows.features.size() / rows.size() + 1;
  // A usual step of `fm` would fit even if all its ids differed, so it is spared the sampling.
  if (step_rows_ > 0 && ids_of_row * step_rows_ < most_ids_) {
    unsampled_ += ids_of_row * rows.size();
    return;
  }
  for (const std::vector<Feature>& column : rows.columns) Sample(column);
  Sample(rows.features);
  chunk_rows_ = std::clamp<size_t>(most_ids_ / kFewestChunksOfFullLot / ids_of_row, 1, kChunkRows);
}

void LotRoom::Sample(std::span<const Feature> ids) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  for (const Feature id : ids) {
    if (id * kGoldenRatio < UINT64_MAX / kSampledOneIn) sample_.insert(id);
  }
}

}  // namespace nightjar
