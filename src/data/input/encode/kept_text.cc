#include "data/input/encode/kept_text.h"

#include <absl/container/node_hash_set.h>

#include <array>
#include <mutex>
#include <string>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/feature_hash.h"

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

int AddTextColumn(const std::string& source, bool optional, pb::InputSpec& spec) {
  const int index = PlainColumns(spec);
  pb::ColumnEncoding& encoding = *spec.add_encodings();
  encoding.set_type(pb::ColumnEncoding::TEXT);
  encoding.set_source(source);
  encoding.set_optional(optional);
  spec.add_columns("");
  for (int place = spec.columns_size() - 1; place > index; --place) {
    spec.mutable_columns()->SwapElements(place, place - 1);
    spec.mutable_encodings()->SwapElements(place, place - 1);
  }
  return index;
}

int AddTextOfColumn(int column, pb::InputSpec& spec) {
  const bool fixed =
      spec.format() == pb::InputSpec::CRITEO || spec.format() == pb::InputSpec::RATINGS;
  const pb::ColumnEncoding& encoding = spec.encodings(column);
  return AddTextColumn(std::string(fixed ? NameOfSource(encoding, spec) : encoding.source()),
                       encoding.optional(), spec);
}

}  // namespace nightjar
