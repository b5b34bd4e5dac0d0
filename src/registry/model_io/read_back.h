// Reading a new part back from storage. Each server does that for its own, so that no machine has
// to read a whole model before it is published. See journal/start-and-end.md.
#pragma once

#include "registry/model_io/part_file.h"

namespace nightjar {

// Where the bytes of a path come from. This machine's cache would hide what a network file system
// has really stored.
enum class ReadFrom { kCacheOrStorage, kStorage };

// Verifies the files of `part` and of its `others`, and sets their `read_back`.
absl::Status ReadPartBack(const std::string& folder, pb::ModelPart& part, ReadFrom source);

// Undoes that, for a part that may have been damaged since without a new version.
void ForgetReadBack(pb::ModelPart& part);

// DataLoss if the file is missing or damaged. Reads it, unless the part's `read_back` is for the
// version that is there now.
absl::Status VerifyPart(const std::string& folder, const pb::ModelPart& part, PartKind kind);

}  // namespace nightjar
