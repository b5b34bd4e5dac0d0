#include "learn/calibration/day_columns.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <set>
#include <utility>

#include "data/input/encode/column_encoder.h"
#include "learn/calibration/hour_levels.h"
#include "learn/calibration/stretches.h"

namespace nightjar {
namespace {

// As for the weekdays of a timestamp, the other rows are strays.
constexpr double kDayRows = 0.95;
constexpr size_t kDaysOfWeek = 7;
constexpr size_t kMostDayValues = 31;

// Nothing if the column has more values than that, apart from strays.
std::optional<pb::ColumnShares> FindShares(std::span<const Feature> features, Feature empty,
                                           size_t most_values) {
  std::map<Feature, size_t> counts;
  for (const Feature feature : features) ++counts[feature];
  const size_t present = features.size() - std::exchange(counts[empty], 0);
  std::map<Feature, size_t> commonest;
  for (size_t covered = 0; static_cast<double>(covered) < kDayRows * present;) {
    if (commonest.size() == most_values) return std::nullopt;
    auto& [feature, count] =
        *std::ranges::max_element(counts, {}, [](auto& e) { return e.second; });
    covered += commonest[feature] = std::exchange(count, 0);
  }
  if (commonest.empty()) return std::nullopt;
  pb::ColumnShares found;
  for (const auto& [feature, count] : commonest) {
    found.add_features(feature);
    found.add_shares(static_cast<float>(count) / static_cast<float>(features.size()));
  }
  return found;
}

bool SpansAWeek(const pb::ColumnShares& column) {
  return column.last_date() - column.first_date() + 1 >= kDaysOfWeek;
}

// A few dates must follow each other. A sample of many passes over some, so those may have gaps.
void NoteDates(std::span<const Feature> dates, pb::ColumnShares& column) {
  std::set<Feature> usual;
  if (const std::optional<pb::ColumnShares> few = FindShares(dates, 0, kDaysOfWeek - 1)) {
    usual.insert(few->features().begin(), few->features().end());
    if (*usual.rbegin() - *usual.begin() + 1 != usual.size()) return;
  } else {
    std::map<Feature, size_t> counts;
    size_t most = 0;
    for (const Feature date : dates) most = std::max(most, ++counts[date]);
    for (const auto& [date, count] : counts) {
      if (10 * count >= most) usual.insert(date);
    }
    if (usual.size() < kDaysOfWeek) return;
  }
  column.set_first_date(*usual.begin());
  column.set_last_date(*usual.rbegin());
}

// In a history, gradients compare all weekdays.
pb::ColumnShares WithOnlyDates(pb::ColumnShares column) {
  column.clear_features();
  column.clear_shares();
  column.set_held(false);
  return column;
}

class DayPlanner {
 public:
  DayPlanner(const Rows& sample, pb::JobSpec& job) : sample_(sample), job_(job) {
    for (int column = 0; column < input_.columns_size(); ++column) {
      empties_.push_back(EmptyFeatureOf(input_, column));
    }
  }

  void Plan(std::span<const ColumnProfile> profiles) {
    std::optional<int> of_days;  // The column that best tells tonight's days apart.
    std::vector<pb::ColumnShares> histories;
    for (pb::ColumnShares& column : FindDayColumns(input_, sample_, empties_, kMostDayValues)) {
      const int place = PlaceOfColumn(input_, column.column());
      if (HasShownHours(job_.averages().parts(), column.column())) continue;
      if (place < std::ssize(profiles)) NoteDates(profiles[place].dates, column);
      const int values = column.features_size();
      const bool is_known =
          HasTakenTurns(column) && (values == 1 || IsWeekday(place) || ComeInRuns(place));
      const bool tells_days = is_known || MayBeOwnDates(column, place);
      if (!tells_days && values > 2) {
        if (IsHistory(column)) histories.push_back(WithOnlyDates(std::move(column)));
        continue;
      }
      if (!tells_days) {
        if (IsWeekday(place)) column.set_held(false);
      } else if (values > 1) {
        column.set_held(IsWeekday(place)
                            ? values == 2 || (is_known && HoldsWeekdays(column))
                            : (values == 2 || WasHeld(column)) && !HasNewValue(column));
        if (!of_days || TellsDaysBetter(column, found_[*of_days])) of_days = place;
      }
      found_[place] = std::move(column);
    }
    job_.clear_days();
    if (of_days) DivideIntoDays(*of_days);
    for (const auto& [place, column] : found_) {
      // Many times within a day or two are no campaign's start, even in a series' first job.
      const bool has_times = column.last_date() > 0 && column.features_size() <= 2 &&
                             profiles[place].distinct > kMostDayValues;
      if (has_times || DatesGoOn(WithTonight(column), column.column())) HoldStraysThatFollow(place);
    }
    job_.clear_day_columns();
    for (const auto& [place, column] : found_) *job_.add_day_columns() = column;
    job_.mutable_day_columns()->Add(histories.begin(), histories.end());
    job_.set_later_stretches(CountLaterStretches(profiles));
  }

