#include "weights/row_kernels.h"

#include <cstring>

#include "base/vectorize.h"

namespace nightjar {
namespace {

// Most rows are too short for a vectorized loop with its prologue and remainder. So a row is
// covered by vectors of the largest size that fits, of which the last may overlap the one before.
// `change` turns a vector of `to` into its new value, given the same vector of `from`.
template <size_t kLanes, typename Value, typename Change>
[[gnu::always_inline]] inline void ChangeRow(const Value* from, size_t width, Value* to,
                                             Change change) {
  using Vector [[gnu::vector_size(kLanes * sizeof(Value))]] = Value;
  const auto compute = [&](size_t at, Vector & result) __attribute__((always_inline)) {
    Vector given;
    std::memcpy(&given, from + at, sizeof given);
    std::memcpy(&result, to + at, sizeof result);
    change(given, result);
  };
  Vector last;
  compute(width - kLanes, last);
  for (size_t at = 0; at + kLanes < width; at += kLanes) {
    Vector result;
    compute(at, result);
    std::memcpy(to + at, &result, sizeof result);
    asm("");  // Or the compiler turns a copy's loop back into a call to memcpy.
  }
  std::memcpy(to + width - kLanes, &last, sizeof last);
}

// `from` and `to` give row i's address.
template <typename From, typename To, typename Change>
[[gnu::always_inline]] inline void ChangeRows(size_t count, size_t width, From from, To to,
                                              Change change) {
  constexpr size_t kLanes = 32 / sizeof(*to(0));
  if (width == 1) {
    for (size_t i = 0; i < count; ++i) ChangeRow<1>(from(i), 1, to(i), change);
  } else if (width < 4) {
    for (size_t i = 0; i < count; ++i) ChangeRow<2>(from(i), width, to(i), change);
  } else if (width < kLanes) {
    for (size_t i = 0; i < count; ++i) ChangeRow<4>(from(i), width, to(i), change);
  } else {
    for (size_t i = 0; i < count; ++i) ChangeRow<kLanes>(from(i), width, to(i), change);
  }
}

template <typename Value>
auto Each(ScatteredRows rows) {
  return [rows](size_t i) { return reinterpret_cast<Value*>(rows.rows[i] + rows.offset); };
}

template <typename Value>
auto Each(Value* rows, size_t width) {
  return [rows, width](size_t i) { return rows + i * width; };
}

constexpr auto kCopy = [](const auto& given, auto& held) { held = given; };

}  // namespace

NJ_VECTORIZED void GatherRows(ScatteredRows from, size_t width, float* to) {
  ChangeRows(from.rows.size(), width, Each<float>(from), Each(to, width), kCopy);
}

NJ_VECTORIZED void ScatterRows(const float* from, size_t width, ScatteredRows to) {
  ChangeRows(to.rows.size(), width, Each(from, width), Each<float>(to), kCopy);
}

NJ_VECTORIZED void AddToRows(const float* from, size_t width, float limit, ScatteredRows to) {
  ChangeRows(
      to.rows.size(), width, Each(from, width),
      Each<float>(to), [limit](const auto& given, auto& held) __attribute__((always_inline)) {
        held += given;
        held = held < limit ? held : limit;
        held = held > -limit ? held : -limit;
      });
}

NJ_VECTORIZED void AddToRows(const uint64_t* from, size_t width, ScatteredRows to) {
  ChangeRows(to.rows.size(), width, Each(from, width), Each<uint64_t>(to),
             [](const auto& given, auto& held) { held += given; });
}

}  // namespace nightjar
