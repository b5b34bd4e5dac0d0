// Corrects the cells of a night that ends in the middle of a date.
//
// Times are often in UTC, while the users' weekend and the nights follow a local clock. A Sunday in
// California then ends with Monday's first eight hours, which have more clicks than the rest of
// Monday in every week. That must not pass for a rise of the level. See journal/local-nights.md.
#pragma once

#include <vector>

#include "job/level_table.pb.h"

namespace nightjar {

// For each job of several dates, adds to the offsets of each date's cells what the same hours of
// that weekday have had in other weeks, beyond their day's level. The offsets must already include
// the effects of the cells' values.
void CorrectPartialDays(std::vector<pb::Cell>& cells);

}  // namespace nightjar
