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
  pb::ColumnEncoding::Comma comma = pb::ColumnEncoding::UNCLEAR;
};

enum class ColumnKind {
  kCategory,
  kFlag,
  kNumber,
  kNumberAndCategory,  // Whole numbers whose size matters, but which may be codes too.
  kTimestamp,
};

ColumnKind InferKind(const ColumnSample& column);

bool IsIdName(std::string_view name);

// What the column's other values show of the comma in 1,234.
pb::ColumnEncoding::Comma FindComma(std::span<const std::string> values);

// Lets a column of numbers or times keep the text that the sample has among them. One that a
// model already knows may gain a few words, as more would mean that its format has changed.
void AllowWords(const ColumnSample& column, bool is_new, pb::ColumnEncoding& encoding);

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

// Tells the input's weekdays apart, unless they are one or two in a row, as in one night's log.
void NoteWeekdays(const ColumnSample& column, pb::ColumnEncoding& encoding);

// Bounds that divide the crowded powers of two into slices with about equal shares of the rows.
std::vector<double> ChooseCuts(const ColumnSample& column);

}  // namespace nightjar
