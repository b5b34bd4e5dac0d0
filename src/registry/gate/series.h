// Whether a night's totals fit the series of nights before it.
//
// A night fits if it is near any one of them. So a weekend that has been seen once is known, and a
// strange night that was accepted makes room only for its own kind.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <string>

#include "job/gate.pb.h"

namespace nightjar {

using Nights = google::protobuf::RepeatedPtrField<pb::Night>;

// Two weeks, so that each weekday is there even after a night was lost.
constexpr int kNightsRemembered = 14;
// Fewer rows make a trial or an update, whose size and loss say nothing about the next one.
constexpr uint64_t kLeastRowsOfANight = 5000;

// How many chances to click the night had, which is what chance is judged by. Weighted rows count
// by their worth.
inline uint64_t Impressions(const pb::Night& night) {
  const uint64_t count = std::max(night.rows(), night.trials());
  if (night.worth() == 0 || count == 0) return count;
  return std::max<uint64_t>(std::llround(static_cast<double>(count) * night.worth()), 1);
}

// Each returns why the night does not fit, or nothing. Every night fits an empty series.

// `doubt` is the factor by which `rows` may be too low an estimate.
std::optional<std::string> OddVolume(const Nights& nights, uint64_t rows, double doubt);
// Rows of totals are about as many every night, however many trials were lost.
std::optional<std::string> OddTrials(const Nights& nights, const pb::Night& tonight);
std::optional<std::string> OddClickRate(const Nights& nights, const pb::Night& tonight);
// `deviation` is that of a single rating.
std::optional<std::string> OddMeanRating(const Nights& nights, const pb::Night& tonight,
                                         double deviation);

// Whether two click rates differ by more than `factor`, and beyond chance.
bool RatesDiffer(const pb::Night& a, const pb::Night& b, double factor);
// The same with the lower bar for chance that OddClickRate has, for exact totals.
bool RateIsOff(const pb::Night& usual, const pb::Night& tonight, double factor);

// The impressions of all the nights, and their click rate.
pb::Night Pooled(const Nights& nights);

}  // namespace nightjar
