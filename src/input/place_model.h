// A click rate may change because other features have come, as when an ad goes viral, or because
// the same rows are clicked more. Only the second concerns the bias. A small logistic regression,
// with an intercept for each place, tells them apart.
#pragma once

#include "input/sampled_places.h"

namespace nightjar {

// The log odds of a click at one time, for rows of equal features.
struct Level {
  double time = 0;
  double value = 0;
  double precision = 0;  // One over its variance.
};

class PlaceModel {
 public:
  // `places` must outlive this.
  explicit PlaceModel(std::span<const SampledPlace> places);

  std::span<const Level> levels() const { return levels_; }  // One for each place.

  // Each place's tally, had its rows had the first place's mix of features.
  std::vector<PlaceTally> TalliesAtOneMix() const;

  // The deviation of the change in level, from the input's start to its end, that would come by
  // chance from how much single features' effects change. 0 if they hold still.
  double DriftOfEffects() const;

 private:
  void LeaveOutClocks();
  void Train();
  float MarginOf(std::span<const SketchedRows::Slot> row) const;

  std::span<const SampledPlace> places_;
  std::vector<float> weights_;
  std::vector<bool> left_out_;
  std::vector<std::vector<float>> odds_;  // [place][sketched row], without the level.
  std::vector<Level> levels_;
};

}  // namespace nightjar
