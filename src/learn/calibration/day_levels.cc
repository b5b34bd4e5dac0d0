#include "learn/calibration/day_levels.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "learn/calibration/level.h"

namespace nightjar {
namespace {

// As for the weekdays of a timestamp, the other rows are strays.
constexpr double kDayRows = 0.95;

using Stretches = google::protobuf::RepeatedPtrField<pb::Stretch>;

// Nothing if the column has more than two values, apart from strays such as late rows.
std::optional<pb::ColumnShares> FindShares(std::span<const Feature> features, Feature empty) {
  std::map<Feature, size_t> counts;
  for (const Feature feature : features) ++counts[feature];
  const size_t present = features.size() - std::exchange(counts[empty], 0);
  std::map<Feature, size_t> commonest;
  for (size_t covered = 0; static_cast<double>(covered) < kDayRows * present;) {
    if (commonest.size() == 2) return std::nullopt;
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

int PlaceOfColumn(const pb::InputSpec& input, const std::string& name) {
  return static_cast<int>(std::ranges::find(input.columns(), name) - input.columns().begin());
}

const pb::ColumnShares* SharesIn(const pb::Stretch& stretch, const std::string& column) {
  const auto found = std::ranges::find(stretch.columns(), column, &pb::ColumnShares::column);
  return found == stretch.columns().end() ? nullptr : &*found;
}

double ShareOf(const pb::ColumnShares& column, Feature feature) {
  const auto place = std::ranges::find(column.features(), feature) - column.features().begin();
  return place < column.shares_size() ? column.shares(static_cast<int>(place)) : 0;
}

// For each value of a column that takes turns: in how many separate runs of stretches it has come.
// A column with a value that is always there, such as a rare flag, is left to the gradients.
std::map<Feature, int> CountTurns(const Stretches& stretches, const std::string& column) {
  std::map<Feature, int> turns;
  std::set<Feature> missed;
  const pb::ColumnShares* before = nullptr;
  for (const pb::Stretch& stretch : stretches) {
    const pb::ColumnShares* now = SharesIn(stretch, column);
    if (now == nullptr) continue;
    for (const Feature feature : now->features()) {
      if (before != nullptr && ShareOf(*before, feature) > 0) continue;
      ++turns[feature];
      if (before != nullptr) missed.insert(feature);
    }
    for (int i = 0; before != nullptr && i < before->features_size(); ++i) {
      if (ShareOf(*now, before->features(i)) == 0) missed.insert(before->features(i));
    }
    before = now;
  }
  if (missed.size() < turns.size()) turns.clear();
  return turns;
}

// The jobs of an hourly series join into days, so that a day's level is that of all its hours.
void AppendNight(const pb::Stretch& night, Stretches& stretches) {
  const auto has_same_values = [](const pb::ColumnShares& one, const pb::ColumnShares& other) {
    return one.column() == other.column() && std::ranges::equal(one.features(), other.features());
  };
  if (stretches.empty() ||
      !std::ranges::equal(stretches.rbegin()->columns(), night.columns(), has_same_values)) {
    *stretches.Add() = night;
    return;
  }
  pb::Stretch& last = *stretches.rbegin();
  last.set_information(last.information() + night.information());
  const float part = night.information() / last.information();
  last.set_level(std::lerp(last.level(), night.level(), part));
  for (int column = 0; column < night.columns_size(); ++column) {
    for (int i = 0; float& share : *last.mutable_columns(column)->mutable_shares()) {
      share = std::lerp(share, night.columns(column).shares(i++), part);
    }
  }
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
    std::set<int> recurring;
    for (const pb::ColumnShares& column : stretches[0].columns()) {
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

std::vector<pb::ColumnShares> FindDayColumns(const pb::InputSpec& input, const Rows& sample,
                                             std::span<const Feature> empties) {
  using pb::ColumnEncoding;
  std::vector<pb::ColumnShares> found;
  std::vector<pb::ColumnShares> of_folders;  // Scored rows may lack these, so they are fitted last.
  for (int column = 0; column < input.encodings_size() && sample.size() > 0; ++column) {
    const ColumnEncoding& encoding = input.encodings(column);
    const ColumnEncoding::Type type = encoding.type();
    const bool is_weekday = type == ColumnEncoding::WEEKDAY;
    if (!is_weekday && type != ColumnEncoding::CATEGORY && type != ColumnEncoding::FLAG) continue;
    std::optional<pb::ColumnShares> shares = FindShares(sample.columns[column], empties[column]);
    if (!shares) continue;
    shares->set_column(input.columns(column));
    // The rows' own weekday leaves nothing for another column to say.
    if (is_weekday && !encoding.dropout()) return {*shares};
    (encoding.dropout() ? of_folders : found).push_back(*std::move(shares));
  }
  found.insert(found.end(), of_folders.begin(), of_folders.end());
  return found;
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
    if (is_weekday) {
      for (const Feature feature : tonight.features()) turns.try_emplace(feature);
    } else if (tonight.features_size() > 1 || turns[tonight.features(0)] < 2) {
      continue;  // Two campaigns side by side, or a new version, are best learnt by gradients.
    }
    for (const auto& [feature, count] : turns) held.emplace_back(place, feature);
  }
  return held;
}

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

void LearnDayLevels(const pb::InputSpec& input, const pb::Stretch& night,
                    pb::ColumnAverages& averages) {
  if (night.columns().empty()) return;
  AppendNight(night, *averages.mutable_stretches());
  ForgetOldStretches(*averages.mutable_stretches());
  LevelFit fit(averages.stretches());
  for (const pb::ColumnShares& column : night.columns()) {
    const int place = PlaceOfColumn(input, column.column());
    if (place < averages.columns_size()) fit.Fit(column.column(), *averages.mutable_columns(place));
  }
}

}  // namespace nightjar
