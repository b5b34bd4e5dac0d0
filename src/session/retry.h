// Seeded delays that keep many workers from acting in unison.
#pragma once

#include <algorithm>

#include "base/numbers.h"
#include "base/time.h"

namespace nightjar {

class Jitter {
 public:
  explicit Jitter(uint64_t seed) : state_(Mix64(seed)) {}

  // From three to five quarters of `mean`.
  Duration Around(Duration mean) {
    const auto draw = static_cast<int64_t>(Mix64(++state_) % 512);
    return mean * (768 + draw) / 1024;
  }

  // Counts one more failure, and says how long to wait after it.
  Duration Backoff(uint32_t& failures) {
    constexpr Duration kFirst = 20ms;
    constexpr Duration kLongest = 1s;
    return Around(std::min(kFirst * (1 << std::min(failures++, 10U)), kLongest));
  }

 private:
  uint64_t state_;
};

inline uint32_t ToMilliseconds(Duration duration) {
  return static_cast<uint32_t>(std::min<int64_t>(duration / 1ms, UINT32_MAX));
}

}  // namespace nightjar
