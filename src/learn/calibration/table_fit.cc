#include "learn/calibration/table_fit.h"

#include <span>

#include "learn/calibration/cell_times.h"
#include "learn/calibration/cells.h"
#include "learn/calibration/level_filter.h"
#include "learn/calibration/log_odds.h"

namespace nightjar {
namespace {

// journal/level-table.md has the trials behind these.
constexpr double kChangeOfOneNat = 0.05;   // A change of the level by this much costs one nat.
constexpr double kCostOfEffect = 0.5;      // Relative to a change of the same size.
constexpr double kSmallChange = 0.008;     // Below this, the cost of a change is its square's.
constexpr double kOutageDeviations = 2.5;  // A cell that is further off counts for less.

// A symmetric, positive definite matrix.
class NormalMatrix {
 public:
  explicit NormalMatrix(size_t size) : size_(size), values_(size * size) {}

  double& at(size_t row, size_t column) { return values_[row * size_ + column]; }

  // Cholesky's method. It leaves the factor in the lower triangle, for Solve.
  void Factorize() {
    for (size_t row = 0; row < size_; ++row) {
      for (size_t column = 0; column <= row; ++column) {
        double rest = at(row, column);
        for (size_t k = 0; k < column; ++k) rest -= at(row, k) * at(column, k);
        at(row, column) =
            column < row ? rest / at(column, column) : std::sqrt(std::max(rest, 1e-9));
      }
    }
  }

  std::vector<double> Solve(std::vector<double> x) {
    for (size_t row = 0; row < size_; ++row) {
      for (size_t k = 0; k < row; ++k) x[row] -= at(row, k) * x[k];
      x[row] /= at(row, row);
    }
    for (size_t row = size_; row-- > 0;) {
      x[row] /= at(row, row);
      for (size_t k = 0; k < row; ++k) x[k] -= at(row, k) * x[row];
    }
    return x;
  }

 private:
  size_t size_;
  std::vector<double> values_;
};

bool IsWeekend(const pb::TableColumn& column, int value) {
  return column.has_weekend() && (value == 0 || value == 6);
}

// Newton's method, in which each absolute cost is replaced by the square that touches it. The
// unknowns are the days' levels, and then the effects less their priors.
class EffectFit {
 public:
  explicit EffectFit(pb::LevelTable& table) : table_(table) {
    for (std::pair<int, bool> day; const pb::Cell& cell : table.cells()) {
      if (day_weights_.empty() || DayOfLevel(cell) != day) day_weights_.push_back(0);
      day = DayOfLevel(cell);
      day_weights_.back() += cell.weight();
      terms_.push_back({day_weights_.size() - 1});
    }
    for (const double weight : day_weights_) hourly_weights_.push_back(weight / kHoursOfDay);
    unknowns_.resize(day_weights_.size());
    priors_.resize(terms_.size());
    for (int column = 0; column < table.columns_size(); ++column) AddColumn(column);
    CountVotes();
  }

  TableEffects Fit() {
    constexpr int kMostSweeps = 100;
    if (unknowns_.size() > day_weights_.size()) {
      const std::vector<pb::Cell> cells(table_.cells().begin(), table_.cells().end());
      std::fill_n(unknowns_.begin(), day_weights_.size(), LevelOfCells(cells));
      for (int sweep = 0; sweep < kMostSweeps && !Improve(sweep); ++sweep) {
      }
    }
    TableEffects effects;
    for (size_t column = 0; const pb::TableColumn& own : table_.columns()) {
      effects.emplace_back();
      for (int value = 0; value < own.values_size(); ++value) {
        double effect = own.values(value).prior();
        for (const size_t unknown : of_values_[column][value]) effect += unknowns_[unknown];
        effects.back().push_back(effect);
      }
      ++column;
    }
    return effects;
  }

 private:
  // The 24 unknowns of a column of hours, with the variances that their prior has so far.
  struct Cycle {
    size_t first;
    double of_hour = 0.1;
    double of_step = 0.1;  // From one hour to the next.
  };

  size_t AddUnknown() {
    unknowns_.push_back(0);
    return unknowns_.size() - 1;
  }

  // Values that share their days also share one effect's cost. Otherwise a change of the level
  // would be cheaper than to give all of them effects.
  size_t AddCostly(double share) {
    constexpr double kLeastShare = 1.0 / 8;
    const double cost = std::max(share, kLeastShare) * kCostOfEffect / kChangeOfOneNat;
    return costly_.emplace_back(AddUnknown(), cost).first;
  }

