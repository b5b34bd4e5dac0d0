// What has become of a job's model. Only --out can tell: the store knows nothing of rollbacks.
#pragma once

#include "registry/model_io/manifest.h"

namespace nightjar {

struct JobResult {
  enum Kind {
    kNone,  // The folder keeps no version of this job.
    kCurrent,
    kAncestor,  // The current model descends from it.
    kCandidate,
    kRefused,
    kUndone,  // It was rolled back, or replaced by a model that does not descend from it.
  };
  Kind kind = kNone;
  Manifest version;  // Empty for kNone.

  bool is_in_model() const { return kind == kCurrent || kind == kAncestor; }
};

// Blocks on storage. A folder that cannot be read is an error, and never kNone.
absl::StatusOr<JobResult> FindResult(const pb::JobSpec& job);

}  // namespace nightjar
