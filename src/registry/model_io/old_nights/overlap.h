// Compares an input with the nights that release 0.2.0 trained, by the hashes that it stored. The
// files of this folder compute those again, so no hash or limit in them may change.
#pragma once

#include "registry/model_io/input_history.h"

namespace nightjar::old_nights {

enum class Match : uint8_t {
  kNone,
  kRepeated,   // A night has exactly its rows.
  kQuiet,      // The same, but they are none, or so few that chance may have repeated them.
  kChanged,    // It has since grown, or been corrected.
  kAlike,      // It begins like a night's file, and may not end so.
  kRewritten,  // It was written again, perhaps with corrections.
};

struct Overlap {
  std::vector<Match> files;  // One for each file of the input.
  bool same_night = false;   // One night has these very rows, in however many files.
  bool regrouped = false;    // One night shares many rows with the input, in whatever files.
};

// Reads nothing unless one of the nights is from that release. Then it reads both ends of each file
// and up to 256 MiB of rows, and may read files that were compressed anew to their ends.
absl::StatusOr<Overlap> FindOverlap(const NightList& nights, const InputSurvey& input);

// Two of the files that have the same size and ends, and begin with the same rows. `night` is from
// FingerprintFiles.
using FilePair = std::pair<size_t, size_t>;
absl::StatusOr<std::optional<FilePair>> FindCopy(const pb::TrainedNight& night,
                                                 const InputSurvey& input);

}  // namespace nightjar::old_nights