 private:
  bool IsWeekday(int place) const {
    return input_.encodings(place).type() == pb::ColumnEncoding::WEEKDAY;
  }

  // An article's dates end with the rows' own, but begin earlier.
  bool TellsDaysBetter(const pb::ColumnShares& one, const pb::ColumnShares& other) const {
    const bool end_together = one.last_date() == other.last_date();
    const auto rank = [&](const pb::ColumnShares& column) {
      return std::tuple(HasTakenTurns(column), end_together ? column.first_date() : 0,
                        column.features_size());
    };
    return rank(one) > rank(other);
  }

  // Users' dates of birth look the same. They are dropped once another date proves to be the rows'.
  bool IsHistory(const pb::ColumnShares& column) const {
    return SpansAWeek(column) &&
           (stretches_.empty() || DatesIn(*stretches_.rbegin(), column.column()) != nullptr);
  }

  // Whether most stretches had a single value. Nights from noon to noon have two, as do two
  // campaigns side by side.
  bool CutsStretches(const std::string& name) const {
    int votes = 0;
    for (const pb::Stretch& stretch : stretches_) {
      const pb::ColumnShares* shares = SharesIn(stretch, name);
      if (shares != nullptr) votes += shares->features_size() == 1 ? 1 : -1;
    }
    return votes > 0;
  }

  Stretches WithTonight(const pb::ColumnShares& tonight) const {
    Stretches own;
    for (const pb::Stretch& stretch : stretches_) {
      const pb::ColumnShares* shares = DatesIn(stretch, tonight.column());
      if (shares != nullptr) *own.Add()->add_columns() = *shares;
    }
    *own.Add()->add_columns() = tonight;
    return own;
  }

  bool HasTakenTurns(const pb::ColumnShares& tonight) const {
    const Stretches own = WithTonight(tonight);
    const std::map<Feature, int> turns = CountTurns(own, tonight.column());
    int all = 0;
    for (const auto& [value, count] : turns) all += count;
    const bool has_come_back = all > std::ssize(turns);
    const bool always_moves_on = all >= own.size();
    return DatesGoOn(own, tonight.column()) ||
           (has_come_back && (always_moves_on || CutsStretches(tonight.column())));
  }

  // Weights that have been held have no sums of squares, and would take a holiday at the full
  // rate. A series whose jobs have all had several days goes on learning them by gradients.
  bool WasHeld(const pb::ColumnShares& tonight) const {
    return std::ranges::any_of(stretches_, [&](const pb::Stretch& stretch) {
      const pb::ColumnShares* shares = SharesIn(stretch, tonight.column());
      return shares != nullptr && (shares->held() || !shares->has_held()) &&
             std::ranges::any_of(tonight.features(),
                                 [&](Feature value) { return ShareOf(*shares, value) > 0; });
    });
  }

  // Such a value gets no level yet, so only gradients can tell it from the others.
  bool HasNewValue(const pb::ColumnShares& tonight) const {
    return !std::ranges::all_of(tonight.features(), [&](Feature value) {
      return std::ranges::any_of(stretches_, [&](const pb::Stretch& stretch) {
        const pb::ColumnShares* shares = SharesIn(stretch, tonight.column());
        return shares != nullptr && ShareOf(*shares, value) > 0;
      });
    });
  }

  // A history that follows a few nights must still teach its weekdays. So must weekly jobs: to hold
  // theirs would keep the first week's for long, and hold a sale or the weather with them.
  bool HoldsWeekdays(const pb::ColumnShares& tonight) const {
    return WasHeld(tonight) && !(SpansAWeek(tonight) && HasNewValue(tonight));
  }

  // For dates that have not taken turns yet.
  bool MayBeOwnDates(const pb::ColumnShares& column, int place) const {
    const bool is_filled = std::reduce(column.shares().begin(), column.shares().end()) > 0.5F;
    if (!IsWeekday(place) || !is_filled) return false;
    if (column.features_size() == 1) return true;
    if (column.last_date() == 0 || SpansAWeek(column) || StandsStill(column)) return false;
    return column.features_size() == 2 || ComeInRuns(place);
  }

  // The days of a job follow each other in its files. Campaigns, or users' last visits, do not.
  bool ComeInRuns(int place) const {
    const std::vector<Feature>& values = sample_.columns[place];
    size_t changes = 0;
    for (size_t row = 1; row < values.size(); ++row) changes += values[row] != values[row - 1];
    return 4 * changes < values.size();
  }

