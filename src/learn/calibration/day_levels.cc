#include "learn/calibration/day_levels.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "learn/calibration/column_averages.h"
#include "learn/calibration/hour_levels.h"
#include "learn/calibration/level.h"
#include "learn/calibration/stretches.h"

namespace nightjar {
namespace {

// For each of a job's days, these follow the other sums of EvalSums.columns. Rows count by weight.
enum DaySum : size_t { kDayWeight, kDayClicks, kDayPredicted, kDaySlope, kDaySquares, kDaySums };

// The job's level is known from counted clicks, and the level sample tells how far each day lies
// from it. If the sample cannot, as when a day has no click there, the job stays one stretch.
std::vector<pb::Stretch> DaysOfNight(const pb::JobSpec& job, const pb::EvalSums& sample,
                                     const pb::Stretch& night) {
  const size_t first = SumsOfAverages(job.input().columns_size());
  const std::span sums(sample.columns().data(), sample.columns_size());
  if (job.days().empty() || sums.size() != first + job.days_size() * kDaySums) return {night};
  const auto log_odds = [](double chance) { return std::log(chance / (1 - chance)); };
  std::vector<pb::Stretch> days(job.days().begin(), job.days().end());
  double weight = 0;
  double levels = 0;
  for (size_t at = first; pb::Stretch & day : days) {
    const auto own = sums.subspan(std::exchange(at, at + kDaySums));
    const double rate = own[kDayClicks] / own[kDayWeight];
    const double predicted = own[kDayPredicted] / own[kDayWeight];
    if (!(rate > 0 && rate < 1 && own[kDaySlope] > 0 && own[kDaySquares] > 0)) return {night};
    const double miss = (log_odds(rate) - log_odds(predicted)) * own[kDayPredicted] *
                        (1 - predicted) / own[kDaySlope];
    day.set_level(static_cast<float>(day.level() + miss +
                                     MeanDayLevel(job.input(), job.averages(), day.columns())));
    const auto sampled = static_cast<float>(own[kDaySlope] * own[kDaySlope] / own[kDaySquares]);
    day.set_information(std::min(sampled, night.information()));
    weight += own[kDayWeight];
    levels += own[kDayWeight] * day.level();
  }
  for (pb::Stretch& day : days) {
    day.set_level(static_cast<float>(night.level() + day.level() - levels / weight));
  }
  return days;
}

double MeanValues(const Stretches& stretches, const pb::ColumnShares& column) {
  double values = 0;
  double count = 0;
  for (const pb::Stretch& stretch : stretches) {
    const pb::ColumnShares* shares = SharesIn(stretch, column.column());
    if (shares == nullptr) continue;
    values += shares->features_size();
    ++count;
  }
  return values / count;
}

// Once a date has proved to be the rows' own, it leaves nothing for another column to say, and no
// other may keep an hourly series from joining into days. Levels that are already learnt stay.
// An article's date goes on too, but a night has more of those than of its own.
void KeepOwnDate(const pb::InputSpec& input, pb::ColumnAverages& averages) {
  Stretches& stretches = *averages.mutable_stretches();
  std::multimap<double, std::string> dates;
  for (const pb::ColumnShares& column : stretches.rbegin()->columns()) {
    const int place = PlaceOfColumn(input, column.column());
    if (column.features().empty() || place == input.columns_size() ||
        input.encodings(place).dropout() ||
        input.encodings(place).type() != pb::ColumnEncoding::WEEKDAY) {
      continue;
    }
    dates.emplace(MeanValues(stretches, column), column.column());
  }
  const auto own = std::ranges::find_if(
      dates, [&](const auto& date) { return DatesGoOn(stretches, date.second); });
  if (own == dates.end()) return;
  std::set<std::string> kept{own->second};
  for (const auto& [values, date] : dates) {
    if (values < own->first) kept.insert(date);  // It may yet prove to go on.
  }
  const auto is_spare = [&](const pb::ColumnShares& column) {
    const int place = PlaceOfColumn(input, column.column());
    return !kept.contains(column.column()) && place < averages.columns_size() &&
           averages.columns(place).day_levels().empty();
  };
  for (pb::Stretch& stretch : std::exchange(stretches, {})) {
    auto& columns = *stretch.mutable_columns();
    columns.erase(std::remove_if(columns.begin(), columns.end(), is_spare), columns.end());
    if (!columns.empty()) AppendStretch(stretch, stretches);
  }
}

// The places of all columns that the stretches know, whichever are day columns tonight. The longest
// known come first, and of those the dates. Scored rows may lack a folder's column, so it is last.
std::vector<int> FittedColumns(const pb::InputSpec& input, const pb::ColumnAverages& averages) {
  std::vector<int> places;
  for (const pb::Stretch& stretch : averages.stretches()) {
    const auto known = std::ssize(places);
    for (const pb::ColumnShares& column : stretch.columns()) {
      const int place = PlaceOfColumn(input, column.column());
      if (place < averages.columns_size() && std::ranges::count(places, place) == 0) {
        places.push_back(place);
      }
    }
    std::ranges::stable_sort(places.begin() + known, places.end(), {}, [&](int place) {
      const pb::ColumnEncoding& encoding = input.encodings(place);
      return std::pair(encoding.dropout(), encoding.type() != pb::ColumnEncoding::WEEKDAY);
    });
  }
  // Numbered hours pass for days until all have come. LearnHourLevels then sets their levels.
  std::erase_if(places,
                [&](int place) { return HasShownHours(averages.parts(), input.columns(place)); });
  return places;
}

// Each value keeps its last turns, so a weekly pattern that changes is followed within half of
// them.
void ForgetOldStretches(Stretches& stretches) {
  constexpr int kKeptTurns = 6;
  constexpr int kMostKeptColumns = 2048;  // In all stretches. Bounds the size of a job's settings.
  const auto can_spare_oldest = [&] {
    int kept = 0;
    for (const pb::Stretch& stretch : stretches) kept += stretch.columns_size();
    if (kept > kMostKeptColumns) return true;
    // A history has only dates, and goes when the stretch after it can.
    const auto oldest = std::ranges::find_if(stretches, [](const pb::Stretch& stretch) {
      return std::ranges::any_of(stretch.columns(),
                                 [](const auto& column) { return !column.features().empty(); });
    });
    if (oldest == stretches.end()) return false;
    std::set<int> recurring;
    for (const pb::ColumnShares& column : oldest->columns()) {
      std::map<Feature, int> turns = CountTurns(stretches, column.column());
      for (const Feature feature : column.features()) {
        if (turns[feature] > 1) recurring.insert(turns[feature]);
      }
    }
    return !recurring.empty() && *recurring.begin() > kKeptTurns;
  };
  while (!stretches.empty() && can_spare_oldest()) stretches.erase(stretches.begin());
}

// A regression of the changes of level, from each stretch to the next, on the changes of the
// values' shares. It minimizes absolute errors, as a median does: a holiday or a lasting change is
// one large error, which the other weeks outvote. Errors within chance count as squares.
class LevelFit {
 public:
  explicit LevelFit(const Stretches& stretches) : stretches_(stretches) {
    for (int i = 1; i < stretches.size(); ++i) {
      changes_.push_back({stretches[i].level() - stretches[i - 1].level(),
                          1 / stretches[i].information() + 1 / stretches[i - 1].information() +
                              kUsualDrift * kUsualDrift});
    }
  }

