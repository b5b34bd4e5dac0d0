// The one sampler of the input. It reads a little at each of many evenly spaced places.
#pragma once

#include "data/input/plan/survey.h"

namespace nightjar {

// Primes, so that the places do not all fall at the starts of files.
inline constexpr size_t kOrderPlaces = 61;
inline constexpr size_t kSpreadPlaces = 127;

struct Sampling {
  size_t places = 32;
  uint64_t bytes = 32 << 10;  // Of text at each place, at most.
  // Where more of an archive's text than this lies between two restart points, or it has none, the
  // places move to the start of that stretch. So do those in a remote row group. The default
  // suits a sample that must be cheap.
  uint64_t max_seek_bytes = 1 << 20;
};

// In file order, from the input's very start to its very end. No two overlap, so places that would
// coincide are fewer. Each has its `text_bytes`.
absl::StatusOr<std::vector<pb::Piece>> ChoosePlaces(const InputSurvey& survey, Sampling sampling);

// The rows at each place. Columns that pass with time keep their values.
absl::StatusOr<std::vector<Rows>> ReadPlaces(const InputSurvey& survey, Sampling sampling,
                                             Labels labels = Labels::kRequired);
absl::StatusOr<std::vector<Rows>> ReadPlaces(const InputSurvey& survey,
                                             std::span<const pb::Piece> places, Labels labels);

// Appends those at one place, just as `spec` reads them.
absl::Status ReadPlace(const pb::InputSpec& spec, const pb::Piece& place, Labels labels,
                       Rows& rows);

Rows JoinRows(std::span<const Rows> parts);

}  // namespace nightjar
