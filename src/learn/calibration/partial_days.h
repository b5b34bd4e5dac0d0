// Keeps a rise that comes back each day or week from passing for a lasting one.
#pragma once

#include <vector>

#include "learn/calibration/level_filter.h"

namespace nightjar {

// Times are often in UTC, while the users' weekend and the nights follow a local clock. A Sunday in
// California then ends with Monday's first eight hours, which have more clicks than the rest of
// Monday in every week. See journal/local-nights.md.
//
// For each job of several dates, adds to the offsets of each date's cells what the same hours of
// that weekday have had in other weeks, beyond their day's level. The offsets must already include
// the effects of the cells' values.
void CorrectPartialDays(std::vector<pb::Cell>& cells);

// The same for jobs without a time of day that are divided into parts. One such night cannot tell a
// daily cycle from a drift, but the next one can: a drift has lasted, and a cycle has not. So each
// part's offsets get the excess that this part usually has, as far as the next jobs did not keep
// it.
void CorrectCycleOfParts(std::vector<pb::Cell>& cells);

// The same for the days of one value, such as a campaign that does better at weekends. Each day's
// offsets get what its weekday has had in other weeks, beyond the days around it.
void CorrectWeeklyPattern(std::span<Period> days);

}  // namespace nightjar
