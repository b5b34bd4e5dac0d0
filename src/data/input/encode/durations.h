// Durations, as databases and data frames write them.
#pragma once

#include <optional>
#include <string_view>

namespace nightjar {

// In seconds. Takes 26:03:24.5, 1 day, 2:03:24, ISO 8601's P1DT2H3M24.5S, SQL's
// INTERVAL '1 02:03:24' DAY TO SECOND, and the twelve bytes of Parquet's INTERVAL. A month has 30
// days. A bare number is no duration, as it does not say its unit.
std::optional<double> ParseDuration(std::string_view text);

}  // namespace nightjar
