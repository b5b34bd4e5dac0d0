// Tells from a sample of a column's values what it holds, and how best to bucket its numbers.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "job/schema.pb.h"

namespace nightjar {

// Among many different numbers, so few words, such as - or unknown, stand for absent ones.
inline constexpr size_t kMostPlaceholders = 3;

// A smaller sample changes nothing in how a model reads a number.
inline constexpr size_t kRowsToJudge = 200;

struct ColumnSample {
  std::string_view name;
  std::span<const std::string> values;
  std::span<const float> labels;  // One for each value.
  double rows = 0;                // Estimated, in the whole input.
  pb::ColumnEncoding::Comma comma = pb::ColumnEncoding::UNCLEAR;
  // How earlier nights read its times. That settles whether 10/01/2026 is in October.
  pb::ColumnEncoding::Digits digits = pb::ColumnEncoding::EPOCH;
};

enum class ColumnKind {
  kCategory,
  kDuration,
  kFlag,
  kList,
  kNumber,
  kNumberAndCategory,  // Whole numbers whose size matters, but which may be codes too.
  kTimestamp,
  kTimestampAndCategory,  // Digits that could be times, but come back as ids do.
};

ColumnKind InferKind(const ColumnSample& column);

// Whether two of the values differ, absent ones aside. One alone shows no type: 0 may be anything.
bool Varies(std::span<const std::string> values);

// Whether all but a few rows are empty or have one value, as on the night that a column is
// introduced. So few cannot show that they are numbers or times.
bool IsNearlyUnused(std::span<const std::string> values);

// Whether the values are whole numbers, written with more than their digits, as decimals are.
bool AreSpeltWholeNumbers(std::span<const std::string> values);

// Whether nearly all of the values are durations, as times of day are too.
bool AreDurations(std::span<const std::string> values);

// What the column's other values show of the comma in 1,234. Otherwise, what `before` was.
pb::ColumnEncoding::Comma FindComma(std::span<const std::string> values,
                                    pb::ColumnEncoding::Comma before);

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
  double rows = 0;       // Those that are times.
};

// The form under which nearly all of the values, or all but a few placeholders, are plausible
// times.
std::optional<TimeForm> FindTimeForm(const ColumnSample& column);

// Tells the input's weekdays apart. One or two in a row, as in one night's log, are told apart only
// for a model that `has_day_levels`.
void NoteWeekdays(const ColumnSample& column, bool has_day_levels, pb::ColumnEncoding& encoding);

// Bounds that divide the crowded powers of two into slices with about equal shares of the rows.
std::vector<double> ChooseCuts(const ColumnSample& column, pb::ColumnEncoding::Type type);

}  // namespace nightjar
