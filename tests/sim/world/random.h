// Seeded choices that are the same under every compiler and standard library.
#pragma once

#include <initializer_list>

#include "base/numbers.h"
#include "base/time.h"

namespace nightjar::sim {

class Random {
 public:
  explicit Random(uint64_t seed) : state_(Mix64(seed)) {}

  uint64_t Next() { return Mix64(state_ += 0x9e3779b97f4a7c15); }
  uint64_t Below(uint64_t limit) { return Next() % limit; }
  // Both ends are included.
  uint32_t Between(uint32_t low, uint32_t high) { return low + Below(high - low + 1); }
  Duration Between(Duration low, Duration high) {
    return low + Duration(Below((high - low).count() + 1));
  }
  bool OneIn(uint64_t n) { return Below(n) == 0; }
  // Mostly near `typical`, and now and then up to 20 times that.
  Duration Around(Duration typical) { return Between(typical / 4, typical * (OneIn(50) ? 20 : 2)); }

  template <typename T>
  T OneOf(std::initializer_list<T> choices) {
    return choices.begin()[Below(choices.size())];
  }
  template <typename Items>
  auto& Pick(Items& items) {
    return items[Below(items.size())];
  }

 private:
  uint64_t state_;
};

}  // namespace nightjar::sim
