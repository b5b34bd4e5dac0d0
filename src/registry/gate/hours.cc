#include "registry/gate/hours.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/column_names.h"
#include "data/input/plan/input_order.h"

namespace nightjar {
namespace {

constexpr std::string_view kColumnSource = "column '";  // How HourCount.source begins for one.
constexpr char kNamesSource[] = "the names ";
constexpr int kHoursOfADay = 24;
constexpr double kWholeShare = 255;  // A share is stored in a byte.
using ByHour = std::array<double, kHoursOfADay>;

pb::HourCount CountOf(const std::string& source, const ByHour& sizes) {
  const double total = std::reduce(sizes.begin(), sizes.end());
  pb::HourCount count;
  count.set_source(source);
  for (const double size : sizes) {
    const double share = size == 0 ? 0 : std::max(std::round(size / total * kWholeShare), 1.0);
    count.mutable_shares()->push_back(static_cast<char>(static_cast<uint8_t>(share)));
  }
  return count;
}

double ShareOf(const pb::HourCount& count, size_t hour) {
  if (hour >= count.shares().size()) return 0;
  return static_cast<uint8_t>(count.shares()[hour]) / kWholeShare;
}

auto HoursIn(const pb::HourCount& count) {
  return std::ssize(count.shares()) - std::ranges::count(count.shares(), 0);
}

// YYYYMMDDHH, and perhaps more.
bool IsStamp(std::string_view digits) { return digits.size() >= 10 && digits.starts_with("20"); }

// The hour in a run of digits, which has `before` and `after` it in a file's or a folder's name.
std::optional<int> HourInDigits(std::string_view before, std::string_view digits,
                                std::string_view after) {
  if (IsStamp(digits)) {
    digits = digits.substr(8, 2);
  } else if (before.ends_with("#T") || (before.ends_with("#_") && digits.size() == 6)) {  // HHMMSS
    digits = digits.substr(0, 2);
  } else if (digits.size() > 2 && !after.empty() && after[0] != '.') {
    return std::nullopt;  // Such as Spark's parts, whose number follows the day's size.
  }
  int hour = 0;
  if (!absl::SimpleAtoi(std::string(digits), &hour) || hour >= kHoursOfADay) return std::nullopt;
  return hour;
}

// Whether the digits follow a word, such as "part-", that says nothing of time.
bool CountsThings(std::string_view before, std::string_view digits) {
  const Names words = WordsOfName(before.substr(before.rfind('#') + 1));
  const auto is_word = [](const std::string& word) { return word.size() > 1; };  // Not T or h.
  return std::ranges::any_of(words, is_word) && !IsTimeName(words.back()) && !IsStamp(digits);
}

struct HourInPath {
  std::string place;  // Such as "hour=#/*", where # stands for digits.
  int hour;
  bool counts_things;
};

std::vector<HourInPath> HoursInPath(const std::string& url) {
  std::vector<HourInPath> hours;
  const std::vector<std::string> names = absl::StrSplit(PathAsNamed(url), '/');
  std::string below;
  for (auto name = names.rbegin(); name != names.rend(); ++name, below += "/*") {
    std::string shape;
    for (std::string_view rest = *name; !rest.empty();) {
      const std::string_view digits = rest.substr(0, rest.find_first_not_of("0123456789"));
      if (digits.empty()) {
        shape += rest[0];
        rest.remove_prefix(1);
        continue;
      }
      rest.remove_prefix(digits.size());
      const std::optional<int> hour = HourInDigits(shape, digits, rest);
      if (hour)
        hours.push_back({absl::StrCat(shape, "#", below), *hour, CountsThings(shape, digits)});
      shape += '#';
    }
  }
  return hours;
}

bool IsHourFolder(const HourInPath& found) {
  const std::string place = absl::AsciiStrToLower(found.place);
  const Names words = WordsOfName(place.substr(0, place.find("=#")));
  return absl::StrContains(place, "=#") && !words.empty() &&
         (words.back() == "hour" || words.back() == "hr");
}

// As `split` leaves them: pieces of one size, and a shorter last one. Their number is chance.
bool AreCutBySize(const ByHour& sizes) {
  const auto [least, most] = std::ranges::minmax(std::span(sizes).first(kHoursOfADay - 1));
  return least > 0.97 * most && sizes.back() < 0.97 * least;
}

// As when rows are dealt to 24 parts. Traffic varies more over a day.
bool AreLevel(const ByHour& sizes) {
  const auto [least, most] = std::ranges::minmax(sizes);
  return least > 0.75 * most;
}

// Oldest first.
std::vector<const pb::HourCount*> EarlierCounts(const Nights& nights, const std::string& source) {
  std::vector<const pb::HourCount*> earlier;
  for (const pb::Night& night : nights) {
    const auto found = std::ranges::find(night.hours(), source, &pb::HourCount::source);
    if (found != night.hours().end()) earlier.push_back(&*found);
  }
  return earlier;
}

double LostShare(const pb::HourCount& before, const pb::HourCount& now) {
  double lost = 0;
  for (int hour = 0; hour < kHoursOfADay; ++hour) {
    if (ShareOf(now, hour) == 0) lost += ShareOf(before, hour);
  }
  return lost;
}

// An hour or two may go, as when the clocks change. A sample may also pass some over.
bool Covers(const pb::HourCount& before, const pb::HourCount& now) {
  constexpr double kMostLost = 0.1;
  if (!SpansADay(before) && HoursIn(now) >= HoursIn(before)) return true;
  const auto places = static_cast<double>(std::min(before.places(), now.places()));
  const double lost = LostShare(before, now);
  if (places == 0) return lost <= kMostLost;
  // Evenly spaced places miss only quiet hours. The rows of a tiny night fall where they like.
  const double rows = static_cast<double>(std::min(before.rows(), now.rows()));
  return lost <= kMostLost + 4 / places || std::pow(std::max(1 - lost, 0.0), rows) > 1e-9;
}

}  // namespace

std::string ListHours(uint32_t hours) {
  const auto has = [&](int hour) { return hour < kHoursOfADay && (hours >> hour & 1) != 0; };
  std::vector<std::string> runs;
  for (int hour = 0; hour < kHoursOfADay; ++hour) {
    if (!has(hour)) continue;
    const int first = hour;
    while (has(hour + 1)) ++hour;
    runs.push_back(first == hour ? absl::StrCat(hour) : absl::StrCat(first, "-", hour));
  }
  return absl::StrJoin(runs, ", ");
}

// A sample passes over quiet hours. Names miss none, but may number something else.
bool SpansADay(const pb::HourCount& count) {
  return count.places() > 0 ? HoursIn(count) >= 14 : HoursIn(count) >= 20 && ShareOf(count, 23) > 0;
}

uint32_t HoursWithShare(const pb::HourCount& count, double least_share) {
  uint32_t hours = 0;
  for (int hour = 0; hour < kHoursOfADay; ++hour) {
    if (ShareOf(count, hour) >= least_share) hours |= 1U << hour;
  }
  return hours;
}

double ShareOfHours(const pb::HourCount& count, uint32_t hours) {
  double share = 0;
  for (int hour = 0; hour < kHoursOfADay; ++hour) {
    if ((hours >> hour & 1) != 0) share += ShareOf(count, hour);
  }
  return share;
}

std::optional<pb::HourCount> CountHoursInFolders(std::span<const BlobInfo> files) {
  ByHour bytes{};
  for (const BlobInfo& file : files) {
    const std::vector<HourInPath> hours = HoursInPath(file.url);
    const auto folder = std::ranges::find_if(hours, IsHourFolder);
    if (folder == hours.end()) return std::nullopt;
    bytes.at(folder->hour) += static_cast<double>(file.size);
  }
  return CountOf("the folders", bytes);
}

bool PathNamesAnHour(const std::string& path, const HourCounts& clocks) {
  return std::ranges::any_of(HoursInPath(path), [&](const HourInPath& found) {
    // The path may end at the folder, or go on to its files.
    const std::string source = kNamesSource + found.place.substr(0, found.place.find('/'));
    const auto is_it = [&](const pb::HourCount& clock) {
      return clock.source() == source || clock.source().starts_with(source + "/");
    };
    return IsHourFolder(found) || std::ranges::any_of(clocks, is_it);
  });
}

void CountHoursInNames(std::span<const BlobInfo> files, HourCounts& counts) {
  struct Tally {
    size_t files = 0;
    ByHour bytes{};
    bool counts_things = false;
  };
  std::map<std::string, Tally> tallies;
  for (const BlobInfo& file : files) {
    for (const auto& [place, hour, counts_things] : HoursInPath(file.url)) {
      if (&file != files.data() && !tallies.contains(place)) continue;
      Tally& tally = tallies[place];
      ++tally.files;
      tally.counts_things = counts_things;
      tally.bytes.at(hour) += static_cast<double>(file.size);
    }
  }
  for (const auto& [place, tally] : tallies) {
    if (tally.files < files.size() || AreCutBySize(tally.bytes)) continue;
    if (tally.counts_things && AreLevel(tally.bytes)) continue;
    *counts.Add() = CountOf(kNamesSource + place, tally.bytes);
  }
}

void CountHoursInColumns(const pb::InputSpec& spec, const SpreadRows& sample, HourCounts& counts) {
  const std::vector<ColumnEncoder> encoders = MakeEncoders(spec);
  for (size_t column = 0; column < sample.rows.columns.size(); ++column) {
    const absl::flat_hash_map<Feature, int> hours = HoursByFeature(encoders[column]);
    if (hours.empty()) continue;
    ByHour rows{};
    // A category with any other value is no hour, but a time may be missing from many rows.
    const bool is_time = encoders[column].type() == pb::ColumnEncoding::HOUR;
    const Feature empty = HashText(encoders[column].seed(), "");
    const bool is_hour = std::ranges::all_of(sample.rows.columns[column], [&](Feature feature) {
      const auto found = hours.find(feature);
      if (found != hours.end()) ++rows.at(found->second);
      return found != hours.end() || is_time || feature == empty;
    });
    const auto counted = static_cast<size_t>(std::reduce(rows.begin(), rows.end()));
    if (!is_hour || 2 * counted <= sample.rows.size()) continue;
    pb::HourCount& count = *counts.Add() =
        CountOf(std::string(kColumnSource) + encoders[column].source() + "'", rows);
    count.set_rows(counted);
    count.set_places(sample.places);
  }
}

void KeepClocks(const Nights& nights, HourCounts& counts) {
  const auto is_no_clock = [&](const pb::HourCount& count) {
    const auto spans = [](const pb::HourCount* earlier) { return SpansADay(*earlier); };
    return !SpansADay(count) && std::ranges::none_of(EarlierCounts(nights, count.source()), spans);
  };
  counts.erase(std::remove_if(counts.begin(), counts.end(), is_no_clock), counts.end());
}

std::optional<std::string> MissingHours(const Nights& nights, const pb::HourCount& now) {
  const std::vector<const pb::HourCount*> earlier = EarlierCounts(nights, now.source());
  const auto covered = [&](const pb::HourCount* before) { return Covers(*before, now); };
  // A number that only now and then runs to 23 is no hour.
  const auto days = std::ranges::count_if(earlier, [](auto* count) { return SpansADay(*count); });
  if (2 * days <= nights.size() || std::ranges::any_of(earlier, covered)) return std::nullopt;
  return absl::StrFormat(
      "going by %s, the hours %s are missing, which held %.0f%% of the parent's input",
      now.source(), ListHours(~HoursWithShare(now, 1 / kWholeShare)),
      100 * std::min(LostShare(*earlier.back(), now), 1.0));
}

std::string ColumnOfCount(const pb::HourCount& count) {
  if (!count.source().starts_with(kColumnSource)) return "";
  return count.source().substr(kColumnSource.size(),
                               count.source().size() - kColumnSource.size() - 1);
}

}  // namespace nightjar
