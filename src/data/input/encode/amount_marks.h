// Whether the mark in a label such as 1,534 or 1.534 groups thousands or begins a fraction. A wrong
// guess is off by a factor of 1,000 in just the largest amounts, and to skip them would lose those.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "job/schema.pb.h"

namespace nightjar {

// What a night's sampled labels show. Where they show nothing, the series' `before` holds.
pb::Output::Marks FindMarks(std::span<const std::string> amounts, pb::Output::Marks before);

// Nothing for damage, and for a text that is in doubt.
std::optional<double> ReadMarkedAmount(std::string_view text, pb::Output::Marks marks);

// A row with such a label must stop the reading.
bool IsAmountInDoubt(std::string_view text, pb::Output::Marks marks);
std::string DoubtedAmountFault(const std::string& label, std::string_view text);

}  // namespace nightjar
