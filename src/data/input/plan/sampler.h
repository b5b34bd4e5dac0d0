// The one sampler of the input. It cuts the input into equal stretches, and reads a little at one
// place in each. The places are drawn from a fixed seed, so that they keep in step with no files.
#pragma once

#include "data/input/plan/survey.h"

namespace nightjar {

inline constexpr size_t kOrderPlaces = 61;
inline constexpr size_t kSpreadPlaces = 127;
// A sample goes this far into an archive that has no index.
inline constexpr uint64_t kShallowBytes = 2 << 20;

struct Sampling {
  size_t places = 32;
  uint64_t bytes = 32 << 10;  // Of text at each place, at most.
  // A place that lies further than this from an archive's restart point moves back to that point.
  // In an archive with excerpts, it reads those around it instead.
  uint64_t max_seek_bytes = 64 << 20;
  // A place in a large archive without an index moves to the nearest one that has an index, so
  // that the rows are typical. A sample that must rather meet many files takes the head of such an
  // archive, or of a remote row group.
  bool meets_many_files = false;
};

// The files in which the places fall, in order.
std::vector<size_t> SampledFiles(const InputSurvey& survey, Sampling sampling);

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
