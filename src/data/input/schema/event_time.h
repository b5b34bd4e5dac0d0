// Settles where each row's own date comes from, which the readers then give in Rows::days.
#pragma once

#include <span>

#include "data/input/schema/text_sample.h"
#include "io/blob/blob.h"

namespace nightjar {

// For a spec that has its encodings. It takes the first of these that there is:
//  1. the column of --event-time, which a warm start inherits from `previous`;
//  2. the date of --day;
//  3. the latest of the time columns whose dates come in runs, as the days of a log do;
//  4. the date in each file's path.
absl::Status ChooseEventTime(const TextSample& sample, std::span<const BlobInfo> files,
                             const pb::InputSpec* previous, pb::InputSpec& spec);

// The dates that have more than a few stray rows of the sample, in order.
std::vector<int> DaysWithManyRows(const Rows& sample);

}  // namespace nightjar
