// Takes values out of a level table: see job/level_table.proto.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "job/level_table.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// Stands in for a feature whose place in a list must stay taken.
Feature FeatureOfNoValue();

// Clears the table if no row of its probe is left.
void ForgetInTable(const absl::flat_hash_set<Feature>& features, pb::LevelTable& table);

}  // namespace nightjar
