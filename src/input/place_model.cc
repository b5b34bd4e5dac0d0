#include "input/place_model.h"

#include <algorithm>
#include <cmath>

namespace nightjar {
namespace {

constexpr size_t kSlots = SketchedRows::kSlots;

double Logit(double chance) { return std::log(chance / (1 - chance)); }
double SmoothedRate(const PlaceTally& tally) { return (tally.clicks + 0.5) / (tally.rows + 1); }

// Of the rows' chances of a click.
struct Chances {
  double mean = 0;
  double curvature = 0;  // The mean's derivative by the level.

  double variance() const { return mean * (1 - mean) - curvature; }
};

Chances ChancesAt(std::span<const float> odds, double level) {
  const double factor = std::exp(level);
  Chances sums;
  for (const float own : odds) {
    const double chance = own * factor / (1 + own * factor);
    sums.mean += chance;
    sums.curvature += chance * (1 - chance);
  }
  const auto rows = static_cast<double>(odds.size());
  return {sums.mean / rows, sums.curvature / rows};
}

Level FitLevel(const SampledPlace& place, std::span<const float> odds) {
  const double rate = SmoothedRate(place.tally);
  double level = Logit(rate);
  Chances chances;
  for (double step = 1, tries = 0; std::abs(step) > 1e-3 && tries < 20; ++tries, level += step) {
    chances = ChancesAt(odds, level);
    step = std::clamp((rate - chances.mean) / chances.curvature, -2.0, 2.0);
  }
  // The labels are those of all rows read, but only the sketched ones show the mix.
  const double unseen = 1 / static_cast<double>(odds.size()) - 1 / place.tally.rows;
  const double variance = chances.curvature / place.tally.rows + chances.variance() * unseen;
  return {place.time, level, chances.curvature * chances.curvature / variance};
}

}  // namespace

PlaceModel::PlaceModel(std::span<const SampledPlace> places)
    : places_(places), weights_(kSlots), left_out_(kSlots) {
  LeaveOutClocks();
  Train();
  for (const SampledPlace& place : places_) {
    std::vector<float>& odds = odds_.emplace_back();
    for (size_t row = 0; row < place.sketch.size(); ++row) {
      odds.push_back(std::exp(MarginOf(place.sketch[row])));
    }
    levels_.push_back(FitLevel(place, odds));
  }
}

// A feature that fills some places and is missing from others, like the hour, would explain any
// change in the click rate.
void PlaceModel::LeaveOutClocks() {
  std::vector<bool> fills(kSlots);
  std::vector<bool> misses(kSlots);
  for (const SampledPlace& place : places_) {
    const size_t rows = std::min<size_t>(place.sketch.size(), kComparedRecords);
    std::vector<uint32_t> counts(kSlots);
    for (size_t entry = 0; entry < place.sketch.starts[rows]; ++entry) {
      ++counts[place.sketch.slots[entry]];
    }
    for (size_t slot = 0; slot < kSlots; ++slot) {
      if (5 * size_t{counts[slot]} > 4 * rows) fills[slot] = true;
      if (5 * size_t{counts[slot]} < rows) misses[slot] = true;
    }
  }
  for (size_t slot = 0; slot < kSlots; ++slot) left_out_[slot] = fills[slot] && misses[slot];
}

// AdaGrad, on a few rows of each place in turn. Their gradients are centred, so that a weight
// learns only from differences within a place.
void PlaceModel::Train() {
  constexpr size_t kBatch = 64;
  size_t longest = 0;
  std::vector<double> levels;
  for (const SampledPlace& place : places_) {
    longest = std::max(longest, place.sketch.size());
    levels.push_back(Logit(SmoothedRate(place.tally)));
  }
  std::vector<float> gradients(kSlots);
  std::vector<float> squares(kSlots);
  for (size_t first = 0; first < longest; first += kBatch) {
    for (size_t place = 0; place < places_.size(); ++place) {
      const SketchedRows& rows = places_[place].sketch;
      if (first + kBatch > rows.size()) continue;
      std::array<float, kBatch> chances{};
      float error = 0;
      float curvature = 1e-6F;
      for (size_t i = 0; i < kBatch; ++i) {
        const float margin = MarginOf(rows[first + i]) + static_cast<float>(levels[place]);
        chances[i] = 1 / (1 + std::exp(-margin));
        error += chances[i] - rows.labels[first + i];
        curvature += chances[i] * (1 - chances[i]);
      }
      levels[place] -= error / (4 * curvature + 16);
      for (size_t i = 0; i < kBatch; ++i) {
        const float centred = chances[i] * (1 - (1 - chances[i]) * error / curvature);
        for (const auto slot : rows[first + i]) gradients[slot] += centred - rows.labels[first + i];
      }
      const size_t entries = rows.starts[first + kBatch] - rows.starts[first];
      const float width = std::max(static_cast<float>(entries) / kBatch, 8.0F);
      const float slowness = std::sqrt(width);
      for (const auto slot : std::span(rows.slots).subspan(rows.starts[first], entries)) {
        const float gradient = std::exchange(gradients[slot], 0);
        if (gradient == 0 || left_out_[slot]) continue;
        squares[slot] += gradient * gradient;
        weights_[slot] -= gradient / (width / 2 + slowness * std::sqrt(squares[slot]));
      }
    }
  }
}

float PlaceModel::MarginOf(std::span<const SketchedRows::Slot> row) const {
  float margin = 0;
  for (const auto slot : row) margin += weights_[slot];
  return std::clamp(margin, -12.0F, 12.0F);
}

std::vector<PlaceTally> PlaceModel::TalliesAtOneMix() const {
  std::vector<PlaceTally> tallies;
  const double level = levels_[levels_.size() / 2].value;
  const double usual = Logit(ChancesAt(odds_.front(), level).mean);
  for (size_t place = 0; place < places_.size(); ++place) {
    const double factor = std::exp(usual - Logit(ChancesAt(odds_[place], level).mean));
    PlaceTally& tally = tallies.emplace_back(places_[place].tally);
    tally.clicks *= factor / (1 + tally.rate() * (factor - 1));
  }
  return tallies;
}

// A score test of each common feature's effect for a slope in time.
double PlaceModel::DriftOfEffects() const {
  struct Sums {
    double rows = 0;
    double score = 0;
    double information = 0;
  };
  std::vector<Sums> slots(kSlots);
  double all_rows = 0;
  for (size_t place = 0; place < places_.size(); ++place) {
    const SketchedRows& rows = places_[place].sketch;
    const double time = places_[place].time - 0.5;
    const double factor = std::exp(levels_[place].value);
    const Chances chances = ChancesAt(odds_[place], levels_[place].value);
    const auto count = static_cast<double>(rows.size());
    double error = chances.mean;
    for (const float label : rows.labels) error -= label / count;
    for (size_t row = 0; row < rows.size(); ++row) {
      const double chance = odds_[place][row] * factor / (1 + odds_[place][row] * factor);
      const double curvature = chance * (1 - chance);
      const double residual = chance - rows.labels[row] - curvature * error / chances.curvature;
      for (const auto slot : rows[row]) {
        slots[slot].rows += 1;
        slots[slot].score += time * residual;
        slots[slot].information += time * time * curvature;
      }
    }
    all_rows += count;
  }
  double tested = 0;
  double excess = 0;
  double information = 0;
  double share_squares = 0;
  for (size_t slot = 0; slot < kSlots; ++slot) {
    const double share = slots[slot].rows / all_rows;
    const double own = slots[slot].information * (1 - share);
    if (left_out_[slot] || share < 0.002 || own < 2) continue;
    tested += 1;
    excess += slots[slot].score * slots[slot].score / own - 1;
    information += own;
    share_squares += share * share;
  }
  const bool beyond_chance = excess > 5 * std::sqrt(2 * tested) + 10;
  return beyond_chance ? std::sqrt(excess / information * share_squares) : 0;
}

}  // namespace nightjar
