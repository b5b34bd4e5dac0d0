#include "core/table/arithmetic.h"

#include <algorithm>

#include "base/vectorize.h"
#include "core/table/idleness.h"
#include "core/table/matrix_spec.h"

namespace nightjar {
namespace {

template <typename Bits>
[[gnu::always_inline]] inline bool NoneHasAll(ByteView values, Bits mask) {
  Bits highest = 0;
  for (const Bits bits : AsSpan<Bits>(values)) highest = std::max<Bits>(highest, bits & mask);
  return highest != mask;
}

}  // namespace

Adagrad::Adagrad(const pb::MatrixSpec& matrix)
    : inverse_rate_(1 / matrix.learning_rate()),
      beta_(std::max(matrix.beta(), kSmallestBeta)),
      l1_(matrix.bias_values() < matrix.width() ? matrix.l1() : 0),
      l2_(matrix.l2()),
      width_(matrix.width()),
      biases_(matrix.bias_values()),
      bias_unit_(matrix.bias_unit() > 0 && biases_ > 0 ? matrix.bias_unit() : 1),
      idle_bit_(MarksIdleness(matrix) ? kIdleBit : 0),
      most_traces_(MarksIdleness(matrix) ? 1e4F * kTrace : 0) {}

NJ_VECTORIZED void Adagrad::Fold(size_t count, const float* __restrict sums,
                                 float* __restrict unshrunk, float* __restrict squares) const {
  const Adagrad rule = *this;
  const auto fold = [&](size_t begin, size_t end, auto shrinks) {
    for (size_t i = begin; i < end; ++i) rule.FoldOne<shrinks>(sums[i], unshrunk[i], squares[i]);
  };
  if (!shrinks() && bias_unit_ == 1) return fold(0, count, std::false_type());
  Adagrad of_bias = rule;
  of_bias.inverse_rate_ /= std::sqrt(bias_unit_);
  of_bias.beta_ /= bias_unit_;
  const size_t run = biases_ > 0 ? width_ : count;
  for (size_t first = 0; first < count; first += run) {
    for (size_t i = first; i < first + biases_; ++i) {
      of_bias.FoldOne<false>(sums[i], unshrunk[i], squares[i]);
    }
    fold(first + biases_, first + run, std::true_type());
  }
}

NJ_VECTORIZED void Adagrad::Shrink(size_t count, const float* __restrict squares,
                                   float* __restrict values) const {
  if (!shrinks()) return;
  const Adagrad rule = *this;
  for (size_t i = biases_; i < count; ++i) {
    const float divisor = rule.beta_ + std::sqrt(squares[i]) * rule.inverse_rate_;
    values[i] -= Saturate(values[i], rule.l1_ / divisor);
  }
}

NJ_VECTORIZED void DrawNoise(uint64_t noise_seed, Key key, float scale, std::span<float> values) {
  // The sum of four uniform 16-bit numbers has this mean and deviation.
  constexpr int kMean = 2 * 0xffff;
  constexpr float kDeviation = 37837.23F;
  const uint64_t row = Mix64(noise_seed ^ key);
  for (size_t i = 0; i < values.size(); ++i) {
    constexpr uint64_t kEvenParts = 0x0000ffff0000ffff;
    const uint64_t parts = Mix64(row + i);
    const uint64_t pairs = (parts & kEvenParts) + (parts >> 16 & kEvenParts);
    const auto sum = static_cast<int>(pairs + (pairs >> 32));
    values[i] = static_cast<float>(sum - kMean) * (scale / kDeviation);
  }
}

NJ_VECTORIZED void DecodeFloats(Encoding encoding, const char* encoded, size_t count,
                                float* values) {
  if (encoding != Encoding::kBfloat16) {
    if (count > 0) std::memcpy(values, encoded, count * sizeof(float));
    return;
  }
  const auto* halves = reinterpret_cast<const uint16_t*>(encoded);
  for (size_t i = 0; i < count; ++i) values[i] = FromBfloat16(halves[i]);
}

NJ_VECTORIZED void EncodeFloats(Encoding encoding, const float* values, size_t count,
                                char* encoded) {
  if (encoding != Encoding::kBfloat16) {
    if (count > 0) std::memcpy(encoded, values, count * sizeof(float));
    return;
  }
  auto* halves = reinterpret_cast<uint16_t*>(encoded);
  for (size_t i = 0; i < count; ++i) halves[i] = ToBfloat16(values[i]);
}

NJ_VECTORIZED bool AllFinite(Encoding encoding, ByteView values) {
  if (encoding == Encoding::kFloat32) return NoneHasAll<uint32_t>(values, 0x7f800000);
  return IsInteger(encoding) || NoneHasAll<uint16_t>(values, 0x7f80);
}

bool AllZero(ByteView bytes) {
  return bytes.empty() ||
         (bytes[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

// Vector units cannot divide. But times the inverse of its odd part, and rotated by its power of
// two, a multiple of `shards` becomes its quotient, and any other number something larger.
NJ_VECTORIZED bool AllHashTo(ShardId shard, uint32_t shards, std::span<const Key> keys) {
  const int twos = std::countr_zero(shards);
  const uint64_t odd = shards >> twos;
  uint64_t inverse = odd;
  for (int bits = 3; bits < 64; bits *= 2) inverse *= 2 - odd * inverse;
  const uint64_t rest = shard.value();
  uint64_t largest = 0;
  for (const Key key : keys) {
    const uint64_t product = (Mix64(key) - rest) * inverse;
    largest = std::max(largest, product >> twos | product << 1 << (63 - twos));
  }
  return largest <= (UINT64_MAX - rest) / shards;
}

NJ_VECTORIZED bool AllSlotsIn(ShardId shard, uint32_t shards, std::span<const Key> keys) {
  uint32_t differs = 0;
  for (const Key key : keys) differs |= ShardOfSlot(SlotOf(key), shards) ^ shard.value();
  return differs == 0;
}

NJ_VECTORIZED uint32_t HighestRow(std::span<const uint32_t> rows) {
  uint32_t highest = 0;
  for (const uint32_t row : rows) highest = std::max(highest, row);
  return highest;
}

}  // namespace nightjar
