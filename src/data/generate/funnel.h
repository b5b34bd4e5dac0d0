// Impressions that are clicked, clicks that convert, and what each conversion is worth. The three
// depend on the same tastes of users, in different ways. journal/several-outputs.md has the losses.
#pragma once

#include <memory>

#include "data/generate/log_source.h"

namespace nightjar {

struct FunnelOptions {
  uint32_t night = 1;  // The first is a Monday.
  bool with_truth = false;
};

// CSV with the features time, user, ad, advertiser, topic, site and device, and the labels click,
// conversion, value and items. The last two are empty without a conversion. `with_truth` adds the
// planted mean of each label, as true_click and so on.
std::unique_ptr<LogSource> PlantFunnel(const FunnelOptions& options, uint64_t seed);

}  // namespace nightjar
