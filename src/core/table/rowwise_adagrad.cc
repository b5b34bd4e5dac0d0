#include "core/table/rowwise_adagrad.h"

#include <algorithm>

#include "base/vectorize.h"
#include "core/table/arithmetic.h"

namespace nightjar {
namespace {

// Rows are too short for a vectorized loop with its prologue. So they are cut into runs of this
// fixed length, then at most one of half that, and then single values.
constexpr size_t kRunValues = 16;
template <size_t kLength>
using RunLength = std::integral_constant<size_t, kLength>;

template <typename Visit>
[[gnu::always_inline]] inline void ForEachValueRun(size_t width, Visit visit) {
  size_t at = 0;
  for (; at + kRunValues <= width; at += kRunValues) {
    visit(at, RunLength<kRunValues>());
  }
  if (at + kRunValues / 2 <= width) {
    visit(at, RunLength<kRunValues / 2>());
    at += kRunValues / 2;
  }
  for (; at < width; ++at) {
    visit(at, RunLength<1>());
    asm("");  // Keeps this short loop from being vectorized.
  }
}

// Combines a run's lanes in pairs, in the same order for any vector width.
template <typename Value, typename Combine>
[[gnu::always_inline]] inline Value CombineLanes(const Value (&lanes)[kRunValues],
                                                 Combine combine) {
  using Four [[gnu::vector_size(4 * sizeof(Value))]] = Value;
  Four parts[4];
  std::memcpy(parts, lanes, sizeof parts);
  const Four four = combine(combine(parts[0], parts[2]), combine(parts[1], parts[3]));
  return combine(combine(Value{four[0]}, Value{four[2]}), combine(Value{four[1]}, Value{four[3]}));
}

inline float Widened(float value) { return value; }
inline float Widened(uint16_t value) { return FromBfloat16(value); }

// Some consecutive values of one gradient.
template <typename Pushed>
struct GradientPart {
  [[gnu::always_inline]] float operator[](size_t i) const {
    if constexpr (std::is_same_v<Pushed, int8_t>) {
      return static_cast<float>(values[i]) * scale_or_limit;
    } else {
      return Saturate(Widened(values[i]), scale_or_limit);
    }
  }

  [[gnu::always_inline]] float SumOfSquares() const {
    float sum = 0;
    ForEachValueRun(
        size, [&]<size_t kLength>(size_t at, RunLength<kLength>) __attribute__((always_inline)) {
          if constexpr (kLength == 1) {
            sum += (*this)[at] * (*this)[at];
          } else {
            float squares[kRunValues] = {};
#pragma GCC unroll 1  // Or it is not vectorized.
            for (size_t i = 0; i < kLength; ++i) squares[i] = (*this)[at + i] * (*this)[at + i];
            sum += CombineLanes(squares, std::plus());
          }
        });
    return sum;
  }

