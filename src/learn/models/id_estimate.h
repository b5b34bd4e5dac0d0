// How many different ids an input has, from a sample of its rows. See journal/deep-quality.md.
#pragma once

#include <cstdint>

#include "nightjar/rows.h"

namespace nightjar {

struct IdEstimate {
  uint64_t distinct = 0;
  uint64_t admitted = 0;  // Those that occur `min_count` times or more.
};

// A job may be refused by this estimate, so it errs low where the sample leaves the tail open.
IdEstimate EstimateIds(const Rows& sample, uint64_t rows, uint32_t min_count);

}  // namespace nightjar
