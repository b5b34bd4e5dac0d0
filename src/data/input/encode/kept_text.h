// A column of type TEXT carries its values' text through the readers, for reports that name values.
// Each different text is kept until the process ends. Thread-safe.
#pragma once

#include <string_view>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// Equal texts get equal features, but only within this process.
Feature FeatureOfKeptText(std::string_view text);
std::string_view KeptText(Feature feature);

// Each adds a TEXT column after the plain ones, since crosses come last, and returns its index.
int AddTextColumn(const std::string& source, bool optional, pb::InputSpec& spec);
int AddTextOfColumn(int column, pb::InputSpec& spec);

}  // namespace nightjar