  const Pushed* values;
  size_t size;
  float scale_or_limit;
};

struct RowStep {
  float size;
  float l2;
  float limit;
  uint32_t seed;
};

template <typename Pushed, typename Stored>
[[gnu::always_inline]] inline void MoveValues(GradientPart<Pushed> gradient, RowStep step,
                                              Stored* values) {
  ForEachValueRun(
      gradient.size, [&]<size_t kLength>(size_t at,
                                         RunLength<kLength>) __attribute__((always_inline)) {
        constexpr uint32_t kGolden = 0x9e3779b9;
        const uint32_t seed = step.seed + static_cast<uint32_t>(at) * kGolden;
#pragma GCC ivdep
#pragma GCC unroll 1
        for (uint32_t i = 0; i < kLength; ++i) {
          const float old = Widened(values[at + i]);
          const float moved =
              Saturate(old - step.size * gradient[at + i] - step.l2 * old, step.limit);
          if constexpr (std::is_same_v<Stored, float>) {
            values[at + i] = moved;
          } else {
            values[at + i] = (std::bit_cast<uint32_t>(moved) + ((seed + i * kGolden) >> 16)) >> 16;
          }
        }
      });
}

}  // namespace

RowwiseAdagrad::RowwiseAdagrad(const pb::MatrixSpec& matrix)
    : width_(matrix.width()),
      biases_(matrix.bias_values()),
      bfloat16_(matrix.bfloat16()),
      rate_{1 / matrix.learning_rate(), std::max(matrix.beta(), kSmallestBeta)},
      bias_rate_(rate_),
      l2_(matrix.l2()),
      largest_value_(kLargestValue),
      largest_squares_(kLargestSquares) {
  if (const float unit = matrix.bias_unit(); unit > 0) {
    bias_rate_ = {rate_.inverse / std::sqrt(unit), rate_.beta / unit};
  }
}

// A root and a division for each row would take as long as all else, so a batch's are taken
// together, between one loop over the gradients and one over the rows.
template <typename Pushed, typename Stored>
[[gnu::always_inline]] inline void RowwiseAdagrad::ApplyAs(std::span<const Update> updates,
                                                           uint64_t seed) const {
  constexpr bool kScaled = std::is_same_v<Pushed, int8_t>;
  using PushedBias = std::conditional_t<kScaled, uint16_t, Pushed>;
  const RowwiseAdagrad rule = *this;  // A write to a row cannot change a copy.
  const size_t others = rule.width_ - rule.biases_;
  const auto biases_of = [&](const Update& update) __attribute__((always_inline)) {
    return GradientPart<PushedBias>{reinterpret_cast<const PushedBias*>(update.gradient),
                                    rule.biases_, rule.largest_gradient_};
  };
  const auto others_of = [&](const Update& update) __attribute__((always_inline)) {
    const PushedBias* rest = biases_of(update).values + rule.biases_;
    return GradientPart<Pushed>{
        reinterpret_cast<const Pushed*>(kScaled ? rest + 1 : rest), others,
        kScaled ? Saturate(Widened(*rest), rule.largest_gradient_ / 128) : rule.largest_gradient_};
  };
  const auto state_of = [&](const Update& update) {
    return reinterpret_cast<EmbeddingState*>(update.row + rule.width_ * sizeof(Stored));
  };
  const float per_bias = 1 / static_cast<float>(std::max<size_t>(rule.biases_, 1));
  const float per_other = 1 / static_cast<float>(std::max<size_t>(others, 1));

  constexpr size_t kBatch = 64;
  for (size_t first = 0; first < updates.size(); first += kBatch) {
    const auto batch = updates.subspan(first, std::min(kBatch, updates.size() - first));
    float steps[kBatch] = {};  // These two hold the sums of squares at first.
    float bias_steps[kBatch] = {};
    uint32_t seeds[kBatch];
    for (size_t i = 0; i < batch.size(); ++i) {
      EmbeddingState& state = *state_of(batch[i]);
      const float added = others_of(batch[i]).SumOfSquares() * per_other;
      const float bias_added = biases_of(batch[i]).SumOfSquares() * per_bias;
      state.squares = steps[i] = std::min(state.squares + added, rule.largest_squares_);
      state.bias_squares = bias_steps[i] =
          std::min(state.bias_squares + bias_added, rule.largest_squares_);
      const uint64_t sums = std::bit_cast<uint32_t>(steps[i] + bias_steps[i]);
      seeds[i] = static_cast<uint32_t>(Mix64(seed + batch[i].key + (sums << 32)));
    }
    const auto step_size = [&](Rate rate, float squares) {
      return rule.share_ / (rate.beta + std::sqrt(squares) * rate.inverse + rule.l2_);
    };
    for (float& step : steps) step = step_size(rule.rate_, step);
    for (float& step : bias_steps) step = step_size(rule.bias_rate_, step);
    for (size_t i = 0; i < batch.size(); ++i) {
      const Update update = batch[i];
      auto* const values = reinterpret_cast<Stored*>(update.row);
      MoveValues(biases_of(update),
                 {bias_steps[i], bias_steps[i] * rule.l2_, rule.largest_value_, seeds[i] << 16},
                 values);
      MoveValues(others_of(update), {steps[i], steps[i] * rule.l2_, rule.largest_value_, seeds[i]},
                 values + rule.biases_);
    }
  }
}

NJ_VECTORIZED void RowwiseAdagrad::Apply(std::span<const Update> updates, Encoding encoding,
                                         TaskClock clock) const {
  const uint64_t seed = Mix64(clock.value());
  const auto apply = [&]<typename Stored>(Stored) __attribute__((always_inline)) {
    if (encoding == Encoding::kInt8) return ApplyAs<int8_t, Stored>(updates, seed);
    if (encoding == Encoding::kBfloat16) return ApplyAs<uint16_t, Stored>(updates, seed);
    ApplyAs<float, Stored>(updates, seed);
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
  for (size_t row = 0; row < rows.size(); ++row, encoded += row_bytes) {
    const float* later = array + rows[std::min(row + 16, rows.size() - 1)] * width;
    __builtin_prefetch(later);
    __builtin_prefetch(later + width - 1);
    const float* values = array + rows[row] * width;
    auto* const halves = reinterpret_cast<uint16_t*>(encoded);
    encoded[row_bytes - 1] = 0;
    for (size_t i = 0; i < biases; ++i) {
      halves[i] = ToBfloat16(*values++);
      asm("");
    }
    int32_t largest = 0;  // Magnitudes rank like their bits.
    const auto larger = [](auto a, auto b) { return a > b ? a : b; };
    ForEachValueRun(
        others, [&]<size_t kLength>(size_t at, RunLength<kLength>) __attribute__((always_inline)) {
          int32_t sizes[kRunValues] = {};
#pragma GCC unroll 1
          for (size_t i = 0; i < kLength; ++i)
            sizes[i] = std::bit_cast<int32_t>(values[at + i]) & INT32_MAX;
          largest = larger(largest, kLength == 1 ? sizes[0] : CombineLanes(sizes, larger));
        });
    // Rounded up, so that the largest value is at most 127 times it.
    const float exact = std::max(std::bit_cast<float>(largest) * (1.0F / 127), kSmallestScale);
    halves[biases] = (std::bit_cast<uint32_t>(exact) + 0xffff) >> 16;
    const float inverse = 1 / FromBfloat16(halves[biases]);
    auto* const multiples = reinterpret_cast<uint8_t*>(halves + biases + 1);
    ForEachValueRun(
        others, [&]<size_t kLength>(size_t at, RunLength<kLength>) __attribute__((always_inline)) {
#pragma GCC ivdep
#pragma GCC unroll 1
          for (size_t i = 0; i < kLength; ++i) {
            multiples[at + i] = std::bit_cast<uint32_t>(values[at + i] * inverse + kRounder);
          }
        });
  }
}

NJ_VECTORIZED bool IsSoundPush(const pb::MatrixSpec& matrix, const Section& section) {
  const EmbeddingPush push(section);
  uint32_t gradients = 0;
  for (const uint8_t mark : push.marks) gradients += mark / kHasGradient;
  const size_t row_bytes = GradientBytes(matrix, section.encoding);
  if (gradients * row_bytes != push.gradients.size()) return false;
  if (section.encoding != Encoding::kInt8) return AllFinite(section.encoding, push.gradients);
  constexpr uint16_t kExponent = 0x7f80;
  const auto halves = AsSpan<uint16_t>(push.gradients);
  bool finite = true;
  for (size_t first = 0; first <= matrix.bias_values(); ++first) {
    for (size_t i = first; i < halves.size(); i += row_bytes / sizeof(uint16_t)) {
      finite &= (halves[i] & kExponent) != kExponent;
    }
  }
  return finite;
}

}  // namespace nightjar
