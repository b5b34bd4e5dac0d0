#include "input/kept_text.h"

#include <absl/container/node_hash_set.h>

#include <array>
#include <mutex>
#include <string>

#include "input/feature_hash.h"

namespace nightjar {

// The feature is the address of the only copy.
Feature FeatureOfKeptText(std::string_view text) {
  struct alignas(64) Stripe {
    std::mutex mutex;
    absl::node_hash_set<std::string> texts;
  };
  static auto& stripes = *new std::array<Stripe, 256>;
  Stripe& stripe = stripes[HashText(0, text) % stripes.size()];
  const std::lock_guard lock(stripe.mutex);
  return std::bit_cast<Feature>(&*stripe.texts.emplace(std::string(text)).first);
}

std::string_view KeptText(Feature feature) { return *std::bit_cast<const std::string*>(feature); }

}  // namespace nightjar
