// Nights of impressions in Criteo's layout, clicked according to a planted model that only a
// network can learn. journal/generator.md has the losses that it gives.
#pragma once

#include <memory>

#include "data/generate/log_source.h"

namespace nightjar {

struct AdOptions {
  double click_rate = 0.03;  // Over many nights. One night's varies with its campaigns.
  uint32_t night = 1;        // Each begins where the one before it ends.
};

std::unique_ptr<LogSource> PlantAds(const AdOptions& options, uint64_t seed);

}  // namespace nightjar
