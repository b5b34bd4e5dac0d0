// Which files a model has been trained on, over all its nights. A file is known by its contents, so
// a copy or a new download is the same file, and new rows under an old name are another.
#pragma once

#include "blob/blob.h"
#include "model_io/manifest.h"
#include "protocol/input_history.pb.h"

namespace nightjar {

// The newest nights list this many files, in 24 bytes each. Older ones are known only as a whole.
constexpr size_t kMostListedFiles = 8'000'000;
// A night of up to this size is read whole, and of a larger one this much, spread evenly.
constexpr uint64_t kMostComparedBytes = 256 << 20;

// Fills in a night's hashes of its files. Reads both ends of each, and `most_bytes` in between; on
// S3, nothing.
absl::StatusOr<pb::TrainedNight> FingerprintFiles(std::span<const BlobInfo> files,
                                                  uint64_t most_bytes = kMostComparedBytes);

struct Overlap {
  bool whole = false;            // The history has every file.
  std::vector<size_t> repeated;  // The files that it has, as indexes in the night.
  std::vector<size_t> changed;   // Those that have since grown, or changed after their start.
};
Overlap FindOverlap(const pb::InputHistory& history, const pb::TrainedNight& night);

// The indexes of the night's files whose size and ends the history has, but with another middle.
absl::StatusOr<std::vector<size_t>> FindEdited(const pb::InputHistory& history,
                                               const pb::TrainedNight& night,
                                               std::span<const BlobInfo> files);

void AddNight(pb::TrainedNight night, pb::InputHistory& history,
              size_t most_listed = kMostListedFiles);

// Empty for a model that predates histories. NotFound if the model was copied without its history.
absl::StatusOr<pb::InputHistory> ReadInputHistory(const std::string& model,
                                                  const Manifest& manifest);

// What the job last stored with WriteInputHistory. Its own night is the last.
absl::StatusOr<pb::InputHistory> ReadOwnHistory(const pb::JobSpec& job);

// Stores the history of the job's future model, and notes that in job.inputs.
absl::Status WriteInputHistory(const pb::InputHistory& history, pb::JobSpec& job);

}  // namespace nightjar
