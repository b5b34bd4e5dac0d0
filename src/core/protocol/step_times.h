// The histogram of step times that workers report and the master adds up.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace nightjar {

// Four buckets to a doubling, from 1 ms to 65 s. The last also takes anything longer.
constexpr int kStepTimeBuckets = 65;

inline double StepTimeBoundSeconds(int bucket) { return std::exp2(bucket / 4.0) / 1e3; }

inline int StepTimeBucket(Duration time) {
  const double ms = std::chrono::duration<double, std::milli>(time).count();
  return std::min(static_cast<int>(std::ceil(4 * std::log2(std::max(ms, 1.0)))),
                  kStepTimeBuckets - 1);
}

}  // namespace nightjar
