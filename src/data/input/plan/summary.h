// Tells the user how the input will be read.
#pragma once

#include <string>

#include "data/input/plan/planner.h"

namespace nightjar {

// A few lines, for the start of training.
std::string SummarizeInput(const InputSurvey& survey);

// The same, with a table of the columns.
std::string DescribeInput(const InputSurvey& survey);

}  // namespace nightjar