  // Fits the column's values to what the earlier columns have left. Only a value that has come back
  // can have a level: at its first turn, a change may as well be lasting.
  void Fit(const std::string& column, pb::ColumnAverage& average) {
    constexpr int kSweeps = 500;
    std::vector<Value> values;
    for (const auto& [feature, turns] : CountTurns(stretches_, column)) {
      if (turns > 1) values.push_back({feature, TermsOf(column, feature)});
    }
    for (int sweep = 0; sweep < kSweeps; ++sweep) {
      for (Value& value : values) Improve(value);
    }
    average.clear_day_levels();
    for (const Value& value : values) {
      if (value.level == 0) continue;
      pb::DayLevel& level = *average.add_day_levels();
      level.set_feature(value.feature);
      level.set_level(static_cast<float>(value.level));
    }
  }

 private:
  struct Change {
    double error;     // What no value's level explains yet.
    double variance;  // That chance would give it.
  };
  struct Term {
    size_t change;
    double share;  // By how much the value's share rose in that change.
  };
  struct Value {
    Feature feature;
    std::vector<Term> terms;
    double level = 0;
  };

  std::vector<Term> TermsOf(const std::string& column, Feature feature) const {
    std::vector<Term> terms;
    for (int i = 1; i < stretches_.size(); ++i) {
      const pb::ColumnShares* before = SharesIn(stretches_[i - 1], column);
      const pb::ColumnShares* after = SharesIn(stretches_[i], column);
      if (before == nullptr || after == nullptr) continue;
      const double share = ShareOf(*after, feature) - ShareOf(*before, feature);
      if (share != 0) terms.push_back({static_cast<size_t>(i - 1), share});
    }
    return terms;
  }

  // One step of reweighted least squares. A level also costs a part of its size, less than any one
  // change does, so that it is 0 where the weeks' votes are tied.
  void Improve(Value& value) {
    constexpr double kTieBreak = 0.5;
    double pull = 0;
    double stiffness = 0;
    for (const auto& [place, share] : value.terms) {
      const Change& change = changes_[place];
      const double weight = 1 / std::max(std::abs(change.error), std::sqrt(change.variance));
      pull += weight * share * (change.error + share * value.level);
      stiffness += weight * share * share;
    }
    pull -= std::clamp(pull, -kTieBreak, kTieBreak);
    const double level = pull == 0 ? 0 : pull / stiffness;
    for (const auto& [place, share] : value.terms) {
      changes_[place].error -= share * (level - value.level);
    }
    value.level = level;
  }

