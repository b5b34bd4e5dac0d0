#include "registry/model_io/row_importer.h"

#include <numeric>

#include "base/vectorize.h"
#include "core/table/arithmetic.h"
#include "core/table/idleness.h"
#include "core/table/row_block.h"
#include "registry/model_io/heirs.h"
#include "registry/model_io/table_size.h"

namespace nightjar {
namespace {

// A row's first sum speaks for all. It becomes zero if the row has been idle for `limit` days.
// Returns how many have. The sums are also multiplied by `scale`, which would spoil a mark.
NJ_VECTORIZED size_t AgeRows(std::span<float> sums, size_t width, bool marked, uint32_t limit,
                             Idleness more, float scale) {
  const uint32_t mark_mask = marked ? UINT32_MAX : 0;
  uint32_t expired = 0;
  for (size_t row = 0, rows = sums.size() / width; row < rows; ++row) {
    float& sum = sums[row * width];
    const Idleness idle =
        IdlenessOf(std::bit_cast<float>(std::bit_cast<uint32_t>(sum) & mark_mask));
    const uint32_t days = idle.days + more.days;
    for (size_t i = 0; i < width; ++i) (&sum)[i] = Saturate((&sum)[i] * scale, kLargestSquares);
    const float aged = MarkIdle(sum, {days, idle.doublings + more.doublings});
    sum = days <= limit ? aged : 0;
    expired += days <= limit ? 0 : 1;
  }
  return expired;
}

}  // namespace

RowImporter::RowImporter(const pb::JobSpec& old, const pb::JobSpec& job, ShardId shard,
                         Weights& weights)
    : old_(old),
      job_(job),
      shard_(shard),
      old_map_(old),
      map_(job),
      weights_(weights),
      heirs_(Heirs(old, job)) {
  for (int i = 0; i < old.matrices_size(); ++i) {
    doublings_.push_back(Doublings(old.matrices(i), job.matrices(heirs_[i])));
    moved_.push_back(MovedRows(old, job, i));
  }
}

const pb::MatrixSpec& RowImporter::OldOf(const RowBatch& rows) const {
  return old_.matrices(static_cast<int>(rows.matrix));
}

const pb::MatrixSpec& RowImporter::HeirOf(const RowBatch& rows) const {
  return job_.matrices(heirs_[rows.matrix]);
}

absl::Status RowImporter::Store(Plane plane, RowBatch rows) {
  rows.matrix = heirs_[rows.matrix];
  return weights_.Import(plane, rows);
}

bool RowImporter::Needs(ShardId old_shard) const {
  for (int i = 0; i < old_.matrices_size(); ++i) {
    if (!IsEmbedding(old_.matrices(i)) && NeedsRowsOf(i, old_shard)) return true;
  }
  return false;
}

bool RowImporter::NeedsRowsOf(int old_matrix, ShardId old_shard) const {
  const pb::MatrixSpec& old = old_.matrices(old_matrix);
  const pb::MatrixSpec& matrix = job_.matrices(heirs_[old_matrix]);
  const std::vector<Key>& moved = moved_[old_matrix];
  if (moved.empty() && IsDealtInTurn(old) && IsDealtInTurn(matrix)) {
    // Both counts of shards reduce the same number, so a shard's keys are known modulo the counts'
    // greatest common divisor. Key k becomes `copies` keys in a row, the last being k * copies.
    const uint64_t divisor = std::gcd(old_map_.shards(), map_.shards());
    const uint64_t copies = uint64_t{1} << doublings_[old_matrix];
    return (old_shard * copies + divisor - shard_ % divisor) % divisor < copies;
  }
  // It is a network's layer, which has few rows.
  for (Key row = 0; row < old_map_.RowsIn(old, old_shard); ++row) {
    const Key old_key = old_map_.GlobalKey(old, old_shard, row);
    const Key key = moved.empty() ? old_key : moved[old_key];
    if (key != kDroppedRow && map_.ShardOf(matrix, key) == shard_) return true;
  }
  return false;
}

absl::Status RowImporter::Import(ShardId old_shard, Plane plane, const RowBatch& rows) {
  // Growth multiplies a batch, so it is taken in pieces.
  constexpr size_t kPickedRows = 1 << 16;
  const size_t piece = std::max<size_t>(kPickedRows >> doublings_[rows.matrix], 1);
  const size_t row_bytes = RowBytes(HeirOf(rows), plane);
  for (size_t first = 0; first < rows.keys.size(); first += piece) {
    const size_t count = std::min(piece, rows.keys.size() - first);
    const RowBatch picked = Pick(old_shard, plane,
                                 {rows.matrix, rows.keys.subspan(first, count),
                                  rows.values.substr(first * row_bytes, count * row_bytes)});
    NJ_RETURN_IF_ERROR(plane == Plane::kSquares ? ImportSquares(picked) : Store(plane, picked));
  }
  return absl::OkStatus();
}

RowBatch RowImporter::Pick(ShardId old_shard, Plane plane, const RowBatch& rows) {
  const uint32_t doublings = doublings_[rows.matrix];
  const pb::MatrixSpec& matrix = HeirOf(rows);
  const uint32_t shards = map_.shards();
  const std::vector<Key>& moved = moved_[rows.matrix];
  const bool is_within =
      IsDealtInTurn(OldOf(rows)) && IsDealtInTurn(matrix) && old_map_.shards() % shards == 0;
  // Another matrix's growth may be what brings in another shard's part.
  if (doublings == 0 && moved.empty() && is_within && old_shard % shards == shard_) {
    const Key parts = old_map_.shards() / shards;  // All of their rows are this shard's.
    if (parts == 1 || IsSparse(matrix)) return rows;
    keys_.resize(rows.keys.size());
    std::ranges::transform(rows.keys, keys_.begin(), [parts, first = old_shard / shards](Key row) {
      return row * parts + first;
    });
    return {rows.matrix, keys_, rows.values};
  }
  const size_t row_bytes = RowBytes(matrix, plane);
  keys_.clear();
  values_.Resize(0);
  for (size_t i = 0; i < rows.keys.size(); ++i) {
    const Key old_key = old_map_.GlobalKey(OldOf(rows), old_shard, rows.keys[i]);
    const uint64_t copies = old_key == 0 ? 1 : uint64_t{1} << doublings;
    for (uint64_t left = copies; left > 0; --left) {
      const Key key = moved.empty() ? old_key * copies - (left - 1) : moved[old_key];
      if (!moved.empty() && key == kDroppedRow) continue;
      if (map_.ShardOf(matrix, key) != shard_) continue;
      keys_.push_back(map_.LocalKey(matrix, key));
      values_.Append(rows.values.substr(i * row_bytes, row_bytes));
    }
  }
  return {rows.matrix, keys_, values_.view()};
}

absl::Status RowImporter::ImportSquares(const RowBatch& rows) {
  const pb::MatrixSpec& old = OldOf(rows);
  const pb::MatrixSpec& matrix = HeirOf(rows);
  const auto old_sums = AsSpan<float>(rows.values);
  if (!AllSquares(old_sums)) {
    return absl::DataLossError("impossible weights for matrix " + matrix.name());
  }
  std::vector<float> sums(old_sums.begin(), old_sums.end());
  const size_t width = matrix.width();
  std::vector<Key> expired;
  if (const uint32_t expire_after = matrix.expire_after(); MarksIdleness(matrix)) {
    const uint32_t limit = expire_after < kMaxIdleDays ? expire_after : UINT32_MAX;
    const Idleness more{matrix.day() > old.day() ? 1U : 0U, doublings_[rows.matrix]};
    const float growth = GradientGrowth(old_, job_);
    const size_t count = AgeRows(sums, width, old.expire_after() > 0, limit, more, growth * growth);
    for (size_t row = 0; expired.size() < count; ++row) {
      if (std::bit_cast<uint32_t>(sums[row * width]) != 0) continue;
      std::fill_n(sums.data() + row * width, width, 0.0F);
      expired.push_back(rows.keys[row]);
    }
  }
  NJ_RETURN_IF_ERROR(Store(Plane::kSquares, {rows.matrix, rows.keys, AsBytes<float>(sums)}));
  if (old.l1() > 0 && matrix.l1() > 0) NJ_RETURN_IF_ERROR(KeepShrunkValues(rows, sums));
  const std::vector<float> zeros(expired.size() * width);
  return Store(Plane::kValues, {rows.matrix, expired, AsBytes<float>(zeros)});
}

// What L1 takes off an unshrunk value is a sum of gradients over AdaGrad's divisor. The divisor
// changes with the learning rate, and that part must follow it, or the value itself would change.
absl::Status RowImporter::KeepShrunkValues(const RowBatch& rows,
                                           std::span<const float> new_squares) {
  const pb::MatrixSpec& matrix = HeirOf(rows);
  const Adagrad before(OldOf(rows));
  const Adagrad now(matrix);
  const float growth = GradientGrowth(old_, job_);
  const auto old_squares = AsSpan<float>(rows.values);
  const size_t width = matrix.width();
  const Key summed =
      IsSparse(matrix) ? matrix.summed_rows() : map_.KeysBelow(matrix.summed_rows(), shard_);
  std::vector<float> values(new_squares.size());
  weights_.ReadImported(heirs_[rows.matrix], rows.keys, values);
  for (size_t row = 0; row < rows.keys.size(); ++row) {
    if (rows.keys[row] < summed) continue;
    for (size_t i = row * width + matrix.bias_values(); i < (row + 1) * width; ++i) {
      const float divisor = before.Divisor(old_squares[i]);
      const float taken = Saturate(values[i], before.l1() / divisor);
      const float ratio = growth * divisor / now.Divisor(new_squares[i]);
      if (ratio != 1) values[i] = Saturate((values[i] - taken) + taken * ratio);
    }
  }
  return Store(Plane::kUnshrunk, {rows.matrix, rows.keys, AsBytes<float>(values)});
}

}  // namespace nightjar
