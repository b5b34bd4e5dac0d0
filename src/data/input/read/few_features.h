// A set of a few features, made for searching long columns that rarely have any of them.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "nightjar/rows.h"

namespace nightjar {

// Each member has a slot of its own, and all slots fit one vector. So a searched feature is
// compared with one member only.
class FewFeatures {
 public:
  static constexpr size_t kSlotBits = 3;
  static constexpr size_t kMostMembers = 1 << kSlotBits;

  explicit FewFeatures(std::span<const Feature> members);

  bool HasAnyOf(std::span<const Feature> features) const;

 private:
  // Returns false if `factor_` gives two members one slot.
  bool FillSlots();

  std::vector<Feature> members_;
  uint32_t factor_ = 0;  // A slot is the first bits of its product with a feature's low half.
  std::array<uint32_t, kMostMembers> slots_{};  // The members' low halves.
};

}  // namespace nightjar
