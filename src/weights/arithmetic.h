// The update rules, on arrays. They use only operations that IEEE 754 rounds exactly, so every
// processor and vector width gives the same bits.
#pragma once

#include <cmath>
#include <span>

#include "protocol/data_frames.h"

namespace nightjar {

// Stored values stop here, at the largest that is also a finite bfloat16.
constexpr float kLargestValue = FromBfloat16(0x7f7f);
constexpr float kLargestSquares = 1e36F;

constexpr float Saturate(float value, float limit = kLargestValue) {
  value = value < limit ? value : limit;
  return value > -limit ? value : -limit;
}

// Window AdaGrad. A value's state is (unshrunk, squares) as of the last closed window, and the sum
// of its gradients in the open one. With D = beta + sqrt(squares) / learning_rate, the value is
// `unshrunk` moved towards zero by l1 / D. That is FTRL-Proximal with z = -D * unshrunk, and plain
// AdaGrad when l1 is 0.
class Adagrad {
 public:
  explicit Adagrad(const pb::MatrixSpec& matrix);

  bool shrinks() const { return l1_ > 0; }
  // Takes in a window's sums for whole rows, laid end to end. A sum of 0 changes nothing.
  void Fold(size_t count, const float* sums, float* unshrunk, float* squares) const;
  // Turns unshrunk values into values, in place: one row, or rows of one value each.
  void Shrink(size_t count, const float* squares, float* values) const;

 private:
  float inverse_rate_;
  float beta_;
  float l1_;
  float l2_;
  size_t width_;
  size_t biases_;
  uint32_t idle_bit_;  // kIdleBit if rows expire, else 0.
};

// Roughly normal, with deviation `scale`.
void FillWithNoise(uint64_t seed, MatrixId matrix, Key key, float scale, std::span<float> values);

// `encoding` is one of the two for floats.
void DecodeFloats(Encoding encoding, const char* encoded, size_t count, float* values);
void EncodeFloats(Encoding encoding, const float* values, size_t count, char* encoded);

bool AllFinite(Encoding encoding, ByteView values);
bool AllZero(ByteView bytes);
// Whether ShardMap gives all these sparse keys to `shard`.
bool AllHashTo(ShardId shard, uint32_t shards, std::span<const Key> keys);
uint32_t HighestRow(std::span<const uint32_t> rows);

// Whether the rules could have produced this.
inline bool IsValue(float x) { return std::abs(x) <= kLargestValue; }
inline bool IsSquares(float x) { return !std::signbit(x) && x <= kLargestSquares; }

}  // namespace nightjar
