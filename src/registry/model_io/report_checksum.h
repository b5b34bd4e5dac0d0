// The checksums within report.json. Each function takes the whole report, which is an object.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace nightjar {

std::string ReportChecksum(nlohmann::ordered_json report);
std::string HistoryChecksum(const nlohmann::ordered_json& report);

// A report without one passes.
bool HasWrongChecksum(const nlohmann::ordered_json& report);

}  // namespace nightjar
