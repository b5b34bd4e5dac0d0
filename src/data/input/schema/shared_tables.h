// --share: columns and lists in which equal values have one embedding. Their values are hashed with
// the seed of ColumnEncoding.table, in place of their own.
#pragma once

#include <map>
#include <string>

#include "base/status.h"
#include "job/job.pb.h"

namespace nightjar {

// The table of each of the spec's columns that `spec.shares` names, by the column's place. A new
// column may join a table of `previous`, the model of a warm start. A trained one cannot change its
// table, since its embeddings would be lost.
absl::StatusOr<std::map<uint32_t, std::string>> SharedTables(const pb::InputSpec* previous,
                                                             const pb::InputSpec& spec);

}  // namespace nightjar
