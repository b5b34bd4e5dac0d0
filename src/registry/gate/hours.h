// Which hours of the day a night's input covers. Half a day's rows may be a weekend, but not if
// they all come from twelve hours.
#pragma once

#include "registry/gate/sample_split.h"
#include "registry/gate/series.h"

namespace nightjar {

using HourCounts = google::protobuf::RepeatedPtrField<pb::HourCount>;

// One for each number in the files' names that may be the hour.
void CountHoursInNames(std::span<const BlobInfo> files, HourCounts& counts);
// One for each column that gives the hour.
void CountHoursInColumns(const pb::InputSpec& spec, const SpreadRows& sample, HourCounts& counts);

// Drops the counts that span no day, and whose source has spanned none in `nights` either.
void KeepClocks(const Nights& nights, HourCounts& counts);

// Says which hours are missing, if the series has whole days and no recent night was as short.
std::optional<std::string> MissingHours(const Nights& nights, const pb::HourCount& now);

// The input's column that gave the hours, or "" if the files' names did.
std::string ColumnOfCount(const pb::HourCount& count);

}  // namespace nightjar
