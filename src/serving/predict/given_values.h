// How a caller's values become a column's text, in Python and in the service alike.
#pragma once

#include "data/input/encode/learnt_spelling.h"
#include "data/input/encode/values.h"

namespace nightjar {

// The result may lie in `buffer`.
inline absl::StatusOr<std::string_view> SpellGivenWord(uint64_t word, const FieldType& type,
                                                       const pb::ColumnEncoding& encoding,
                                                       SpellingBuffer& buffer) {
  const bool is_item =
      encoding.type() == pb::ColumnEncoding::LIST && encoding.form() != pb::ColumnEncoding::UNNOTED;
  if (encoding.type() != pb::ColumnEncoding::CATEGORY && !is_item) {
    return SpellWord(word, type, buffer);
  }
  return SpellAsLearnt(word, type, encoding, buffer);
}

inline absl::Status CheckTakesLists(const pb::ColumnEncoding& encoding) {
  if (encoding.type() == pb::ColumnEncoding::LIST ||
      encoding.type() == pb::ColumnEncoding::VECTOR || encoding.untyped())
    return absl::OkStatus();
  return absl::InvalidArgumentError("the column " + Excerpt(encoding.source()) +
                                    " takes one value for each row");
}

// Each value decides by itself, so that rows score together as they do one by one.
absl::Status CheckIdsAreWhole(const auto& texts, const pb::ColumnEncoding& encoding) {
  if (!HoldsIntegers(encoding) || !encoding.reads_literals() || encoding.passing()) {
    return absl::OkStatus();
  }
  for (size_t row = 0; row < texts.size(); ++row) {
    if (!IsRounded(texts[row])) continue;
    return absl::InvalidArgumentError(RoundedIdsFault(encoding.source(), texts[row]));
  }
  return absl::OkStatus();
}

}  // namespace nightjar
