// Packs the folder of `run --code`. docs/reference/client.md says what is left out.
#pragma once

#include "cli/submit/option_table.h"

namespace nightjar {

// Sets the request's `code` and `code_archive`, and respells `program` for the copy. Their hash
// then tells this job from others, so it depends on nothing but the command and the files' names,
// bytes and executable bits.
absl::Status PackCode(JobRequest& request);

}  // namespace nightjar
