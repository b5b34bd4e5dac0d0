#include "core/table/rowwise_adagrad.h"

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "base/vectorize.h"
#include "core/table/arithmetic.h"
#include "core/table/coarse_push.h"

namespace nightjar {
namespace {

// What is computed once for each row, such as a division, is done for this many rows together.
constexpr size_t kRowsAtOnce = 64;

template <typename Value, size_t kLength>
struct LanesOf {
  using Type [[gnu::vector_size(kLength * sizeof(Value))]] = Value;
};
template <typename Value, size_t kLength>
using RunOf = typename LanesOf<Value, kLength>::Type;
template <size_t kLength>
using RunLength = std::integral_constant<size_t, kLength>;

// Rows are too short for a vectorized loop with its prologue. So they are cut into runs of fixed
// lengths, which are the same on every processor.
template <typename Visit>
[[gnu::always_inline]] inline void ForEachValueRun(size_t width, Visit visit) {
  size_t at = 0;
  for (; at + 16 <= width; at += 16) visit(at, RunLength<16>());
  if (at == width) [[likely]]
    return;
  for (; at + 4 <= width; at += 4) visit(at, RunLength<4>());
  for (; at < width; ++at) visit(at, RunLength<1>());
}

// With AVX2, GCC would convert a run of 16 value by value. So arithmetic takes it in two halves.
constexpr size_t kHalfRun = 8;

template <typename Visit>
[[gnu::always_inline]] inline void ForEachHalfRun(size_t width, Visit visit) {
  ForEachValueRun(
      width, [&]<size_t kLength>(size_t at, RunLength<kLength> length)
                 __attribute__((always_inline)) {
                   if constexpr (kLength > kHalfRun) {
                     visit(at, RunLength<kHalfRun>());
                     visit(at + kHalfRun, RunLength<kHalfRun>());
                   } else {
                     visit(at, length);
                   }
                 });
}

// GCC makes one instruction of this, and several of __builtin_convertvector.
template <typename Narrow, typename Wide, size_t... kLanes>
[[gnu::always_inline]] inline void WidenLanes(const Narrow& narrow, Wide& wide,
                                              std::index_sequence<kLanes...> /*lanes*/) {
  wide = Wide{narrow[kLanes]...};
}

template <size_t kLength, typename Value>
[[gnu::always_inline]] inline void LoadRun(const Value* values, RunOf<float, kLength>& run) {
  RunOf<Value, kLength> given;
  std::memcpy(&given, values, sizeof given);
  if constexpr (std::is_same_v<Value, int8_t>) {
    RunOf<int32_t, kLength> wide;
    WidenLanes(given, wide, std::make_index_sequence<kLength>());
    run = __builtin_convertvector(wide, RunOf<float, kLength>);
  } else if constexpr (std::is_same_v<Value, uint16_t>) {
    RunOf<uint32_t, kLength> bits;
    WidenLanes(given, bits, std::make_index_sequence<kLength>());
    bits <<= 16;
    std::memcpy(&run, &bits, sizeof run);
  } else {
    run = given;
  }
}

// Combines a run's halves, and so on down to one lane. `combine` changes its first argument.
template <typename Value, size_t kLength, typename Combine>
[[gnu::always_inline]] inline Value CombineLanes(const RunOf<Value, kLength>& run,
                                                 Combine combine) {
  if constexpr (kLength == 1) {
    return run[0];
  } else if constexpr (kLength == 4) {
    RunOf<Value, 4> all = run;
    combine(all, __builtin_shufflevector(all, all, 2, 3, 0, 1));
    combine(all, __builtin_shufflevector(all, all, 1, 0, 3, 2));
    return all[0];
  } else {
    RunOf<Value, kLength / 2> low;
    RunOf<Value, kLength / 2> high;
    std::memcpy(&low, &run, sizeof low);
    std::memcpy(&high, reinterpret_cast<const char*>(&run) + sizeof low, sizeof high);
    combine(low, high);
    return CombineLanes<Value, kLength / 2>(low, combine);
  }
}

template <typename Pushed>
[[gnu::always_inline]] inline float SumOfSquares(const Pushed* values, size_t size, float scale) {
  float sum = 0;
  ForEachValueRun(
      size, [&]<size_t kLength>(size_t at, RunLength<kLength>) __attribute__((always_inline)) {
        constexpr size_t kPart = std::min(kLength, kHalfRun);
        RunOf<float, kPart> runs[kLength / kPart];
#pragma GCC unroll 2
        for (size_t i = 0; i < kLength / kPart; ++i) {
          LoadRun<kPart>(values + at + i * kPart, runs[i]);
          runs[i] *= scale;
          runs[i] *= runs[i];
        }
        if constexpr (kLength > kPart) runs[0] += runs[1];
        sum += CombineLanes<float, kPart>(
            runs[0], [](auto& a, const auto& b) __attribute__((always_inline)) { a += b; });
      });
  return sum;
}

// No step can make a value overflow: it is at most the learning rate times the root of the width.
template <typename Pushed, typename Stored>
[[gnu::always_inline]] inline void MoveValues(const Pushed* gradient, size_t size, float step,
                                              float decay, uint32_t seed, Stored* values) {
  // The values of a row draw numbers that lie evenly apart.
  constexpr uint32_t kGolden = 0x9e3779b9;
  static constexpr auto kOffsets = [] {
    std::array<uint32_t, kHalfRun> offsets{};
    for (uint32_t i = 0; i < offsets.size(); ++i) offsets[i] = i * kGolden;
    return offsets;
  }();
  ForEachHalfRun(
      size, [&]<size_t kLength>(size_t at, RunLength<kLength>) __attribute__((always_inline)) {
        RunOf<float, kLength> pushed;
        RunOf<float, kLength> run;
        LoadRun<kLength>(gradient + at, pushed);
        LoadRun<kLength>(values + at, run);
        run -= step * pushed + decay * run;
        if constexpr (std::is_same_v<Stored, float>) {
          std::memcpy(values + at, &run, sizeof run);
        } else {
          RunOf<uint32_t, kLength> bits;
          RunOf<uint32_t, kLength> draws;
          std::memcpy(&bits, &run, sizeof bits);
          std::memcpy(&draws, kOffsets.data(), sizeof draws);
          draws += seed + static_cast<uint32_t>(at) * kGolden;
          const auto rounded =
              __builtin_convertvector((bits + (draws >> 16)) >> 16, RunOf<uint16_t, kLength>);
          std::memcpy(values + at, &rounded, sizeof rounded);
        }
      });
}

inline float Widened(float value) { return value; }
inline float Widened(uint16_t value) { return FromBfloat16(value); }

}  // namespace

RowwiseAdagrad::RowwiseAdagrad(const pb::MatrixSpec& matrix)
    : width_(matrix.width()),
      biases_(matrix.bias_values()),
      bfloat16_(matrix.bfloat16()),
      rate_{1 / matrix.learning_rate(), std::max(matrix.beta(), kSmallestBeta)},
      bias_rate_(rate_),
      l2_(matrix.l2()),
      largest_squares_(kLargestSquares) {
  if (const float unit = matrix.bias_unit(); unit > 0) {
    bias_rate_ = {rate_.inverse / std::sqrt(unit), rate_.beta / unit};
  }
  bias_rate_.rare_squares = matrix.schedule().rare_squares();
  rate_.rare_squares =
      bias_rate_.rare_squares / static_cast<float>(std::max<size_t>(width_ - biases_, 1));
}

void RowwiseAdagrad::SetLateShare(float share) {
  rate_.damping = share * static_cast<float>(width_ - biases_);  // Its sum is of mean squares.
  bias_rate_.damping = share;
}

template <typename Pushed, typename Stored>
[[gnu::always_inline]] inline void RowwiseAdagrad::ApplyAs(size_t width, size_t biases,
                                                           std::span<const Update> updates,
                                                           uint64_t seed) const {
  constexpr bool kScaled = std::is_same_v<Pushed, int8_t>;
  using PushedBias = std::conditional_t<kScaled, uint16_t, Pushed>;
  const RowwiseAdagrad rule = *this;  // A write to a row cannot change a copy.
  const size_t count = updates.size();
  const size_t others = width - biases;
  const auto biases_of = [&](size_t i) {
    return reinterpret_cast<const PushedBias*>(updates[i].gradient);
  };
  const auto others_of = [&](size_t i) {
    return reinterpret_cast<const Pushed*>(biases_of(i) + biases + (kScaled ? 1 : 0));
  };
  const auto values_of = [&](size_t i) { return reinterpret_cast<Stored*>(updates[i].row); };
  const auto state_of = [&](size_t i) {
    return reinterpret_cast<EmbeddingState*>(values_of(i) + width);
  };

  float scales[kMostUpdates];
  float squares[kMostUpdates] = {};
  uint64_t keys[kMostUpdates] = {};
  const float per_other = 1 / static_cast<float>(std::max<size_t>(others, 1));
  for (size_t i = 0; i < count; ++i) {
    float scale = kScaled ? Saturate(Widened(biases_of(i)[biases]), rule.largest_gradient_) : 1;
    float sum = SumOfSquares(others_of(i), others, scale);
    while (sum > kLargestSquares) [[unlikely]] {
        sum = SumOfSquares(others_of(i), others, scale /= 1024);
      }
    state_of(i)->squares = squares[i] =
        std::min(state_of(i)->squares + sum * per_other, rule.largest_squares_);
    scales[i] = scale;
    keys[i] = updates[i].key;
  }
  float steps[kMostUpdates];
  uint32_t seeds[kMostUpdates];
  for (size_t i = 0; i < kMostUpdates; ++i) {
    steps[i] = rule.StepSize(/*of_bias=*/false, squares[i]);
    seeds[i] = Mix64(seed + keys[i] + (uint64_t{std::bit_cast<uint32_t>(squares[i])} << 32));
  }
  for (size_t i = 0; i < count; ++i) {
    MoveValues(others_of(i), others, steps[i] * scales[i], steps[i] * rule.l2_, seeds[i],
               values_of(i) + biases);
  }
  if (biases == 0) return;

  float pushed[kMostUpdates] = {};
  for (size_t i = 0; i < count; ++i) pushed[i] = Widened(*biases_of(i));
  for (float& gradient : pushed) gradient = Saturate(gradient, rule.largest_gradient_);
  // These sums stay below the largest, since they stop growing at 2^24 times their terms.
  for (size_t i = 0; i < count; ++i)
    squares[i] = state_of(i)->bias_squares += pushed[i] * pushed[i];
  for (size_t i = 0; i < kMostUpdates; ++i) {
    const float step = rule.StepSize(/*of_bias=*/true, squares[i]);
    pushed[i] *= step;
    steps[i] = step * rule.l2_;
  }
  for (size_t i = 0; i < count; ++i) {
    Stored& bias = *values_of(i);
    const float moved = Widened(bias) - (pushed[i] + steps[i] * Widened(bias));
    if constexpr (std::is_same_v<Stored, float>) {
      bias = moved;
    } else {
      bias = (std::bit_cast<uint32_t>(moved) + (seeds[i] & 0xffff)) >> 16;
    }
  }
}

NJ_VECTORIZED void RowwiseAdagrad::Apply(std::span<const Update> updates, Encoding encoding,
                                         TaskClock clock) const {
  if (updates.empty()) return;
  const uint64_t seed = Mix64(clock.value());
  // A deep model's usual row. With constant sizes, it has no loops.
  if (encoding == Encoding::kInt8 && bfloat16_ && width_ == 17 && biases_ == 1) {
    return ApplyAs<int8_t, uint16_t>(17, 1, updates, seed);
  }
  const auto apply = [&]<typename Stored>(Stored) __attribute__((always_inline)) {
    if (encoding == Encoding::kInt8) return ApplyAs<int8_t, Stored>(width_, biases_, updates, seed);
    if (encoding == Encoding::kBfloat16)
      return ApplyAs<uint16_t, Stored>(width_, biases_, updates, seed);
    ApplyAs<float, Stored>(width_, biases_, updates, seed);
  };
  bfloat16_ ? apply(uint16_t{}) : apply(float{});
}

NJ_VECTORIZED void EncodeInt8Rows(const pb::MatrixSpec& matrix, const float* array,
                                  std::span<const uint32_t> rows, char* encoded) {
  constexpr float kSmallestScale = 1e-30F;  // Its inverse is finite.
  constexpr float kRounder = 0x1.8p23F;     // Adding it leaves the nearest integer in the low bits.
  const size_t width = matrix.width();
  const size_t biases = matrix.bias_values();
  const size_t others = width - biases;
  const size_t row_bytes = GradientBytes(matrix, Encoding::kInt8);
  for (size_t first = 0; first < rows.size(); first += kRowsAtOnce) {
    const size_t count = std::min(kRowsAtOnce, rows.size() - first);
    int32_t largest[kRowsAtOnce] = {};  // Magnitudes rank like their bits.
    for (size_t i = 0; i < count; ++i) {
      const float* later = array + rows[std::min(first + i + kRowsAtOnce, rows.size() - 1)] * width;
      __builtin_prefetch(later);
      __builtin_prefetch(later + width - 1);
      const float* values = array + rows[first + i] * width + biases;
      const auto raise = [](auto& a, const auto& b) __attribute__((always_inline)) {
        a = a > b ? a : b;
      };
      int32_t most = 0;
      ForEachValueRun(
          others, [&]<size_t kLength>(size_t at, RunLength<kLength>)
                      __attribute__((always_inline)) {
                        RunOf<int32_t, kLength> bits;
                        std::memcpy(&bits, values + at, sizeof bits);
                        bits &= INT32_MAX;
                        raise(most, CombineLanes<int32_t, kLength>(bits, raise));
                      });
      largest[i] = most;
    }
    uint16_t scales[kRowsAtOnce];
    float inverses[kRowsAtOnce];
    for (size_t i = 0; i < kRowsAtOnce; ++i) {
      // Rounded up, so that the largest value is at most 127 times it.
      const float exact = std::bit_cast<float>(largest[i]) * (1.0F / 127) + kSmallestScale;
      scales[i] = (std::bit_cast<uint32_t>(exact) + 0xffff) >> 16;
      inverses[i] = 1 / FromBfloat16(scales[i]);
    }
    for (size_t i = 0; i < count; ++i, encoded += row_bytes) {
      const float* values = array + rows[first + i] * width;
      auto* halves = reinterpret_cast<uint16_t*>(encoded);
      encoded[row_bytes - 1] = 0;
      if (biases > 0) *halves++ = ToBfloat16(*values++);
      *halves++ = scales[i];
      ForEachValueRun(
          others, [&]<size_t kLength>(size_t at,
                                      RunLength<kLength>) __attribute__((always_inline)) {
            RunOf<float, kLength> run;
            LoadRun<kLength>(values + at, run);
            run = run * inverses[i] + kRounder;
            RunOf<uint32_t, kLength> bits;
            std::memcpy(&bits, &run, sizeof bits);
            const auto narrower = __builtin_convertvector(bits, RunOf<uint16_t, kLength>);
            const auto multiples = __builtin_convertvector(narrower, RunOf<uint8_t, kLength>);
            std::memcpy(reinterpret_cast<char*>(halves) + at, &multiples, sizeof multiples);
          });
    }
  }
}

NJ_VECTORIZED void WidenRows(std::span<char* const> rows, size_t width, float* to) {
  for (const char* row : rows) {
    // Each shard's reply is a stream, and there are more than the processor can follow.
    Prefetch(row, 2 * kCacheLine);
    Prefetch(to, 32 * width, width);
    ForEachValueRun(
        width, [&]<size_t kLength>(size_t at, RunLength<kLength>) __attribute__((always_inline)) {
          RunOf<float, kLength> run;
          LoadRun<kLength>(reinterpret_cast<const uint16_t*>(row) + at, run);
          std::memcpy(to + at, &run, sizeof run);
        });
    to += width;
  }
}

NJ_VECTORIZED bool IsSoundPush(const pb::MatrixSpec& matrix, const Section& section) {
  if (section.encoding == Encoding::kCoarse) return CoarsePushReader(matrix, section).IsSound();
  const EmbeddingPush push(section);
  uint32_t gradients = 0;
  for (const uint8_t mark : push.marks) gradients += mark / kHasGradient;
  const size_t row_bytes = GradientBytes(matrix, section.encoding);
  if (gradients * row_bytes != push.gradients.size()) return false;
  if (section.encoding != Encoding::kInt8) return AllFinite(section.encoding, push.gradients);
  return RowsBeginFinite(push.gradients, row_bytes, matrix.bias_values() + 1);
}

}  // namespace nightjar
