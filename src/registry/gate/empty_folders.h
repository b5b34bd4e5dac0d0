// The check `empty-folder`. A partition without traffic and a share that is not mounted leave the
// same empty folder, so only the writer, the user or the clock can say that it is meant to be
// empty.
#pragma once

#include <absl/time/civil_time.h>

#include "data/input/plan/survey.h"
#include "registry/gate/findings.h"

namespace nightjar {

// Objects to the input's empty folders, except those that a pattern of --may-be-empty names and
// those whose hour is yet to come. `now` is the hour in this machine's time zone.
void CheckEmptyFolders(const InputSurvey& input, const std::vector<std::string>& may_be_empty,
                       absl::CivilHour now, Findings& findings);

}  // namespace nightjar
