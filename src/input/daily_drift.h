// Separates drift from a daily cycle. A cycle ends the day where it began, so whatever gap is left
// between the two ends is drift.
#pragma once

#include "input/place_model.h"

namespace nightjar {

// How far drift has taken the level at the input's end beyond its mean, in log odds. It is less, or
// 0, as far as the levels leave doubt. `drift_of_effects` is PlaceModel's.
double DriftBeyondMean(std::span<const Level> levels, double drift_of_effects);

}  // namespace nightjar
