// Whether the order of a job's rows may set its level.
//
// Without a time of day, the level of `deep` follows the job's last rows. That suits a drift, but
// not a last file whose rows were chosen by their labels, such as late clicks or the largest
// orders. Those lie further from the job's mean than a drift does.
#pragma once

#include <span>

#include "learn/calibration/log_odds.h"

namespace nightjar {

struct Stretch {
  double weight = 0;
  double clicks = 0;
};

// Whether some neighbouring `chunks`, which are in the input's order, lie over one unit of log odds
// from the whole job, beyond chance.
bool HasOddStretch(std::span<const Stretch> chunks, Gauge gauge);

}  // namespace nightjar
