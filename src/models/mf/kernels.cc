#include "models/mf/kernels.h"

#include <algorithm>

#include "base/vectorize.h"

namespace nightjar {

NJ_VECTORIZED double AddFactorGradients(FactorRows users, FactorRows items, size_t width,
                                        float mean, float l2, const Targets& targets) {
  constexpr size_t kAhead = 8;
  const size_t ratings = targets.size();
  double loss = 0;
  for (size_t i = 0; i < ratings; ++i) {
    for (const FactorRows& side : {users, items}) {
      const size_t later = side.ids[std::min(i + kAhead, ratings - 1)] * width;
      __builtin_prefetch(side.values + later);
      __builtin_prefetch(side.gradients + later);
    }
    const float* user = users.values + users.ids[i] * width;
    const float* item = items.values + items.ids[i] * width;
    float product = 0;
#pragma omp simd reduction(+ : product) simdlen(8)
    for (size_t k = 1; k < width; ++k) product += user[k] * item[k];
    const float error = mean + user[0] + item[0] + product - targets.labels[i];
    loss += error * error;

    float* user_gradient = users.gradients + users.ids[i] * width;
    float* item_gradient = items.gradients + items.ids[i] * width;
    user_gradient[0] += error;
    item_gradient[0] += error;
#pragma omp simd simdlen(8)
    for (size_t k = 1; k < width; ++k) {
      user_gradient[k] += error * item[k] + l2 * user[k];
      item_gradient[k] += error * user[k] + l2 * item[k];
    }
  }
  return loss;
}

}  // namespace nightjar
