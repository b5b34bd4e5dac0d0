// Finds rows that would be used twice: in two nights, in two files of one, or as held-out rows too.
#pragma once

#include "input/planner.h"
#include "protocol/input_history.pb.h"

namespace nightjar {

// Of more files than this, only a sample has its rows read.
constexpr size_t kMostFilesRead = 1000;

// A file's name without its folder, or an archive's extension.
std::string_view BareName(std::string_view url);

// Some files and their hashes.
struct NightFiles {
  // Reads all rows if that costs no more than `most_bytes` of text. Of too many files, it has only
  // a sample.
  static absl::StatusOr<NightFiles> Read(const InputSurvey& survey, uint64_t most_bytes);
  // Reads only the ends and the first rows of each file.
  static absl::StatusOr<NightFiles> Skim(std::vector<BlobInfo> files, const pb::InputSpec& spec);
  // Reads no rows.
  static absl::StatusOr<NightFiles> ReadStored(std::vector<BlobInfo> files,
                                               const pb::InputSpec& spec);

  std::vector<BlobInfo> files;
  pb::InputSpec spec;
  pb::TrainedNight hashes;
};

// Files are given by their indexes in the night.
struct Overlap {
  bool whole = false;             // The history has every row.
  std::vector<size_t> repeated;   // The files that it has.
  std::vector<size_t> changed;    // Those that have since grown, or been corrected.
  std::vector<size_t> alike;      // Those that begin like one of its own, and may not end so.
  std::vector<size_t> rewritten;  // Those that were written again, perhaps with corrections.
  bool regrouped = false;  // One of its nights shares many rows with this, in whatever files.

  // The files of all the lists, in order.
  std::vector<size_t> Files() const;
  bool any() const { return whole || regrouped || !Files().empty(); }
};

// May read files that were compressed anew to their ends.
absl::StatusOr<Overlap> FindOverlap(const pb::InputHistory& history, const NightFiles& night);

// Two of the night's files, of which one is a copy of the other or of its start.
using FilePair = std::pair<size_t, size_t>;
absl::StatusOr<std::optional<FilePair>> FindCopy(const NightFiles& night);

}  // namespace nightjar
