// Takes values out of a version's report, which holds features beside the model's parts: in the
// averages and day levels, the level table and its probe, and the gate's record of frequent values.
#pragma once

#include <nlohmann/json.hpp>

#include "cli/forget/forgotten_values.h"

namespace nightjar {

// ProbeRows.margins for the level tables that lack them, by each table's bytes.
using MarginsOfTables = std::map<std::string, std::vector<float>>;

// It edits the JSON itself, so that the report of an earlier release keeps its own form. `source`
// is what this version calls the column.
void ForgetInReport(const ForgottenValues& forgotten, const std::string& source,
                    const MarginsOfTables& margins, nlohmann::ordered_json& report);

}  // namespace nightjar
