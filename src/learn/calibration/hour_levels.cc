#include "learn/calibration/hour_levels.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "data/input/encode/column_encoder.h"
#include "learn/calibration/stretches.h"

namespace nightjar {
namespace {

constexpr int kMostHoursOfPart = 18;
constexpr size_t kMostVotes = 7;  // A week's.
constexpr int kMostKeptParts = 24 * (kMostVotes + 1);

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
    double shared = 0;
    for (const Feature hour : earlier->features()) shared += ShareOf(hours, hour);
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
    pb::DayLevel& level = *average.add_day_levels();
    level.set_feature(hour);
    level.set_level(static_cast<float>(MedianOfVotes(own.levels) * (1 - chance / squares)));
  }
}

}  // namespace

void PlanHours(const Rows& sample, pb::JobSpec& job) {
  job.clear_hours();
  for (int column = 0; column < job.input().encodings_size() && sample.size() > 0; ++column) {
    if (job.input().encodings(column).type() != pb::ColumnEncoding::HOUR) continue;
    const pb::ColumnShares hours = FindHours(job.input(), sample, column);
    if (!hours.features().empty() && hours.features_size() <= kMostHoursOfPart) {
      *job.add_hours() = hours;
    }
  }
}

void LearnHourLevels(const pb::InputSpec& input, const pb::Stretch& part,
                     pb::ColumnAverages& averages) {
  if (part.columns().empty()) return;
  Stretches& parts = *averages.mutable_parts();
  AppendStretch(part, parts);
  if (parts.size() > kMostKeptParts) parts.erase(parts.begin());
  // Two columns of times would each take the whole difference.
  bool is_fitted = false;
  for (int column = 0; column < averages.columns_size(); ++column) {
    const std::map<Feature, Votes> votes = CollectVotes(parts, input.columns(column));
    if (votes.empty()) continue;
    averages.mutable_columns(column)->clear_day_levels();
    if (!std::exchange(is_fitted, true)) SetLevels(votes, *averages.mutable_columns(column));
  }
}

}  // namespace nightjar
