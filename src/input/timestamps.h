// Timestamps, as databases and data frames write them.
#pragma once

#include <optional>
#include <string_view>

#include "protocol/schema.pb.h"

namespace nightjar {

// In UTC if the text names a zone or counts from 1970, and otherwise as written.
struct Moment {
  int year;
  int weekday;              // 0 is Sunday.
  std::optional<int> hour;  // A date has none.
};

// Takes YYYY-MM-DD or YYYY/MM/DD, perhaps with a time and a zone, or digits in the given form.
std::optional<Moment> ParseTimestamp(std::string_view text, pb::ColumnEncoding::Digits digits);

}  // namespace nightjar
