#include "core/table/matrix_spec.h"

#include <absl/strings/str_cat.h>

#include "core/protocol/shard_map.h"
#include "core/table/adam.h"
#include "core/table/idleness.h"
#include "core/table/rowwise_adagrad.h"
#include "core/table/shampoo.h"

namespace nightjar {
namespace {

constexpr uint32_t kMaxWidth = 1 << 20;
constexpr uint64_t kMaxShardRows = uint64_t{1} << 32;
constexpr float kLargestSetting = 1e9F;
constexpr uint32_t kBandBits = 6;
// A window's sums go into one log entry, which must fit in a frame beside the largest step.
constexpr uint64_t kMostDenseBytes = uint64_t{64} << 20;

const char* FindFault(const pb::MatrixSpec& matrix, uint32_t shards) {
  if (!pb::MatrixSpec::Rule_IsValid(matrix.rule())) return "its rule is unknown";
  if (matrix.width() == 0 || matrix.width() > kMaxWidth) return "its width must be 1 to 1048576";
  if (matrix.bias_values() > matrix.width()) return "it has more biases than values";
  if (matrix.rows() > kMaxShardRows * shards) {
    return "it needs more servers, as each holds at most 2^32 rows of a matrix";
  }
  for (const float setting : {matrix.learning_rate(), matrix.beta(), matrix.l1(), matrix.l2(),
                              matrix.init_scale(), matrix.bias_unit()}) {
    if (!(setting >= 0 && setting <= kLargestSetting)) {
      return "its learning rate, beta, l1, l2 and initial scale must be 0 to 1e9";
    }
  }
  if ((TakesGradients(matrix) || IsEmbedding(matrix)) &&
      matrix.learning_rate() < 1 / kLargestSetting) {
    return "its learning rate must be at least 1e-9";
  }
  if (UsesAdam(matrix) && IsSparse(matrix)) return "Adam and Shampoo need its size";
  if (UsesAdam(matrix) && (matrix.l1() > 0 || matrix.l2() > 0 || matrix.summed_rows() > 0)) {
    return "Adam and Shampoo have no l1 or l2";
  }
  if (HasBands(matrix) && (!UsesAdam(matrix) || matrix.band_bits() > kBandBits)) {
    return "it cannot have such bands";
  }
  if (matrix.rule() == pb::MatrixSpec::INTEGER_SUM && matrix.init_scale() > 0) {
    return "integer sums cannot start as noise";
  }
  if (IsEmbedding(matrix)) {
    if (!IsSparse(matrix)) return "rowwise-adagrad takes any 64-bit key, so it has no size";
    if (matrix.l1() > 0) return "rowwise-adagrad has no l1: min-count keeps the table small";
    if (matrix.bias_values() > 1) return "rowwise-adagrad has at most one bias in a row";
    if (matrix.summed_rows() > 0) return "rowwise-adagrad has no rows of plain sums";
    return matrix.min_count() > kMaxMinCount ? "its min-count must be at most 127" : nullptr;
  }
  if (matrix.bfloat16() || matrix.min_count() > 1) {
    return "min-count and bfloat16 need the rule rowwise-adagrad";
  }
  if (HasStamps(matrix) && !IsSparse(matrix)) return "only sparse rows have stamps";
  if (MarksIdleness(matrix) &&
      (matrix.rule() != pb::MatrixSpec::WINDOW_ADAGRAD || matrix.init_scale() > 0)) {
    return "only AdaGrad rows that start as zeros expire";
  }
  return nullptr;
}

}  // namespace

bool HasPlane(const pb::MatrixSpec& matrix, Plane plane) {
  if (plane == Plane::kRowState) return HasStamps(matrix);
  if (plane == Plane::kCounts) return matrix.min_count() > 1;
  if (matrix.rule() != pb::MatrixSpec::WINDOW_ADAGRAD) return plane == Plane::kValues;
  return plane == Plane::kUnshrunk ? matrix.l1() > 0 : plane <= Plane::kSquares;
}

size_t RowBytes(const pb::MatrixSpec& matrix, Plane plane) {
  if (plane == Plane::kCounts) return sizeof(uint8_t);
  if (plane == Plane::kRowState)
    return IsEmbedding(matrix) ? sizeof(EmbeddingState) : sizeof(uint16_t);
  if (matrix.bfloat16()) return matrix.width() * sizeof(uint16_t);
  const bool integers = matrix.rule() == pb::MatrixSpec::INTEGER_SUM;
  return matrix.width() * (integers ? sizeof(int64_t) : sizeof(float));
}

size_t BytesBeforeStamp(const pb::MatrixSpec& matrix) {
  if (IsEmbedding(matrix)) return RowBytes(matrix) + offsetof(EmbeddingState, age);
  if (!TakesGradients(matrix)) return RowBytes(matrix);
  if (UsesAdam(matrix)) {  // With what only a primary has: the window's sums, and Shampoo's blocks.
    const size_t band_rows = size_t{1} << matrix.band_bits();
    const bool whitens = matrix.rule() == pb::MatrixSpec::SHAMPOO;
    return sizeof(Key) + Adam::StateValues(matrix.width()) * sizeof(float) + 2 * RowBytes(matrix) +
           (whitens ? Shampoo::BandBytes(band_rows, matrix.width()) / band_rows : 0);
  }
  return 2 * RowBytes(matrix) + (IsPacked(matrix) ? 0 : sizeof(uint32_t));
}

size_t HeldRowBytes(const pb::MatrixSpec& matrix) {
  const size_t unit =
      matrix.rule() == pb::MatrixSpec::INTEGER_SUM ? sizeof(int64_t) : sizeof(float);
  const size_t bytes = BytesBeforeStamp(matrix) + (HasStamps(matrix) ? sizeof(uint16_t) : 0);
  return (bytes + unit - 1) / unit * unit;
}

uint64_t ExpectedBytes(const pb::MatrixSpec& matrix) {
  constexpr uint64_t kIndexBytes = 17;  // These two just after doubling, and with their stamps.
  constexpr uint64_t kCountBytes = 10;
  return matrix.expected_rows() * (HeldRowBytes(matrix) + sizeof(Key) + kIndexBytes) +
         (HasPlane(matrix, Plane::kCounts) ? matrix.expected_ids() * kCountBytes : 0);
}

bool HasExpired(const pb::MatrixSpec& matrix, uint16_t pushed_at) {
  const uint32_t limit = matrix.expire_after();
  return limit > 0 && limit<kMaxIdleDays&& static_cast<uint16_t>(matrix.age() - pushed_at)> limit;
}

bool IsPacked(const pb::MatrixSpec& matrix) {
  return matrix.rule() == pb::MatrixSpec::WINDOW_ADAGRAD && matrix.rows() > 0 &&
         matrix.width() == 1 && matrix.init_scale() == 0;
}

bool NumbersItsRows(const pb::MatrixSpec& matrix) {
  if (IsEmbedding(matrix) || UsesAdam(matrix)) return false;
  // Numbers could double the size of narrower dense rows, and an entry must fit in a frame.
  return IsSparse(matrix) || (matrix.init_scale() > 0 && matrix.width() >= 4);
}

uint64_t StepsInDenseWindow(const pb::JobShape& job) {
  if (job.window_rows() == 0 || job.step_rows() == 0) return std::max(job.workers(), 1U);
  return (job.window_rows() + job.step_rows() - 1) / job.step_rows();
}

void DealBands(uint32_t shards, google::protobuf::RepeatedPtrField<pb::MatrixSpec>& matrices) {
  for (pb::MatrixSpec& matrix : matrices) {
    if (UsesAdam(matrix)) matrix.set_band_bits(kBandBits);
  }
  SpreadBands(shards, matrices);
}

void SpreadBands(uint32_t shards, google::protobuf::RepeatedPtrField<pb::MatrixSpec>& matrices) {
  pb::JobShape job;
  job.set_servers(shards);
  std::vector<uint64_t> weights(shards);
  for (pb::MatrixSpec& matrix : matrices) {
    if (!HasBands(matrix)) continue;
    matrix.set_first_shard(std::ranges::min_element(weights) - weights.begin());
    for (ShardId shard = 0; shard < shards; ++shard) {
      weights[shard] += ShardMap(job).RowsIn(matrix, shard) * matrix.width();
    }
  }
}

absl::Status CheckMatrices(const pb::JobShape& job) {
  if (job.servers() == 0 || job.matrices().empty() || job.matrices_size() > kMaxMatrices) {
    return absl::InvalidArgumentError(
        absl::StrCat("a job needs servers, and 1 to ", kMaxMatrices, " matrices"));
  }
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    if (const char* fault = FindFault(matrix, ShardMap(job).shards())) {
      return absl::InvalidArgumentError(absl::StrCat("matrix ", matrix.name(), ": ", fault));
    }
  }
  for (ShardId shard = 0; shard < job.servers(); ++shard) {
    uint64_t bytes = 0;
    for (const pb::MatrixSpec& matrix : job.matrices()) {
      if (UsesAdam(matrix))
        bytes += ShardMap(job).RowsIn(matrix, shard) * (RowBytes(matrix) + sizeof(uint32_t));
    }
    if (bytes <= kMostDenseBytes) continue;
    return absl::InvalidArgumentError(
        absl::StrCat("the matrices under Adam and Shampoo would have ", (bytes >> 20) + 1,
                     " MiB of weights in one shard, and the limit is ", kMostDenseBytes >> 20,
                     ": use more servers, or AdaGrad for a large table"));
  }
  return absl::OkStatus();
}

}  // namespace nightjar
