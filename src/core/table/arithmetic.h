// The update rules, on arrays. They use only operations that IEEE 754 rounds exactly, so every
// processor and vector width gives the same bits.
#pragma once

#include <cmath>
#include <span>

#include "core/protocol/data_frames.h"

namespace nightjar {

// Stored values stop here, at the largest that is also a finite bfloat16.
constexpr float kLargestValue = FromBfloat16(0x7f7f);
constexpr float kLargestSquares = 1e36F;
constexpr float kSmallestBeta = 1e-12F;  // Keeps 0 / 0 out of AdaGrad.

constexpr float Saturate(float value, float limit = kLargestValue) {
  value = value < limit ? value : limit;
  return value > -limit ? value : -limit;
}

// Window AdaGrad. A value's state is (unshrunk, squares) as of the last closed window, and the sum
// of its gradients in the open one. With D = beta + sqrt(squares) / learning_rate, the value is
// `unshrunk` moved towards zero by l1 / D. That is FTRL-Proximal with z = -D * unshrunk, and plain
// AdaGrad when l1 is 0. Where a row's biases have a unit of their own, so have their rate and beta.
class Adagrad {
 public:
  explicit Adagrad(const pb::MatrixSpec& matrix);

  float l1() const { return l1_; }
  float l2() const { return l2_; }
  bool shrinks() const { return l1_ > 0; }
  float Divisor(float squares) const { return beta_ + std::sqrt(squares) * inverse_rate_; }
  // How far a gradient of 1 moves a value that has these squares.
  float StepSize(float squares) const { return 1 / (Divisor(squares) + l2_); }
  // Takes in a window's sums for whole rows, laid end to end. A sum of 0 changes nothing.
  void Fold(size_t count, const float* sums, float* unshrunk, float* squares) const;
  // The same for one value, to which l1 applies if `kShrinks`. For loops that are vectorized.
  template <bool kShrinks>
  [[gnu::always_inline]] void FoldOne(float sum, float& unshrunk, float& squares) const {
    sum = Saturate(sum, largest_sum_);
    const float new_squares = Saturate(squares + sum * sum, largest_squares_);
    const float divisor = beta_ + std::sqrt(new_squares) * inverse_rate_;
    const float decay = std::abs(sum) > most_traces_ ? l2_ : 0;
    float pull = sum + decay * unshrunk;
    if constexpr (kShrinks) {
      const float old_divisor = beta_ + std::sqrt(squares) * inverse_rate_;
      pull += (divisor - old_divisor) * Saturate(unshrunk, l1_ / old_divisor);
    }
    unshrunk = Saturate(unshrunk - pull / (divisor + decay), largest_value_);
    const uint32_t cleared = sum != 0 ? idle_bit_ : 0;
    squares = std::bit_cast<float>(std::bit_cast<uint32_t>(new_squares) & ~cleared);
  }
  // Turns unshrunk values into values, in place: one row, or rows of one value each.
  void Shrink(size_t count, const float* squares, float* values) const;

 private:
  // A window's sum may overflow to infinity, which finite pushes never turn into NaN. It is cut
  // before it is squared. With constant limits, GCC would use many masks instead of min and max.
  float largest_sum_ = 1e15F;
  float largest_squares_ = kLargestSquares;
  float largest_value_ = kLargestValue;

  float inverse_rate_;
  float beta_;
  float l1_;
  float l2_;
  size_t width_;
  size_t biases_;
  float bias_unit_;
  uint32_t idle_bit_;  // kIdleBit if rows expire, else 0.
  float most_traces_;  // A sum of kTrace has no gradient to hold against L2, so it brings none.
};

// Roughly normal, with deviation `scale`.
void DrawNoise(uint64_t noise_seed, Key key, float scale, std::span<float> values);
constexpr uint64_t NoiseSeedOfPlace(uint64_t job_seed, MatrixId matrix) {
  return Mix64(Mix64(job_seed) + matrix + 1);
}
// For noise that a worker pushes. That of untouched rows is in noise.h.
inline void FillWithNoise(uint64_t seed, MatrixId matrix, Key key, float scale,
                          std::span<float> values) {
  DrawNoise(NoiseSeedOfPlace(seed, matrix), key, scale, values);
}

// `encoding` is one of those for floats.
void DecodeFloats(Encoding encoding, const char* encoded, size_t count, float* values);
void EncodeFloats(Encoding encoding, const float* values, size_t count, char* encoded);

bool AllFinite(Encoding encoding, ByteView values);
bool AllZero(ByteView bytes);
// Whether ShardMap gives all these sparse keys to `shard`.
bool AllHashTo(ShardId shard, uint32_t shards, std::span<const Key> keys);
bool AllSlotsIn(ShardId shard, uint32_t shards, std::span<const Key> keys);  // For embeddings.
uint32_t HighestRow(std::span<const uint32_t> rows);

// Whether the rules could have produced this.
inline bool IsValue(float x) { return std::abs(x) <= kLargestValue; }
inline bool IsSquares(float x) { return !std::signbit(x) && x <= kLargestSquares; }

}  // namespace nightjar
