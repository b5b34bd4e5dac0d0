// What eval and explain print, as a table or as JSON.
#pragma once

#include "cli/commands/model_comparison.h"
#include "serving/predict/explain_files.h"

namespace nightjar {

std::string FormatComparison(const ModelComparison& comparison, bool json);
std::string FormatShares(const ColumnShares& shares, bool json);
std::string FormatExplanation(const ExplainedRecord& record, bool json);

}  // namespace nightjar
