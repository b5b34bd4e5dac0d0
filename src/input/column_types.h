// Tells from a sample of a column's values what it holds, and how best to bucket its numbers.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/schema.pb.h"

namespace nightjar {

// Among many different numbers, so few words, such as - or unknown, stand for absent ones.
inline constexpr size_t kMostPlaceholders = 3;

struct ColumnSample {
  std::string_view name;
  std::span<const std::string> values;
  std::span<const float> labels;  // One for each value.
  double rows = 0;                // Estimated, in the whole input.
};

enum class ColumnKind {
  kCategory,
  kFlag,
  kNumber,
  kNumberAndCategory,  // Whole numbers whose size matters, but which may be codes too.
  kTimestamp,
};

ColumnKind InferKind(const ColumnSample& column);

// The word that a category has in place of empty values, if any. A data frame turns it into NaN.
std::string FindEmptySpelling(const ColumnSample& column);

struct TimeForm {
  pb::ColumnEncoding::Digits digits = pb::ColumnEncoding::EPOCH;
  bool has_hours = true;
  bool has_weekdays = true;
  bool written = false;  // With punctuation, so that it can be nothing else.
};

// The form under which nearly all of the values are plausible times, if there is one.
std::optional<TimeForm> FindTimeForm(const ColumnSample& column);

// Whether the times fall on one weekday or on two in a row, as those of one night's log do.
bool IsOneDay(const ColumnSample& column, pb::ColumnEncoding::Digits digits);

// Bounds that divide the crowded powers of two into slices with about equal shares of the rows.
std::vector<double> ChooseCuts(const ColumnSample& column);

}  // namespace nightjar
