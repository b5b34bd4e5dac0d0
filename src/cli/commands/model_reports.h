// What eval and explain print, as a table or as JSON.
#pragma once

#include "serving/predict/explain_files.h"
#include "serving/predict/score_files.h"

namespace nightjar {

// `by` is the column of the groups, or empty.
std::string FormatEvaluation(const Evaluation& evaluation, const std::string& by, bool json);
std::string FormatShares(const ColumnShares& shares, bool json);
std::string FormatExplanation(const ExplainedRecord& record, bool json);

}  // namespace nightjar
