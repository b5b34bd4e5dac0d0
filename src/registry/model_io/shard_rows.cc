#include "registry/model_io/shard_rows.h"

#include "core/protocol/shard_map.h"
#include "registry/model_io/features.h"

namespace nightjar {
namespace {

// Spares rows of one float a call.
void CopyValues(const char* from, size_t bytes, char* to) {
  bytes == sizeof(float) ? std::memcpy(to, from, sizeof(float)) : std::memcpy(to, from, bytes);
}

// Deals a shard's rows to its parts.
class RowDealer {
 public:
  RowDealer(const pb::JobSpec& job, size_t parts) : job_(job), hands_(parts) {}

  // One batch for each part. They last until the next call.
  std::vector<RowBatch> Deal(const RowBatch& rows) {
    if (hands_.size() == 1) return {rows};
    const pb::MatrixSpec& matrix = job_.matrices(static_cast<int>(rows.matrix));
    const auto parts = static_cast<uint32_t>(hands_.size());
    const size_t row_bytes = RowBytes(matrix);
    for (Hand& hand : hands_) {
      hand.count = 0;
      hand.keys.resize(std::max(hand.keys.size(), rows.keys.size()));
      hand.values.Resize(rows.values.size());
    }
    const bool sparse = IsSparse(matrix);
    const uint32_t shards = ShardMap(job_).shards();
    for (const char* values = rows.values.data(); const Key key : rows.keys) {
      const auto row = static_cast<uint32_t>(key);
      Hand& hand = hands_[sparse ? Mix64(key) / shards % parts : row % parts];
      CopyValues(values, row_bytes, hand.values.data() + hand.count * row_bytes);
      hand.keys[hand.count++] = sparse ? key : row / parts;
      values += row_bytes;
    }
    std::vector<RowBatch> batches;
    for (const Hand& hand : hands_) {
      batches.push_back({rows.matrix, std::span(hand.keys).first(hand.count),
                         hand.values.view().substr(0, hand.count * row_bytes)});
    }
    return batches;
  }

 private:
  struct Hand {
    size_t count = 0;
    std::vector<Key> keys;
    Bytes values;
  };

  const pb::JobSpec& job_;
  std::vector<Hand> hands_;
};

// Exports the matrix that holds the bias, which must be in this shard, with `shift` added to that.
absl::Status ExportShifted(const Weights& weights, Plane plane, float shift, size_t width,
                           const RowVisitor& visit) {
  bool found = false;
  NJ_RETURN_IF_ERROR(weights.ExportRows(plane, kBiasMatrix, [&](const RowBatch& rows) {
    if (found) return visit(rows);
    const auto bias = std::ranges::find(rows.keys, kBiasKey);
    found = bias != rows.keys.end();
    if (!found) return visit(rows);
    const std::span<const float> stored = AsSpan<float>(rows.values);
    std::vector<float> values(stored.begin(), stored.end());
    values[(bias - rows.keys.begin()) * width] += shift;
    return visit({rows.matrix, rows.keys, AsBytes<float>(values)});
  }));
  if (found || plane != Plane::kValues) return absl::OkStatus();
  std::vector<float> row(width);  // The bias was exactly 0.
  row[0] = shift;
  return visit({kBiasMatrix, {&kBiasKey, 1}, AsBytes<float>(row)});
}

}  // namespace

absl::Status ShardRows::Visit(
    Plane plane, MatrixId matrix,
    absl::FunctionRef<absl::Status(size_t, const RowBatch&)> visit) const {
  RowDealer dealer(job, parts);
  const auto deal = [&](const RowBatch& all) -> absl::Status {
    for (size_t part = 0; const RowBatch& rows : dealer.Deal(all)) {
      if (!rows.keys.empty()) NJ_RETURN_IF_ERROR(visit(part, rows));
      ++part;
    }
    return absl::OkStatus();
  };
  if (bias_shift == 0 || matrix != kBiasMatrix || plane > Plane::kUnshrunk) {
    return weights.ExportRows(plane, matrix, deal);
  }
  return ExportShifted(weights, plane, bias_shift, job.matrices(kBiasMatrix).width(), deal);
}

}  // namespace nightjar
