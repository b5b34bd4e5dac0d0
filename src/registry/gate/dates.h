// The check `dates`. A night whose clock was ahead would hold the model's level until the series
// reaches its date. Its path can show that: no row happens days after the date that names its file.
#pragma once

#include "data/input/plan/survey.h"
#include "registry/gate/findings.h"

namespace nightjar {

// `job` has its parent's level table. `today` is in days since 1970.
void CheckDates(const InputSurvey& input, const pb::JobSpec& job, int64_t today,
                Findings& findings);

}  // namespace nightjar
