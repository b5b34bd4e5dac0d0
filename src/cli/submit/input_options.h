// The options that say how the input is to be read.
#pragma once

#include "cli/submit/option_table.h"
#include "data/input/plan/planner.h"

namespace nightjar {

// The part of OptionTable that fills in JobOptions::input, apart from the format.
std::vector<OptionInfo> InputOptions();

// Refuses options that the format has no use for.
absl::Status CheckInputOptions(const pb::InputSpec& input);

inline constexpr char kDataHoldsNoRows[] = "--data holds no rows";

// Surveys --data, under the schema of --init if there is one, and then --eval if there is any.
absl::Status SurveyJobInput(const JobOptions& options, InputSurvey& train, InputSurvey& eval);

// Refuses a new series whose libsvm rows often repeat an index, unless --repeats says what that
// means. Either guess can cost several percent of loss.
absl::Status CheckRepeatsAreStated(const JobOptions& options, const InputSurvey& train);

}  // namespace nightjar
