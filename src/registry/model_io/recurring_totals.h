// Where every night has a row of totals for the same pages, many rows equal last night's by chance.
// A repeat shows only as more such rows than the series usually has.
#pragma once

#include <span>

#include "job/input_history.pb.h"

namespace nightjar {

// Whether `tonight` shares most of its keys with one of the nights, and far more of their outcomes
// than those nights share with their neighbours.
bool RepeatsRecurringTotals(const pb::Fingerprint& tonight,
                            std::span<const pb::TrainedNight* const> nights);

}  // namespace nightjar
