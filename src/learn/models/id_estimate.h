// How many different ids an input has, from a sample of its rows. See
// journal/bugs/even-ids-are-underestimated.md.
#pragma once

#include <cstdint>

#include "nightjar/rows.h"

namespace nightjar {

struct IdEstimate {
  uint64_t distinct = 0;
  uint64_t admitted = 0;  // Those that occur `min_count` times or more.
};

// Where the sample leaves the rare ids open, they are taken to follow a power law.
IdEstimate EstimateIds(const Rows& sample, uint64_t rows, uint32_t min_count);

}  // namespace nightjar