  double LargestShare(std::span<const double> weights) const {
    double share = 0;
    for (size_t day = 0; day < weights.size(); ++day) {
      share = std::max(share, weights[day] / day_weights_[day]);
    }
    return share;
  }

  // The first time that a value has a day to itself, a change may as well be lasting. So only a
  // value that recurs gets an effect. Hours and the weekend are known to recur.
  void AddColumn(int index) {
    pb::TableColumn& column = *table_.mutable_columns(index);
    std::vector weights(column.values_size(), std::vector<double>(day_weights_.size()));
    for (size_t i = 0; const pb::Cell& cell : table_.cells()) {
      const size_t day = terms_[i++][0];
      if (ValueIn(cell, index) >= 0) weights[ValueIn(cell, index)][day] += cell.weight();
    }
    auto& of_values = of_values_.emplace_back(column.values_size());
    if (column.is_hours()) cycles_.push_back({unknowns_.size()});
    for (size_t day = 0; column.is_hours() && day < day_weights_.size(); ++day) {
      const auto hours = std::ranges::count_if(weights, [&](auto& own) { return own[day] > 0; });
      if (hours == 0) continue;
      hourly_weights_[day] =
          std::max(hourly_weights_[day], day_weights_[day] / static_cast<double>(hours));
    }
    const size_t weekend = column.has_weekend() ? AddCostly(1) : 0;
    for (int value = 0; value < column.values_size(); ++value) {
      if (Recurs(weights[value])) column.mutable_values(value)->set_recurs(true);
      if (column.is_hours() && value < kHoursOfDay) {
        of_values[value].push_back(AddUnknown());
      } else if (column.values(value).recurs() && std::ranges::max(weights[value]) > 0) {
        of_values[value].push_back(AddCostly(LargestShare(weights[value])));
      }
      if (IsWeekend(column, value)) of_values[value].push_back(weekend);
    }
    for (size_t i = 0; i < terms_.size(); ++i) {
      const int value = ValueIn(table_.cells(static_cast<int>(i)), index);
      if (value < 0) continue;
      priors_[i] += column.values(value).prior();
      terms_[i].insert(terms_[i].end(), of_values[value].begin(), of_values[value].end());
    }
  }

  // `weights` has those of one value, by day.
  bool Recurs(std::span<const double> weights) const {
    constexpr double kNearlyAll = 0.98;
    int turns = 0;
    for (size_t day = 0; day < weights.size(); ++day) {
      if (weights[day] == 0) continue;
      if (weights[day] < kNearlyAll * day_weights_[day]) return true;
      if (day == 0 || weights[day - 1] == 0) ++turns;
    }
    return turns > 1;
  }

  // The few late rows before the table's first whole day have a small vote, and so have those after
  // its last midnight. Any other small day, such as a quiet Saturday, has a whole one.
  void CountVotes() {
    if (hourly_weights_.empty()) return;
    std::vector<double> sorted = hourly_weights_;
    std::ranges::sort(sorted);
    const double half = sorted[sorted.size() / 2] / 2;
    votes_.assign(sorted.size(), 1);
    for (size_t day = 0; hourly_weights_[day] < half; ++day) {
      votes_[day] = hourly_weights_[day] / half;
    }
    if (votes_.size() < 2) return;
    const double half_of_day_before = std::min(half, hourly_weights_.rbegin()[1] / 2);
    votes_.back() = std::min(hourly_weights_.back() / half_of_day_before, 1.0);
  }

