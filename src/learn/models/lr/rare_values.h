// AdaGrad's beta sets how far a weight moves on its first few clicks. The best beta is about one
// over the variance of the true effects of such rare values, and that varies widely: returning
// users differ by about 1 in log odds, and many other ids not at all. See
// journal/beta-of-rare-values.md.
#pragma once

#include <span>

#include "data/input/plan/survey.h"

namespace nightjar {

// The variance of the effects of rare values in log odds, as far as the rows prove it beyond
// chance, or else 0. `places` are samples from places apart, of an input of `all_rows`.
double VarianceOfRareValues(std::span<const Rows> places, uint64_t all_rows);

// For the first job of a series, whose rows have so many `features`. It is kClickBeta or less.
absl::StatusOr<float> MeasureBeta(const InputSurvey& input, float features);

}  // namespace nightjar
