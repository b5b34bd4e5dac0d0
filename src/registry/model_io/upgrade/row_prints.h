// Hashes of files' rows. They outlast another name, compression or place, but of a large night they
// cover only the start of each file.
#pragma once

#include "io/blob/blob.h"
#include "job/input_history.pb.h"
#include "job/job.pb.h"

namespace nightjar::upgrade {

// Adds them to `night`. `whole_bytes` is about how much text the files hold, if all of it is to be
// read. A file that cannot be read gets none, and is left for training to report.
absl::Status FingerprintRows(std::span<const BlobInfo> files, const pb::InputSpec& spec,
                             std::optional<uint64_t> whole_bytes, pb::TrainedNight& night);

// Whether the file begins with all the rows of the earlier night's file `index`, which has a body.
absl::StatusOr<bool> Extends(const BlobInfo& file, const pb::InputSpec& spec,
                             const pb::TrainedNight& earlier, int index);

// Whether one of the files has all the rows of the other at its start, and they are no coincidence.
absl::StatusOr<bool> IsCopy(const BlobInfo& a, const BlobInfo& b, const pb::InputSpec& spec);

// Whether nearly all rows of one night are in the other, in whatever files and order, or a fifth of
// them in the same order.
bool SharesRows(const pb::TrainedNight& a, const pb::TrainedNight& b);

}  // namespace nightjar::upgrade
