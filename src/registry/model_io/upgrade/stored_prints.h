// Hashes of files as they are stored. They are cheap at any size, and reach a file's end, so they
// tell an untouched file from one that has grown or been corrected.
#pragma once

#include "io/blob/blob.h"
#include "registry/model_io/input_history.h"

namespace nightjar::upgrade {

// A night of up to this size is read whole.
constexpr uint64_t kMostComparedBytes = 256 << 20;

// Reads both ends of each file, and `most_bytes` in between, spread evenly; on S3, nothing.
absl::StatusOr<pb::TrainedNight> FingerprintFiles(std::span<const BlobInfo> files,
                                                  uint64_t most_bytes = kMostComparedBytes);

// The indexes of the night's files whose size and ends the history has, but with another middle.
absl::StatusOr<std::vector<size_t>> FindEdited(const NightList& nights,
                                               const pb::TrainedNight& night,
                                               std::span<const BlobInfo> files);

// A file with the size and ends of an earlier night's. That night read too little of its middle to
// show that the rest is the same.
struct Unproven {
  size_t index;
  uint64_t earlier_trailer;
};
std::vector<Unproven> FindUnproven(const NightList& nights, const pb::TrainedNight& night,
                                   std::span<const BlobInfo> files);

// Whether `file` is an archive, and `trailer` has the checksum of all its text.
absl::StatusOr<bool> MatchesArchiveChecksum(const BlobInfo& file, uint64_t trailer);

// Whether `file`, which is read whole, surely has the text of the earlier night's file `index`.
// That one must have been plain, or an archive of one member with a checksum.
absl::StatusOr<bool> HasSameText(const BlobInfo& file, const pb::TrainedNight& earlier, int index);

}  // namespace nightjar::upgrade