  // Returns whether the fit has settled.
  bool Improve(int sweep) {
    matrix_ = NormalMatrix(unknowns_.size());
    pulls_.assign(unknowns_.size(), 0);
    AddCells(/*doubts_outliers=*/sweep > 3);
    // The corners of the absolute costs start round, or an unknown could never leave 0.
    constexpr double kSharpest = 0.002;
    const double corner = std::max(0.3 * std::pow(0.8, sweep), kSharpest);
    for (size_t day = 1; day < day_weights_.size(); ++day) {
      const double vote = std::min(votes_[day - 1], votes_[day]);
      const double size = std::abs(unknowns_[day] - unknowns_[day - 1]);
      Tie(day, day - 1, vote / kChangeOfOneNat / std::max({size, corner, kSmallChange}));
    }
    for (const auto& [effect, cost] : costly_) {
      Hold(effect, cost / std::max(std::abs(unknowns_[effect]), corner));
    }
    for (const Cycle& cycle : cycles_) {
      for (size_t hour = 0; hour < kHoursOfDay; ++hour) {
        Hold(cycle.first + hour, 0.5 / cycle.of_hour);
        Tie(cycle.first + hour, cycle.first + (hour + 1) % kHoursOfDay, 0.5 / cycle.of_step);
      }
    }
    matrix_.Factorize();
    double largest = 0;
    for (size_t i = 0; const double step : matrix_.Solve(pulls_)) {
      unknowns_[i++] += std::clamp(step, -1.0, 1.0);
      largest = std::max(largest, std::abs(step));
    }
    for (Cycle& cycle : cycles_) LearnVariances(cycle);
    return corner == kSharpest && largest < 2e-4;
  }

  void AddCells(bool doubts_outliers) {
    for (size_t i = 0; i < terms_.size(); ++i) {
      const pb::Cell& cell = table_.cells(static_cast<int>(i));
      double sum = priors_[i];
      for (const size_t term : terms_[i]) sum += unknowns_[term];
      const double chance = std::clamp(Sigmoid(cell.offset() + cell.slope() * sum), 1e-9, 1 - 1e-9);
      const double information = cell.weight() * chance * (1 - chance);
      const double error = (cell.clicks() - cell.weight() * chance) / information;
      double precision = 1 / (1 / information + cell.noise() + kCellNoise * kCellNoise);
      // In a small cell a single click is many deviations off, so one click is always allowed.
      const double allowed = kOutageDeviations / std::sqrt(precision) + 1 / information;
      if (doubts_outliers && std::abs(error) > allowed) precision *= allowed / std::abs(error);
      for (const size_t term : terms_[i]) {
        pulls_[term] += precision * cell.slope() * error;
        for (const size_t other : terms_[i]) {
          matrix_.at(term, other) += precision * cell.slope() * cell.slope();
        }
      }
    }
  }

  // These two add the cost of a square: of one unknown, and of the difference of two.
  void Hold(size_t unknown, double stiffness) {
    matrix_.at(unknown, unknown) += stiffness;
    pulls_[unknown] -= stiffness * unknowns_[unknown];
  }
  void Tie(size_t one, size_t other, double stiffness) {
    for (const auto& [own, far] : {std::pair(one, other), std::pair(other, one)}) {
      matrix_.at(own, own) += stiffness;
      matrix_.at(own, far) -= stiffness;
      pulls_[own] -= stiffness * (unknowns_[own] - unknowns_[far]);
    }
  }

  // One step of expectation maximization. Hours that differ only by chance then get no effects.
  void LearnVariances(Cycle& cycle) {
    cycle.of_hour = cycle.of_step = 1e-7;
    for (size_t hour = 0; hour < kHoursOfDay; ++hour) {
      const size_t own = cycle.first + hour;
      const size_t next = cycle.first + (hour + 1) % kHoursOfDay;
      std::vector<double> unit(unknowns_.size());
      unit[own] = 1;
      const std::vector<double> covariances = matrix_.Solve(std::move(unit));
      cycle.of_hour += (std::pow(unknowns_[own], 2) + covariances[own]) / kHoursOfDay;
      cycle.of_step += (std::pow(unknowns_[own] - unknowns_[next], 2) +
                        2 * (covariances[own] - covariances[next])) /
                       kHoursOfDay;
    }
  }

  pb::LevelTable& table_;
  std::vector<double> day_weights_;
  std::vector<double> hourly_weights_;      // By day: the mean of the hours that have rows.
  std::vector<double> votes_;               // By day: the share of a change's cost that it pays.
  std::vector<std::vector<size_t>> terms_;  // By cell: its unknowns, of which its day's is first.
  std::vector<double> priors_;              // By cell: the sum of its values' priors.
  std::vector<std::vector<std::vector<size_t>>> of_values_;  // [column][value]: its unknowns.
  std::vector<std::pair<size_t, double>> costly_;  // Effects, each with the cost of its size.
  std::vector<Cycle> cycles_;
  std::vector<double> unknowns_;
  NormalMatrix matrix_{0};
  std::vector<double> pulls_;
};

}  // namespace

TableEffects FitEffects(pb::LevelTable& table) { return EffectFit(table).Fit(); }

}  // namespace nightjar
