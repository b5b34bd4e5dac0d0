#include "input/daily_drift.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <valarray>

namespace nightjar {
namespace {

using Vector = std::valarray<double>;

constexpr size_t kHours = 24;
constexpr size_t kHoursOfLateClicks = 2;
constexpr int kMostWaves = 7;  // In the whole input, which may be a week.

// Neighbouring places share their hour's oddities, so they are not independent witnesses.
std::vector<Level> ByHour(std::span<const Level> levels, size_t count) {
  std::vector<Level> hours(kHours);
  for (const Level& level : levels) {
    Level& hour = hours[std::min(static_cast<size_t>(level.time * kHours + 0.1), kHours - 1)];
    hour.time += level.precision * level.time;
    hour.value += level.precision * level.value;
    hour.precision += level.precision;
  }
  hours.resize(count);
  std::erase_if(hours, [](const Level& hour) { return hour.precision == 0; });
  for (Level& hour : hours) {
    hour.time /= hour.precision;
    hour.value /= hour.precision;
  }
  return hours;
}

// Weighted least squares of the levels on a constant and any added waves, by Gram-Schmidt.
class WaveFit {
 public:
  explicit WaveFit(std::span<const Level> levels)
      : times_(levels.size()), roots_(levels.size()), values_(levels.size()) {
    for (size_t i = 0; i < levels.size(); ++i) {
      times_[i] = levels[i].time;
      roots_[i] = std::sqrt(levels[i].precision);
      values_[i] = roots_[i] * levels[i].value;
    }
    Add(roots_);
  }

  WaveFit With(double waves) const {
    WaveFit fit = *this;
    fit.Add(roots_ * std::sin(2 * std::numbers::pi * waves * times_));
    fit.Add(roots_ * std::cos(2 * std::numbers::pi * waves * times_));
    return fit;
  }

  double misfit() const { return Dot(Rest(values_), values_); }  // Chi-squared.

  // The fit with a straight line too.
  struct Line {
    double slope = 0;
    double variance = 0;  // The slope's, widened for any misfit.
    double misfit = 0;
    double freedom = 0;

    double roughness() const { return std::max(misfit / freedom, 1.0); }
  };
  Line WithLine() const {
    const Vector line = Rest(roots_ * times_);
    const double precision = Dot(line, line) + 1e-9;
    Line fit{.slope = Dot(line, values_) / precision};
    fit.misfit = misfit() - fit.slope * fit.slope * precision;
    fit.freedom = static_cast<double>(times_.size()) - static_cast<double>(basis_.size()) - 1;
    fit.variance = fit.roughness() / precision;
    return fit;
  }

 private:
  static double Dot(const Vector& a, const Vector& b) { return (a * b).sum(); }

  Vector Rest(Vector vector) const {
    for (const Vector& unit : basis_) vector -= Dot(vector, unit) * unit;
    return vector;
  }

  void Add(const Vector& term) {
    const Vector rest = Rest(term);
    basis_.emplace_back(rest / std::sqrt(Dot(rest, rest) + 1e-9));
  }

  Vector times_;
  Vector roots_;  // Of the precisions.
  Vector values_;
  std::vector<Vector> basis_;
};

// Each further wave makes the slope less certain, so it must earn its place.
WaveFit::Line FitCycleAndLine(std::span<const Level> hours) {
  WaveFit fit = WaveFit(hours).With(1).With(2);
  for (int waves = 3; waves <= kMostWaves; ++waves) {
    const WaveFit::Line richer = fit.With(waves).WithLine();
    if (richer.freedom < 6) break;
    if (fit.WithLine().misfit - richer.misfit > 10 * richer.roughness()) fit = fit.With(waves);
  }
  return fit.WithLine();
}

// Late clicks, a sudden change at midnight, and an input that is not a whole day all leave a gap
// too. This is whether the levels rule them out.
bool IsPlainlyDrift(std::span<const Level> hours) {
  const WaveFit flat(hours);
  const WaveFit::Line line = flat.With(1).With(2).WithLine();
  if (line.misfit > line.freedom + 3 * std::sqrt(2 * line.freedom)) return false;
  for (int percent = 20; percent <= 200; percent += 2) {
    if (flat.With(percent / 100.0).misfit() < line.misfit + 12) return false;
  }
  return line.slope * line.slope > 16 * line.variance;
}

}  // namespace

std::optional<double> RiseByDrift(std::span<const Level> levels, double drift_of_effects) {
  const std::vector<Level> early = ByHour(levels, kHours - kHoursOfLateClicks);
  if (early.size() < 10) return std::nullopt;
  const std::vector<Level> hours = ByHour(levels, kHours);
  WaveFit::Line line = FitCycleAndLine(early);
  // The last hours nearly halve the slope's error, so they count unless they lower it by more than
  // chance would.
  const WaveFit::Line whole = FitCycleAndLine(hours);
  const double by_chance = 2 * std::sqrt(std::max(line.variance - whole.variance, 0.0));
  if (whole.slope > line.slope - by_chance) line = whole;
  // Drift changes features one by one, whereas the other causes of a gap change all rows alike.
  const bool effects_explain_it = std::abs(line.slope) < 4 * drift_of_effects;
  if (!effects_explain_it && !IsPlainlyDrift(hours)) return std::nullopt;
  return line.slope * std::max(1 - line.variance / (line.slope * line.slope + 1e-12), 0.0);
}

// Exact for a parabola through the three midnights.
double DriftBeyondMean(double rise, std::optional<double> rise_before) {
  return rise / 2 + (rise - rise_before.value_or(rise)) / 12;
}

}  // namespace nightjar
