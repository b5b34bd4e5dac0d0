// Hashes of files as they are stored. They are cheap at any size, and reach a file's end, so they
// tell an untouched file from one that has grown or been corrected.
#pragma once

#include "blob/blob.h"
#include "protocol/input_history.pb.h"

namespace nightjar {

// A night of up to this size is read whole.
constexpr uint64_t kMostComparedBytes = 256 << 20;

// Reads both ends of each file, and `most_bytes` in between, spread evenly; on S3, nothing.
absl::StatusOr<pb::TrainedNight> FingerprintFiles(std::span<const BlobInfo> files,
                                                  uint64_t most_bytes = kMostComparedBytes);

// The indexes of the night's files whose size and ends the history has, but with another middle.
absl::StatusOr<std::vector<size_t>> FindEdited(const pb::InputHistory& history,
                                               const pb::TrainedNight& night,
                                               std::span<const BlobInfo> files);

// A file that has been written again at the path where an earlier night had it. Its size and ends
// are the same, and that night read too little of its middle to show that the rest is.
struct Rewritten {
  size_t index;
  uint64_t earlier_trailer;
};
std::vector<Rewritten> FindRewritten(const pb::InputHistory& history, const pb::TrainedNight& night,
                                     std::span<const BlobInfo> files);

// Whether `file` is an archive, and `trailer` has the checksum of all its text.
absl::StatusOr<bool> IsVouchedFor(const BlobInfo& file, uint64_t trailer);

// Whether `file`, which is read whole, surely has the text of the earlier night's file `index`.
// That one must have been plain, or an archive of one member with a checksum.
absl::StatusOr<bool> HasSameText(const BlobInfo& file, const pb::TrainedNight& earlier, int index);

}  // namespace nightjar