  // Whether the job before had these dates too, or the series' own dates have left them behind.
  bool StandsStill(const pb::ColumnShares& tonight) const {
    return !stretches_.empty() &&
           std::ranges::any_of(stretches_.rbegin()->columns(), [&](const pb::ColumnShares& last) {
             return last.column() == tonight.column() ? last.last_date() == tonight.last_date()
                                                      : last.last_date() > tonight.last_date() &&
                                                            DatesGoOn(stretches_, last.column());
           });
  }

  // The sample's rows for each of a column's values, in the order in which those come.
  std::vector<Rows> RowsByValue(int place) const {
    std::multimap<double, Rows> by_mean_row;
    for (const Feature value : found_.at(place).features()) {
      Rows rows;
      rows.columns.resize(sample_.columns.size());
      double sum = 0;
      for (size_t row = 0; row < sample_.size(); ++row) {
        if (sample_.columns[place][row] != value) continue;
        sum += static_cast<double>(row);
        rows.labels.push_back(sample_.labels[row]);
        for (size_t column = 0; column < rows.columns.size(); ++column) {
          rows.columns[column].push_back(sample_.columns[column][row]);
        }
      }
      const double mean_row = sum / static_cast<double>(rows.size());
      by_mean_row.emplace(mean_row, std::move(rows));
    }
    std::vector<Rows> ordered;
    for (auto& [mean_row, rows] : by_mean_row) ordered.push_back(std::move(rows));
    return ordered;
  }

  // A column that changes only with the day, such as a weekend's flag, would learn in its place.
  void HoldColumnsThatFollow(std::span<const Rows> days) {
    std::map<std::string, size_t> days_with_one_value;
    for (const Rows& day : days) {
      for (const pb::ColumnShares& column : FindDayColumns(input_, day, empties_, 1)) {
        if (column.shares(0) >= kDayRows) ++days_with_one_value[column.column()];
      }
    }
    for (const pb::ColumnShares& column : FindDayColumns(input_, sample_, empties_, days.size())) {
      if (column.features_size() == 1 || days_with_one_value[column.column()] < days.size())
        continue;
      found_.try_emplace(PlaceOfColumn(input_, column.column()), column)
          .first->second.set_held(true);
    }
  }

  // A weekday's name differs only in the rows of another date, and would learn their noise.
  void HoldStraysThatFollow(int date) {
    const auto is_stray = [&](int place, size_t row) {
      const Feature value = sample_.columns[place][row];
      return value != empties_[place] && ShareOf(found_.at(place), value) == 0;
    };
    for (auto& [place, column] : found_) {
      std::set<Feature> strays;
      double rows = 0;
      double late = 0;
      for (size_t row = 0; row < sample_.size(); ++row) {
        if (!is_stray(place, row)) continue;
        strays.insert(sample_.columns[place][row]);
        ++rows;
        if (is_stray(date, row)) ++late;
      }
      if (strays.empty() || strays.size() > kMostDayValues || late < kDayRows * rows) continue;
      column.mutable_strays()->Assign(strays.begin(), strays.end());
      if (column.features_size() == 1) column.set_held(true);
    }
  }

  // For dates that have not gone on from job to job. They must be new to the series, so that a
  // campaign's start that steps back for good makes only one backfill.
  bool MayTellBackfill(const std::string& name) const {
    const auto tonight = std::ranges::find(job_.day_columns(), name, &pb::ColumnShares::column);
    if (tonight == job_.day_columns().end() || tonight->last_date() == 0) return false;
    return std::ranges::none_of(stretches_, [&](const pb::Stretch& stretch) {
      const pb::ColumnShares* known = DatesIn(stretch, name);
      return known != nullptr &&
             (SpansAWeek(*tonight) ? tonight->last_date() >= known->first_date()
                                   : tonight->last_date() == known->last_date());
    });
  }

