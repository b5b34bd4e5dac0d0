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

// The files' hours, if all lie in folders such as hour=03.
std::optional<pb::HourCount> CountHoursInFolders(std::span<const BlobInfo> files);
// Whether this path of --data names an hour: as such a folder, or by the names of one of `clocks`.
bool PathNamesAnHour(const std::string& path, const HourCounts& clocks);

// A bit for each hour that has at least `least_share` of the input.
uint32_t HoursWithShare(const pb::HourCount& count, double least_share);
// The share of the input that lies in the hours with a bit in `hours`.
double ShareOfHours(const pb::HourCount& count, uint32_t hours);
bool SpansADay(const pb::HourCount& count);
// The hours with a bit in `hours`, such as "0-5, 9".
std::string ListHours(uint32_t hours);

// Says which hours are missing, if the series has whole days and no recent night was as short.
std::optional<std::string> MissingHours(const Nights& nights, const pb::HourCount& now);

// The input's column that gave the hours, or "" if the files' names did.
std::string ColumnOfCount(const pb::HourCount& count);

}  // namespace nightjar
