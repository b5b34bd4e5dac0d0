#pragma once

#include "cli/submit/options.h"
#include "registry/model_io/manifest.h"

namespace nightjar {

// A warm start keeps the parent's buffers and frozen parameters, so this refuses a module whose
// code now gives one of them other values. One that each process draws anew has not changed. `job`
// must fit its parent.
absl::Status CheckConstantsRemain(const JobOptions& options, const Manifest& parent,
                                  const pb::JobSpec& job);

}  // namespace nightjar
