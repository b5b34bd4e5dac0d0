// Click logs in which rare ids carry much of the signal, as returning users do in real logs. The
// tail of `generate ads` has little to learn, so it cannot show what rounding or dropping the
// gradients of rare ids costs. journal/rare-ids.md has the losses.
#pragma once

#include <memory>

#include "data/generate/log_source.h"

namespace nightjar {

struct UserOptions {
  uint64_t users = 1;
  double click_rate = 0.04;  // Before any row is left out.
  // Below 1, a row without a click is kept with this chance, and a column of weights makes up for
  // it.
  double keep_negatives = 1;
};

// CSV with the columns click, user, ad, topic and site, and perhaps weight.
std::unique_ptr<LogSource> PlantUsers(const UserOptions& options, uint64_t seed);

}  // namespace nightjar
