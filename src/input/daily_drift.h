// Separates drift from a daily cycle. A cycle ends the day where it began, so whatever gap is left
// between the two ends is drift.
#pragma once

#include "input/place_model.h"

namespace nightjar {

// How far drift has moved the level from the input's start to its end, in log odds. It is less as
// far as the levels leave doubt, and nothing if drift may not be the cause. `drift_of_effects` is
// PlaceModel's.
std::optional<double> RiseByDrift(std::span<const Level> levels, double drift_of_effects);

// How far that leaves the level beyond its mean. Within one day, drift that bends looks like a
// cycle, but the bend shows against the rise of the day before.
double DriftBeyondMean(double rise, std::optional<double> rise_before);

}  // namespace nightjar
