// Finds the columns whose values pass with time: a counter that never repeats, or a clock. What
// such a column learnt would be a part of the bias, which the next day's rows then lack. Only
// values decide, never a name. A timestamp has a type of its own, whose hour and weekday do come
// back.
#pragma once

#include "data/input/schema/column_types.h"
#include "data/input/schema/text_sample.h"

namespace nightjar {

// Whether some column holds times that rise along the input.
bool IsInTimeOrder(const TextSample& sample);

// `encoding` is the column's, which a warm start inherits.
bool PassesWithTime(const ColumnSample& column, const pb::ColumnEncoding& encoding,
                    bool in_time_order);

}  // namespace nightjar
