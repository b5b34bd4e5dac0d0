// How much each column alone says about the labels. A column that was joined to the wrong rows
// keeps its values and their shares, and loses only that.
#pragma once

#include <optional>
#include <string>

#include "nightjar/rows.h"
#include "protocol/gate.pb.h"
#include "protocol/job.pb.h"

namespace nightjar {

// For Slices.signals. `rows` is a sample, and `profile` describes it.
std::string MeasureSignals(const pb::InputSpec& spec, const Rows& rows,
                           const pb::SampleProfile& profile);

// Says which columns predicted the label on every recent night, and now do not.
std::optional<std::string> LostSignals(const pb::InputSpec& spec, const pb::GatePlan& plan);

}  // namespace nightjar
