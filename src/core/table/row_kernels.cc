#include "core/table/row_kernels.h"

#include <absl/container/fixed_array.h>

#include <cstring>

#include "base/vectorize.h"
#include "core/table/arithmetic.h"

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

// A shard's rows are too far apart for the processor to see a stream in them.
template <typename Value>
auto Each(Value* array, size_t width, std::span<const uint32_t> rows) {
  return [=](size_t i) {
    const Value* later = array + rows[std::min(i + 16, rows.size() - 1)] * width;
    __builtin_prefetch(later);
    __builtin_prefetch(later + width - 1);
    return array + rows[i] * width;
  };
}

NJ_VECTORIZED void Pick(const float* array, std::span<const uint32_t> rows, size_t width,
                        float* to) {
  ChangeRows(rows.size(), width, Each(array, width, rows), Each(to, width), kCopy);
}

NJ_VECTORIZED void Put(const float* from, size_t width, std::span<const uint32_t> rows,
                       float* array) {
  ChangeRows(rows.size(), width, Each(from, width), Each(array, width, rows), kCopy);
}

// Hands `visit` a few rows at a time, with room for their floats and their offset as bfloat16.
template <typename Visit>
void ForEachRun(std::span<const uint32_t> rows, size_t width, Visit visit) {
  constexpr size_t kValues = 4096;
  const size_t run = std::max<size_t>(kValues / width, 1);
  absl::FixedArray<float, kValues> floats(run * width);
  for (size_t first = 0; first < rows.size(); first += run) {
    visit(rows.subspan(first, std::min(run, rows.size() - first)), floats.data(),
          first * width * sizeof(uint16_t));
  }
}

size_t FloatsIn(size_t width, Encoding encoding) {
  return width * ValueBytes(encoding) / sizeof(float);
}

}  // namespace

NJ_VECTORIZED void GatherRows(ScatteredRows from, size_t width, float* to) {
  ChangeRows(from.rows.size(), width, Each<float>(from), Each(to, width), kCopy);
}

NJ_VECTORIZED void GatherBytes(ScatteredRows from, size_t bytes, char* to) {
  const size_t width = bytes / sizeof(uint16_t);
  ChangeRows(from.rows.size(), width, Each<uint16_t>(from),
             Each(reinterpret_cast<uint16_t*>(to), width), kCopy);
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

NJ_VECTORIZED void AddToRows(Encoding encoding, const char* integers, size_t width,
                             ScatteredRows to) {
  const auto* from = reinterpret_cast<const uint64_t*>(integers);
  absl::FixedArray<uint64_t, 2048> wide(encoding == Encoding::kInt32 ? to.rows.size() * width : 0);
  if (!wide.empty()) {
    std::copy_n(reinterpret_cast<const int32_t*>(integers), wide.size(), wide.data());
    from = wide.data();
  }
  ChangeRows(to.rows.size(), width, Each(from, width), Each<uint64_t>(to),
             [](const auto& given, auto& held) { held += given; });
}

void EncodeRows(const void* array, std::span<const uint32_t> rows, size_t width, Encoding encoding,
                void* encoded) {
  const auto* values = static_cast<const float*>(array);
  if (encoding != Encoding::kBfloat16)
    return Pick(values, rows, FloatsIn(width, encoding), static_cast<float*>(encoded));
  ForEachRun(rows, width, [&](std::span<const uint32_t> run, float* floats, size_t offset) {
    Pick(values, run, width, floats);
    EncodeFloats(encoding, floats, run.size() * width, static_cast<char*>(encoded) + offset);
  });
}

void DecodeRows(const void* encoded, size_t width, Encoding encoding,
                std::span<const uint32_t> rows, void* array) {
  auto* values = static_cast<float*>(array);
  if (encoding != Encoding::kBfloat16)
    return Put(static_cast<const float*>(encoded), FloatsIn(width, encoding), rows, values);
  ForEachRun(rows, width, [&](std::span<const uint32_t> run, float* floats, size_t offset) {
    DecodeFloats(encoding, static_cast<const char*>(encoded) + offset, run.size() * width, floats);
    Put(floats, width, run, values);
  });
}

}  // namespace nightjar
