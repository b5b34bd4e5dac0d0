// A file's name, size and time do not prove its rows: archives and images may fix all three.
#pragma once

#include "data/input/plan/survey.h"
#include "io/blob/blob.h"
#include "registry/model_io/input_history.h"

namespace nightjar {

// A digest of a few blocks of some of the files. It is never 0. Blocks on storage.
absl::StatusOr<uint64_t> DigestContent(std::span<const BlobInfo> files);

// A digest of what the system, and no program, sets when a local file changes: its inode and that
// inode's time of change. 0 if some file is remote.
uint64_t DigestInodes(std::span<const BlobInfo> files);

// A digest of all the bytes of each file, for a worker that may leave no digests of its rows. It
// reads up to 256 MiB, and gives 0 or nothing for the files that do not fit and for those on S3.
absl::StatusOr<std::vector<uint64_t>> DigestBytes(std::span<const BlobInfo> files);

// The indexes of the files that `nights` know by place, size and stamp, and that hold other rows
// now. Reads those files whole, unless their inodes or ETags prove them untouched. A night that
// has neither digests of its bytes, nor of rows with tonight's columns and types, shows no change.
absl::StatusOr<std::vector<size_t>> FindChangedFiles(const NightList& nights,
                                                     const InputSurvey& input);

// Whether each file has the rows that `nights` trained from its place, whatever its stamp is now.
// Reads the files whole, one after another, until one differs.
absl::StatusOr<bool> HasTrainedRows(const NightList& nights, const InputSurvey& input);

// Records from before release 0.3.0 have no digest, and so show no difference.
inline bool IsOtherContent(uint64_t recorded, uint64_t found) {
  return recorded != 0 && recorded != found;
}

}  // namespace nightjar
