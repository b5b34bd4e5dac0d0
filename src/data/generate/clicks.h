// Impressions in Criteo's layout, clicked according to a planted logistic model.
#pragma once

#include <memory>

#include "data/generate/log_source.h"

namespace nightjar {

struct ClickOptions {
  double click_rate = 0.17;
  double tail = 0;         // Share of categories drawn evenly from four billion values.
  double correlation = 0;  // Share of fields that follow one of their row's two common draws.
  double drift = 0;  // From 0 to 1, at which the night's last weights owe nothing to its first.
  double viral = 0;  // Share of the second half's rows that hold one new, much clicked value.
  double interactions = 0;  // Deviation of what pairs of columns add to the log odds.
};

std::unique_ptr<LogSource> PlantClicks(const ClickOptions& options, uint64_t seed);

}  // namespace nightjar
