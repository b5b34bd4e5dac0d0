// The survey's first steps: which files there are, and how much text they hold.
#pragma once

#include "input/planner.h"

namespace nightjar {

// Fills in `survey.files` and `survey.bytes`.
absl::Status ListFiles(const std::vector<std::string>& paths, InputSurvey& survey);

// Overlapping folders, or a link such as `latest`, would have a file's rows counted twice.
absl::Status RefuseRepeatedFiles(const std::vector<BlobInfo>& files);

// Fills in `survey.texts`. Measures some files of each extension, and takes the others to be like
// them.
absl::Status EstimateTexts(InputSurvey& survey);

}  // namespace nightjar
