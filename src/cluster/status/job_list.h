#pragma once

#include <nlohmann/json_fwd.hpp>

namespace nightjar {

// A cluster's running and waiting jobs, as `nightjar jobs --json` prints them.
using JobList = nlohmann::ordered_json;

}  // namespace nightjar
