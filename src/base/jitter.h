// Random delays, which keep many processes from retrying in unison. They follow from the seed, so
// the simulator can repeat them.
#pragma once

#include <algorithm>

#include "base/numbers.h"
#include "base/time.h"

namespace nightjar {

class Jitter {
 public:
  explicit Jitter(uint64_t seed) : state_(Mix64(seed)) {}

  uint64_t Next() { return Mix64(++state_); }

  // From three to five quarters of `mean`.
  Duration Around(Duration mean) {
    const auto draw = static_cast<int64_t>(Next() % 512);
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

}  // namespace nightjar
