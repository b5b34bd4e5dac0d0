// Settles once, in the job's record, which columns may tell the day and which of them get no
// gradients. Training and the fit of day_levels.h then follow that record.
//
// A *day column* has only one or two values all night, or has taken turns in earlier jobs, or holds
// the dates of a few days in a row. No column is chosen for good: on a first night, the month looks
// just like the date.
#pragma once

#include <span>

#include "data/input/schema/schema.h"
#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// The columns that have at most so many values in `sample`, apart from strays such as late rows.
// `empties` has each column's empty value.
std::vector<pb::ColumnShares> FindDayColumns(const pb::InputSpec& input, const Rows& sample,
                                             std::span<const Feature> empties,
                                             size_t most_values = 2);

// Sets the day columns, days and hours of a job that has its parent's averages. `sample` is typical
// of its rows, and in file order.
void PlanDays(const Rows& sample, std::span<const ColumnProfile> profiles, pb::JobSpec& job);

// The values whose weights tonight must leave alone, each with its column's place. Those weights
// would learn evening against morning, a holiday, or the noise of a few late rows.
std::vector<std::pair<int, Feature>> HeldDays(const pb::JobSpec& job);

// Likewise, the values that all of tonight's rows have, strays aside.
std::vector<std::pair<int, Feature>> ValuesOfAllRows(const pb::JobSpec& job);

}  // namespace nightjar
