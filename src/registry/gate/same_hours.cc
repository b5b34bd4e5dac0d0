#include "registry/gate/same_hours.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace nightjar {
namespace {

using Parts = std::span<const HourRows>;

constexpr double kMinorShare = 0.25;
constexpr double kVouchingClicks = 100;  // Fewer would agree with nearly any rate.
// The level of the last few hours counts, but only so far that it cannot excuse an outage.
constexpr int kHoursOfLevel = 6;
constexpr double kMostUnacceptedLevel = 1.2;
// A day after an accepted change, each hour has had the new rate itself.
constexpr int kHoursOfAcceptedLevel = 24;
constexpr double kFactorAroundLevel = 1.5;

double RowsIn(const pb::Night& counts) { return static_cast<double>(Impressions(counts)); }

pb::Night CountsOf(double rows, double rate) {
  pb::Night counts;
  counts.set_rows(std::llround(std::max(rows, 1.0)));
  counts.set_label_mean(std::min(rate, 1.0));
  return counts;
}

// Rows that came late may have a rate of their own. They are few both in their job and in their
// hour, unlike those of a night's quiet hour or of a job of five minutes.
bool AreLateRows(const HourRows& part, Parts earlier) {
  return part.is_minor && std::ranges::any_of(earlier, [&](const HourRows& other) {
           return other.hours == part.hours &&
                  RowsIn(part.counts) < kMinorShare * RowsIn(other.counts);
         });
}

// The newest comes first.
Nights LastTimesOf(uint32_t hours, Parts earlier) {
  Nights times;
  for (auto part = earlier.rbegin(); part != earlier.rend(); ++part) {
    if (part->hours == hours && !AreLateRows(*part, earlier)) *times.Add() = part->counts;
    if (times.size() == kNightsRemembered) break;
  }
  return times;
}

// The rates that a job with these parts would have had on each earlier day. There are none if one
// of its hours has no past.
Nights PastOfEachHour(Parts parts, Parts earlier) {
  std::vector<std::pair<double, Nights>> hours;  // Each hour's weight in the job, and its past.
  double weight = 0;
  int days = 0;
  for (const HourRows& part : parts) {
    for (uint32_t left = part.hours; left != 0; left &= left - 1) {
      Nights times = LastTimesOf(1U << std::countr_zero(left), earlier);
      if (times.empty() && part.is_minor) continue;
      if (times.empty()) return {};
      const double rows = RowsIn(std::has_single_bit(part.hours) ? part.counts : times[0]);
      weight += rows;
      days = std::max(days, times.size());
      hours.emplace_back(rows, std::move(times));
    }
  }
  Nights past;
  for (int day = 0; day < days; ++day) {
    double rate = 0;
    double variance = 0;  // Of that rate, over the variance of one row.
    for (const auto& [rows, times] : hours) {
      const pb::Night& time = times[day % times.size()];
      rate += rows / weight * time.label_mean();
      variance += std::pow(rows / weight, 2) / RowsIn(time);
    }
    *past.Add() = CountsOf(1 / variance, rate);
  }
  return past;
}

Nights PastOf(Parts parts, Parts earlier) {
  Nights past = PastOfEachHour(parts, earlier);
  uint32_t hours = 0;
  for (const HourRows& part : parts) hours |= part.hours;
  if (!std::has_single_bit(hours)) past.MergeFrom(LastTimesOf(hours, earlier));
  return past;
}

// The clicks of some recent hours, and those that the same hours' past would have given them.
struct RecentLevel {
  void Add(const RecentLevel& more) {
    rows += more.rows;
    clicks += more.clicks;
    expected += more.expected;
  }
  double ratio() const { return clicks / expected; }

  double rows = 0;
  double clicks = 0;
  double expected = 0;
};

// The levels of the last hourly jobs at which the next one may lie. An hour that was odd and is in
// the series all the same has been accepted. Its level holds until later hours return to the old.
std::vector<RecentLevel> RecentLevels(Parts earlier) {
  RecentLevel last_hours;
  RecentLevel since;
  std::optional<RecentLevel> accepted;
  bool has_met_odd_hour = false;
  for (int hours = 0; !earlier.empty() && hours < kHoursOfAcceptedLevel;) {
    const HourRows& part = earlier.back();
    earlier = earlier.first(earlier.size() - 1);
    if (part.of_night) break;
    if (AreLateRows(part, earlier)) continue;
    ++hours;
    const Nights past = PastOf({&part, 1}, earlier);
    const double rows = RowsIn(part.counts);
    const RecentLevel own{rows, rows * part.counts.label_mean(), rows * Pooled(past).label_mean()};
    if (own.expected <= 0) continue;
    if (hours <= kHoursOfLevel) last_hours.Add(own);
    if (!has_met_odd_hour && OddClickRate(past, part.counts)) {
      has_met_odd_hour = true;
      const double halfway = std::sqrt(own.ratio());
      if (since.rows == 0 || (since.ratio() < halfway) == (own.ratio() < 1)) {
        (accepted = since)->Add(own);
      }
    }
    since.Add(own);
  }
  std::vector<RecentLevel> levels;
  if (accepted) levels.push_back(*accepted);
  if (last_hours.rows > 0) {
    last_hours.clicks = std::clamp(last_hours.clicks, last_hours.expected / kMostUnacceptedLevel,
                                   last_hours.expected * kMostUnacceptedLevel);
    levels.push_back(last_hours);
  }
  return levels;
}

std::optional<OddHours> OddAgainstPast(uint32_t hours, const pb::Night& counts, const Nights& past,
                                       Parts earlier) {
  if (!OddClickRate(past, counts)) return std::nullopt;
  const pb::Night usual = Pooled(past);
  for (const RecentLevel& level : RecentLevels(earlier)) {
    const pb::Night expected =
        CountsOf(1 / (1 / RowsIn(usual) + 1 / level.rows), usual.label_mean() * level.ratio());
    if (!RateIsOff(expected, counts, kFactorAroundLevel)) return std::nullopt;
  }
  return OddHours{hours, counts.label_mean(), usual.label_mean()};
}

}  // namespace

void MarkPartsOfJob(std::span<HourRows> parts) {
  uint32_t hours = 0;
  double most = 0;
  for (const HourRows& part : parts) most = std::max(most, RowsIn(part.counts));
  for (HourRows& part : parts) {
    part.is_minor = RowsIn(part.counts) < kMinorShare * most;
    // A few strays in every hour of the day do not make a night.
    if (RowsIn(part.counts) >= most / kLeastHoursOfANight) hours |= part.hours;
  }
  for (HourRows& part : parts) part.of_night = std::popcount(hours) >= kLeastHoursOfANight;
}

HoursVerdict CompareWithSameHours(Parts earlier, Parts parts, const pb::Night& whole) {
  uint32_t hours = 0;
  for (const HourRows& part : parts) {
    if (!AreLateRows(part, earlier)) hours |= part.hours;
  }
  const Nights past = PastOf(parts, earlier);
  const pb::Night usual = Pooled(past);
  HoursVerdict verdict{.odd = OddAgainstPast(hours, whole, past, earlier),
                       .is_known = RowsIn(usual) * usual.label_mean() >= kVouchingClicks};
  for (const HourRows& part : parts) {
    if (verdict.odd || parts.size() == 1 || part.of_night || AreLateRows(part, earlier)) continue;
    verdict.odd = OddAgainstPast(part.hours, part.counts, PastOf({&part, 1}, earlier), earlier);
  }
  return verdict;
}

}  // namespace nightjar
