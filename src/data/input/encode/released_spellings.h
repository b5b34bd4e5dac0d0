// Releases 0.4.0 and 0.5.0 let later nights guess which text a typed number stands for. Models keep
// those guesses, so that they score as they did. No night adds to them, and a new series has none.
#pragma once

#include <algorithm>

#include "data/input/encode/column_encoder.h"

namespace nightjar {

inline constexpr char kListedNan[] = "nan";  // The entry of `written_numbers` for a float's NaN.

// The text that the model lists for a typed number, such as 007 for 7, or null. An empty text means
// that the files had several, so that the typed number is refused.
inline const std::string* ListedTextOf(std::string_view typed, const pb::ColumnEncoding& encoding) {
  const auto& listed = encoding.written_numbers();
  const auto found = std::partition_point(
      listed.begin(), listed.end(), [&](const auto& number) { return number.typed() < typed; });
  return found == listed.end() || found->typed() != typed ? nullptr : &found->text();
}

// Whether a typed number of this many digits is not filled with zeros up to `written_digits`.
inline bool HasPlainLength(size_t digits, const pb::ColumnEncoding& encoding) {
  return digits < 64 && (encoding.plain_lengths() >> digits & 1) != 0;
}

// Up to 0.5.0, Parquet's 128-bit integers were read as their 16 bytes. A category or list of that
// time goes on doing so, unless it has learnt numbers.
inline bool KeepsInt128Bytes(const pb::ColumnEncoding& encoding) {
  const bool holds_texts = encoding.type() == pb::ColumnEncoding::CATEGORY ||
                           encoding.type() == pb::ColumnEncoding::LIST;
  return holds_texts && !encoding.reads_int128() && !HasWholeSpelling(encoding) &&
         !encoding.of_numbers() && !encoding.added() && !HoldsNumbers(encoding);
}

// For a warm start: drops what only those releases' training read, and moves NaN to its own field.
inline void UpgradeSpellings(pb::ColumnEncoding& encoding) {
  encoding.clear_seen_numbers();
  auto& listed = *encoding.mutable_written_numbers();
  const auto nan = std::ranges::find(listed, kListedNan, &pb::ColumnEncoding::WrittenNumber::typed);
  if (nan == listed.end()) return;
  encoding.set_nan_text(nan->text());
  listed.erase(nan);
}

}  // namespace nightjar
