#include "data/input/encode/kept_text.h"

#include <array>
#include <mutex>
#include <string>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/feature_hash.h"

namespace nightjar {

Feature FeatureOfKeptText(std::string_view text) {
  struct alignas(64) Stripe {
    std::mutex mutex;
    TextKeeper texts;
  };
  static auto& stripes = *new std::array<Stripe, 256>;
  Stripe& stripe = stripes[HashText(0, text) % stripes.size()];
  const std::lock_guard lock(stripe.mutex);
  return stripe.texts.Keep(text);
}

// The feature is the address of the only copy.
Feature TextKeeper::Keep(std::string_view text) {
  return std::bit_cast<Feature>(&*texts_.emplace(std::string(text)).first);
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