  // All dates that go on must agree, since that of an article may well step back.
  int CountLaterStretches(std::span<const ColumnProfile> profiles) const {
    const auto goes_on = [&](const std::string& name) { return DatesGoOn(stretches_, name); };
    const bool any_goes_on = std::ranges::any_of(input_.columns(), goes_on);
    std::optional<int> fewest;
    for (int place = 0; place < std::ssize(profiles); ++place) {
      const std::string& name = input_.columns(place);
      const std::vector<Feature>& dates = profiles[place].dates;
      if (dates.empty() || !(any_goes_on ? goes_on(name) : MayTellBackfill(name))) continue;
      const auto is_later = [&](const pb::Stretch& stretch) {
        const pb::ColumnShares* shares = DatesIn(stretch, name);
        const auto is_earlier = [&](Feature date) { return date < shares->last_date(); };
        return shares != nullptr && static_cast<double>(std::ranges::count_if(dates, is_earlier)) >=
                                        kDayRows * static_cast<double>(dates.size());
      };
      const auto later = static_cast<int>(
          std::find_if_not(stretches_.rbegin(), stretches_.rend(), is_later) - stretches_.rbegin());
      // After a job whose clock was far ahead, all others would be backfills.
      const int64_t tomorrow = absl::ToUnixSeconds(absl::Now()) / 86'400 + 1;
      if (later > 0 && DatesIn(*stretches_.rbegin(), name)->last_date() > tomorrow) return 0;
      fewest = std::min(fewest.value_or(later), later);
    }
    return fewest.value_or(0);
  }

  void DivideIntoDays(int place) {
    const pb::ColumnShares& of_days = found_.at(place);
    const std::vector<Rows> days = RowsByValue(place);
    if (of_days.held()) HoldColumnsThatFollow(days);
    // The two parts of a usual night across midnight differ as evening and morning do.
    if (days.size() == 2 && !CutsStretches(of_days.column())) return;
    job_.set_column_of_days(place);
    for (const Rows& rows : days) {
      pb::Stretch& day = *job_.add_days();
      for (const pb::ColumnShares& own : FindDayColumns(input_, rows, empties_, kMostDayValues)) {
        const auto whole = found_.find(PlaceOfColumn(input_, own.column()));
        if (whole == found_.end()) continue;
        pb::ColumnShares& column = *day.add_columns() = whole->second;
        *column.mutable_features() = own.features();
        *column.mutable_shares() = own.shares();
      }
    }
  }

  const Rows& sample_;
  pb::JobSpec& job_;
  const pb::InputSpec& input_ = job_.input();
  const Stretches& stretches_ = job_.averages().stretches();
  std::vector<Feature> empties_;
  std::map<int, pb::ColumnShares> found_;  // By the column's place.
};

}  // namespace

std::vector<pb::ColumnShares> FindDayColumns(const pb::InputSpec& input, const Rows& sample,
                                             std::span<const Feature> empties, size_t most_values) {
  using pb::ColumnEncoding;
  std::vector<pb::ColumnShares> found;
  for (int column = 0; column < input.encodings_size() && sample.size() > 0; ++column) {
    const ColumnEncoding::Type type = input.encodings(column).type();
    if (type != ColumnEncoding::WEEKDAY && type != ColumnEncoding::CATEGORY &&
        type != ColumnEncoding::FLAG) {
      continue;
    }
    std::optional<pb::ColumnShares> shares =
        FindShares(sample.columns[column], empties[column], most_values);
    if (!shares) continue;
    shares->set_column(input.columns(column));
    found.push_back(*std::move(shares));
  }
  return found;
}

void PlanDays(const Rows& sample, std::span<const ColumnProfile> profiles, pb::JobSpec& job) {
  PlanHours(sample, job);
  DayPlanner(sample, job).Plan(profiles);
}

std::vector<std::pair<int, Feature>> HeldDays(const pb::JobSpec& job) {
  std::vector<std::pair<int, Feature>> held;
  if (job.latest_level()) return held;
  Stretches stretches = job.averages().stretches();
  *stretches.Add()->mutable_columns() = job.day_columns();
  for (const pb::ColumnShares& tonight : job.day_columns()) {
    const int place = PlaceOfColumn(job.input(), tonight.column());
    const bool is_weekday = job.input().encodings(place).type() == pb::ColumnEncoding::WEEKDAY;
    std::map<Feature, int> turns = CountTurns(stretches, tonight.column());
    if (tonight.has_held() && !tonight.held()) continue;
    if (is_weekday || tonight.held()) {
      for (const Feature feature : tonight.features()) turns.try_emplace(feature);
      for (const Feature feature : tonight.strays()) turns.try_emplace(feature);
    } else if (tonight.features_size() > 1 || turns[tonight.features(0)] < 2) {
      continue;  // Two campaigns side by side, or a new version, are best learnt by gradients.
    }
    for (const auto& [feature, count] : turns) held.emplace_back(place, feature);
  }
  return held;
}

std::vector<std::pair<int, Feature>> ValuesOfAllRows(const pb::JobSpec& job) {
  std::vector<std::pair<int, Feature>> values;
  for (const pb::ColumnShares& column : job.day_columns()) {
    if (column.features_size() != 1 || column.shares(0) < kDayRows) continue;
    values.emplace_back(PlaceOfColumn(job.input(), column.column()), column.features(0));
  }
  return values;
}

}  // namespace nightjar
