#include "learn/calibration/hour_levels.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "data/input/encode/column_encoder.h"
#include "data/input/plan/input_order.h"

namespace nightjar {
namespace {

constexpr int kMostHoursOfPart = 18;
constexpr size_t kMostVotes = 7;  // A week's.
constexpr int kMostKeptParts = 24 * (kMostVotes + 1);

bool IsTime(const pb::InputSpec& input, int column) {
  return input.encodings(column).type() == pb::ColumnEncoding::HOUR;
}

// Leaves out the hours that only late rows have.
pb::ColumnShares FindHours(const pb::InputSpec& input, const Rows& sample, int column) {
  std::map<Feature, size_t> counts;
  for (const Feature hour : sample.columns[column]) ++counts[hour];
  size_t most = 0;
  for (const auto& [hour, count] : counts) most = std::max(most, count);
  pb::ColumnShares hours;
  if (counts[EmptyFeatureOf(input, column)] == most) return hours;
  hours.set_column(input.columns(column));
  for (const auto& [hour, count] : counts) {
    if (10 * count < most) continue;
    hours.add_features(hour);
    hours.add_shares(static_cast<float>(count) / static_cast<float>(sample.size()));
  }
  return hours;
}

// The share of the rows of `hours` that lie in the `other` hours too.
double SharedRows(const pb::ColumnShares& hours, const pb::ColumnShares& other) {
  double shared = 0;
  for (const Feature hour : other.features()) shared += ShareOf(hours, hour);
  return shared;
}

// Small numbers that do not move on, such as a banner's position, are kept only in the last part.
// They would otherwise fill the model's record, and keep the jobs of one hour from joining.
void AppendPart(const pb::InputSpec& input, const pb::Stretch& tonight, Stretches& parts) {
  std::set<std::string> standing;
  for (const pb::ColumnShares& hours : tonight.columns()) {
    if (IsTime(input, PlaceOfColumn(input, hours.column()))) continue;
    const auto had_others = [&](const pb::Stretch& part) {
      const pb::ColumnShares* earlier = SharesIn(part, hours.column());
      return earlier != nullptr && 2 * SharedRows(hours, *earlier) < SharedRows(hours, hours);
    };
    if (parts.empty() || std::ranges::any_of(parts, had_others)) continue;
    standing.insert(hours.column());
    for (pb::ColumnShares& last : *parts.rbegin()->mutable_columns()) {
      if (last.column() == hours.column()) last = hours;
    }
  }
  AppendStretch(tonight, parts);
  const auto stands = [&](const pb::ColumnShares& own) { return standing.contains(own.column()); };
  for (int i = 0; i + 1 < parts.size(); ++i) {
    auto& columns = *parts[i].mutable_columns();
    columns.erase(std::remove_if(columns.begin(), columns.end(), stands), columns.end());
  }
  if (parts.size() > kMostKeptParts) parts.erase(parts.begin());
}

// The mean level of the parts since these hours last came. Nothing if they do not move on from job
// to job, as where each day's traffic has only office hours.
std::optional<double> LevelOfDayUpTo(const Stretches& parts, int last,
                                     const pb::ColumnShares& hours) {
  double levels = 0;
  int count = 0;
  bool have_left = false;
  for (int i = last; i >= 0; --i) {
    const pb::ColumnShares* earlier = SharesIn(parts[i], hours.column());
    if (earlier == nullptr) break;
    const double shared = SharedRows(hours, *earlier);
    if (have_left && shared > 0.5) return levels / count;
    have_left |= shared < 0.25;
    levels += double{parts[i].level()} * earlier->features_size();
    count += earlier->features_size();
  }
  return std::nullopt;
}

struct Votes {
  std::vector<double> levels;
  double information = 0;
};

std::map<Feature, Votes> CollectVotes(const Stretches& parts, const std::string& column) {
  std::map<Feature, Votes> votes;
  for (int i = parts.size() - 1; i > 0; --i) {
    const pb::ColumnShares* hours = SharesIn(parts[i], column);
    if (hours == nullptr) continue;
    const std::optional<double> day = LevelOfDayUpTo(parts, i, *hours);
    for (const Feature hour : hours->features()) {
      if (!day || votes[hour].levels.size() == kMostVotes) continue;
      votes[hour].levels.push_back(parts[i].level() - *day);
      votes[hour].information += parts[i].information();
    }
  }
  return votes;
}

// One vote settles nothing, and a tie goes towards 0.
double MedianOfVotes(std::vector<double> votes) {
  if (votes.size() < 2) return 0;
  if (votes.size() % 2 == 0) votes.push_back(0);
  std::ranges::sort(votes);
  return votes[votes.size() / 2];
}

// By how much the hours' medians lower the mean square of the votes.
double ExplainedSpread(const std::map<Feature, Votes>& votes) {
  double explained = 0;
  double count = 0;
  for (const auto& [hour, own] : votes) {
    const double median = MedianOfVotes(own.levels);
    for (const double level : own.levels) explained += median * (2 * level - median);
    count += static_cast<double>(own.levels.size());
  }
  return explained / std::max(count, 1.0);
}

// The levels shrink by the share of their spread that chance explains.
void SetLevels(const std::map<Feature, Votes>& votes, pb::ColumnAverage& average) {
  constexpr double kVarianceOfMedian = 1.5;  // Over that of a mean.
  double squares = 0;
  double chance = 0;
  for (const auto& [hour, own] : votes) {
    squares += std::pow(MedianOfVotes(own.levels), 2);
    if (own.levels.size() > 1) chance += kVarianceOfMedian / own.information;
  }
  if (squares <= chance) return;
  for (const auto& [hour, own] : votes) {
    if (own.levels.size() < 2) continue;
    pb::DayLevel& level = *average.add_day_levels();
    level.set_feature(hour);
    level.set_level(static_cast<float>(MedianOfVotes(own.levels) * (1 - chance / squares)));
  }
}

bool AreNumberedHours(const ColumnEncoder& encoder, const pb::ColumnShares& values) {
  const absl::flat_hash_map<Feature, int> hours = HoursByFeature(encoder);
  return std::ranges::all_of(values.features(),
                             [&](Feature value) { return hours.contains(value); });
}

// As a weekday's number has.
bool HasLevelsOfDays(const pb::JobSpec& job, int column) {
  return column < job.averages().columns_size() &&
         !job.averages().columns(column).day_levels().empty() &&
         !HasShownHours(job.averages().parts(), job.input().columns(column));
}

}  // namespace

bool HasShownHours(const Stretches& parts, const std::string& column) {
  std::set<Feature> seen;
  for (const pb::Stretch& part : parts) {
    const pb::ColumnShares* hours = SharesIn(part, column);
    if (hours != nullptr) seen.insert(hours->features().begin(), hours->features().end());
  }
  return seen.size() >= 24;
}

void PlanHours(const Rows& sample, pb::JobSpec& job) {
  job.clear_hours();
  const std::vector<ColumnEncoder> encoders = MakeEncoders(job.input());
  for (int column = 0; column < job.input().encodings_size() && sample.size() > 0; ++column) {
    const ColumnEncoder& encoder = encoders[column];
    const bool is_time = IsTime(job.input(), column);
    if (!is_time && encoder.type() != pb::ColumnEncoding::CATEGORY) continue;
    const pb::ColumnShares hours = FindHours(job.input(), sample, column);
    if (hours.features().empty() || hours.features_size() > kMostHoursOfPart) continue;
    if (is_time || (AreNumberedHours(encoder, hours) && !HasLevelsOfDays(job, column))) {
      *job.add_hours() = hours;
    }
  }
}

void LearnHourLevels(const pb::InputSpec& input, const pb::Stretch& part,
                     pb::ColumnAverages& averages) {
  if (part.columns().empty()) return;
  Stretches& parts = *averages.mutable_parts();
  AppendPart(input, part, parts);
  // Two columns of times would each take the whole difference, so only the best gets levels.
  constexpr double kClearlyBetter = 1.05;
  std::optional<int> best;
  double most = 0;
  for (int column = 0; column < averages.columns_size(); ++column) {
    const std::string& name = input.columns(column);
    if (!IsTime(input, column) && !HasShownHours(parts, name)) continue;
    const std::map<Feature, Votes> votes = CollectVotes(parts, name);
    if (votes.empty()) continue;
    // An hour keeps what a whole day has counted for it, until its votes settle something.
    const auto is_settled = [&](const pb::DayLevel& hour) {
      return votes.contains(hour.feature()) && votes.at(hour.feature()).levels.size() > 1;
    };
    auto& levels = *averages.mutable_columns(column)->mutable_day_levels();
    levels.erase(std::remove_if(levels.begin(), levels.end(), is_settled), levels.end());
    if (const double explained = ExplainedSpread(votes); explained > kClearlyBetter * most) {
      best = column;
      most = explained;
    }
  }
  if (best) SetLevels(CollectVotes(parts, input.columns(*best)), *averages.mutable_columns(*best));
}

}  // namespace nightjar
