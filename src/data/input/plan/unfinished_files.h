// Tells which files of a growing folder are still being written. A file that is closed under its
// final name between two writes, seconds apart, cannot be told from a finished one.
#pragma once

#include "io/blob/blob.h"

namespace nightjar {

struct UnfinishedFile {
  std::string url;
  std::string sign;  // For the user, such as "a program has it open for writing".
  // A file that has its writer's mark or lacks its footer after about a day has lost that writer.
  bool is_abandoned = false;
};

// Takes the unfinished ones out of `files`, which are among those of `listing`. It waits for two
// seconds if some may just have been written.
absl::StatusOr<std::vector<UnfinishedFile>> TakeOutUnfinished(const BlobListing& listing,
                                                              std::vector<BlobInfo>& files);

}  // namespace nightjar
