// Who is shown which ad on which page: the fields of `generate ads`, without the clicks.
// journal/generator.md has the reasons for its shape.
#pragma once

#include "data/generate/impressions.h"

namespace nightjar {

// How a column depends on its parent, in the share of rows where it follows the parent.
enum class ColumnLink : uint8_t {
  kAttribute,  // The parent's id picks the rank, as a page has a site.
  kAlias,      // The parent's draw picks the rank, so the column keeps its exact distribution.
  kPart,       // Each id of the parent has ids of its own, as a campaign has creatives.
};

// A rank is drawn by picking an octave evenly, and then evenly one of octave k's 2^k ranks. That
// is Zipf's law in steps. A rank passes to a new id once in each lifetime, at a moment of its own.
struct AdCategory {
  uint32_t octaves = 0;
  ColumnLink link = ColumnLink::kAttribute;
  size_t parent = 0;  // An earlier column.
  double follows = 0;
  double empty = 0;
  double lifetime = 0;     // In nights. With 0, ids never change.
  uint32_t doublings = 0;  // A rank's lifetime is doubled up to this many times: 0, 1, 3 or 7.
};

constexpr size_t kPageColumn = 9;
constexpr size_t kCampaignColumn = 16;

constexpr std::array<AdCategory, kCriteoCategories> kAdCategories = [] {
  using enum ColumnLink;
  return std::array<AdCategory, kCriteoCategories>{{
      {.octaves = 29, .lifetime = 16},         // 0: user
      {28, kAlias, 0, 0.8, 0, 16},             // 1: device
      {28, kAlias, 0, 0.6, 0, 4},              // 2: address
      {7, kAttribute, 0, 0.9},                 // 3: country
      {7, kPart, 3, 1, 0.1},                   // 4: city
      {3, kAttribute, 1, 0.9},                 // 5: kind of device
      {6, kAttribute, 5, 0.5},                 // 6: browser
      {4, kAttribute, 0, 0.8, 0.25},           // 7: age
      {9, kAttribute, 0, 0.6, 0.15},           // 8: interest
      {.octaves = 29, .lifetime = 4},          // 9: page
      {28, kAlias, 9, 0.5, 0.03, 8},           // 10: referrer
      {16, kAttribute, 9, 1},                  // 11: site
      {6, kAttribute, 11, 0.8},                // 12: topic
      {4, kAttribute, 11, 0.5},                // 13: placement
      {.octaves = 28, .lifetime = 16},         // 14: query
      {5, kAttribute, 14, 0.7, 0.1},           // 15: intent
      {13, kAttribute, 12, 0.25, 0, 0.25, 7},  // 16: campaign
      {2, kPart, 16, 1},                       // 17: ad group
      {2, kPart, 17, 1},                       // 18: creative
      {11, kAttribute, 16, 1},                 // 19: advertiser
      {5, kAttribute, 19, 1},                  // 20: industry
      {3, kAttribute, 18, 1},                  // 21: format
      {.octaves = 27, .lifetime = 16},         // 22: product
      {8, kAttribute, 22, 0.9},                // 23: kind of product
      {2, kAttribute, 13, 0.4},                // 24: position
      {2, kAttribute, 2, 0.7, 0.4},            // 25: connection
  }};
}();

// What the planted model sees of a block: no more than its fields' text shows.
struct AdFeatures {
  std::array<PerRow<uint64_t>, kCriteoCategories> hashes;  // Of the ids. Empty counts as one id.
  std::array<PerRow<float>, kCriteoNumbers> levels;  // Logarithms, near 0 ± 1. Empty counts as 0.
};

class AdTraffic {
 public:
  explicit AdTraffic(Draws& draws);

  // `now` counts nights since the first began.
  void Draw(double now, Draws& draws, BlockFields& fields, AdFeatures& features) const;

 private:
  std::array<uint64_t, kCriteoCategories> category_salts_;
  std::array<uint64_t, kCriteoNumbers> number_salts_;
  uint64_t burst_salt_;
};

}  // namespace nightjar