  const Stretches& stretches_;
  std::vector<Change> changes_;
};

}  // namespace

void AddDayLevels(const pb::ColumnAverage& column, std::span<const Feature> features,
                  std::span<float> margins) {
  if (column.day_levels().empty()) return;
  float level = 0;
  for (size_t row = 0; row < features.size(); ++row) {
    if (row == 0 || features[row] != features[row - 1]) {
      const auto found =
          std::ranges::find(column.day_levels(), features[row], &pb::DayLevel::feature);
      level = found == column.day_levels().end() ? 0 : found->level();
    }
    margins[row] += level;
  }
}

void AddDayLevels(const pb::ColumnAverages& averages, const Rows& rows, std::span<float> margins) {
  if (const float bias = averages.bias(); bias != 0) {
    for (float& margin : margins.first(rows.size())) margin += bias;
  }
  for (int column = 0;
       column < std::min<int64_t>(averages.columns_size(), std::ssize(rows.columns)); ++column) {
    AddDayLevels(averages.columns(column), rows.columns[column], margins);
  }
}

double MeanDayLevel(const pb::InputSpec& input, const pb::ColumnAverages& averages,
                    const google::protobuf::RepeatedPtrField<pb::ColumnShares>& day_columns) {
  double mean = 0;
  for (const pb::ColumnShares& column : day_columns) {
    const int place = PlaceOfColumn(input, column.column());
    if (place >= averages.columns_size()) continue;
    for (const pb::DayLevel& level : averages.columns(place).day_levels()) {
      mean += level.level() * ShareOf(column, level.feature());
    }
  }
  return mean;
}

double GainOfLatestDay(const pb::JobSpec& job, const pb::ColumnAverages& learnt) {
  const pb::ColumnAverages& parent = job.averages();
  const auto gain = [&](const auto& columns) {
    return MeanDayLevel(job.input(), learnt, columns) - MeanDayLevel(job.input(), parent, columns);
  };
  if (job.later_stretches() > 0) return gain(parent.stretches().rbegin()->columns());
  pb::Stretch tonight;
  *tonight.mutable_columns() = job.day_columns();
  // A weekday's number is among the hours too, until it has levels.
  for (const pb::ColumnShares& hours : job.hours()) {
    if (SharesIn(tonight, hours.column()) == nullptr) *tonight.add_columns() = hours;
  }
  return gain(tonight.columns());
}

void LearnDayLevels(const pb::InputSpec& input, const pb::Stretch& night,
                    pb::ColumnAverages& averages, int later_stretches) {
  if (night.columns().empty()) return;
  Stretches& stretches = *averages.mutable_stretches();
  const int earlier = std::max(stretches.size() - later_stretches, 0);
  const Stretches later(stretches.begin() + earlier, stretches.end());
  stretches.DeleteSubrange(earlier, later.size());
  AppendStretch(night, stretches);
  stretches.MergeFrom(later);
  KeepOwnDate(input, averages);
  ForgetOldStretches(stretches);
  LevelFit fit(averages.stretches());
  for (const int place : FittedColumns(input, averages)) {
    fit.Fit(input.columns(place), *averages.mutable_columns(place));
  }
}

void LearnDayLevels(const pb::JobSpec& job, const pb::EvalSums& sample, const pb::Stretch& night,
                    pb::ColumnAverages& averages) {
  if (night.columns().empty()) return;
  for (const pb::Stretch& day : DaysOfNight(job, sample, night)) {
    LearnDayLevels(job.input(), day, averages, static_cast<int>(job.later_stretches()));
  }
}

void AddDaySums(const pb::JobSpec& job, const Rows& rows, std::span<const float> margins,
                pb::EvalSums& sums) {
  if (job.days().empty()) return;
  const auto place = static_cast<int>(job.column_of_days());
  const size_t first = SumsOfAverages(job.input().columns_size());
  sums.mutable_columns()->Resize(static_cast<int>(first + job.days_size() * kDaySums), 0);
  double* own = sums.mutable_columns()->mutable_data() + first;
  for (const pb::Stretch& day : job.days()) {
    const Feature value = SharesIn(day, job.input().columns(place))->features(0);
    for (size_t row = 0; row < rows.size(); ++row) {
      if (rows.columns[place][row] != value) continue;
      const double weight = rows.weights[row];
      const double chance = 1 / (1 + std::exp(-double{margins[row]}));
      own[kDayWeight] += weight;
      own[kDayClicks] += weight * rows.labels[row];
      own[kDayPredicted] += weight * chance;
      own[kDaySlope] += weight * chance * (1 - chance);
      own[kDaySquares] += std::pow(weight * (rows.labels[row] - chance), 2);
    }
    own += kDaySums;
  }
}

}  // namespace nightjar
