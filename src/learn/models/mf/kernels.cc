#include "learn/models/mf/kernels.h"

#include <algorithm>
#include <cstring>

#include "base/vectorize.h"

namespace nightjar {
namespace {

using Lanes = FactorRows::Lanes;
constexpr size_t kLanes = FactorRows::kLanes;

// `Count` is a constant for the usual ranks, whose loops then vanish.
template <typename Count>
[[gnu::always_inline]] inline double AddGradients(FactorSide users, FactorSide items, Count lines,
                                                  float mean, float l2, const Targets& targets) {
  constexpr size_t kAhead = 32;
  FactorRows::Factors* const user_factors = users.rows.factors();
  FactorRows::Factors* const item_factors = items.rows.factors();
  FactorRows::Bias* const user_biases = users.rows.biases();
  FactorRows::Bias* const item_biases = items.rows.biases();
  const float* const labels = targets.labels.data();
  const size_t ratings = targets.size();
  double loss = 0;
  for (size_t i = 0; i < ratings; ++i) {
    const size_t later = std::min(i + kAhead, ratings - 1);
    for (size_t line = 0; line < lines; ++line) {
      __builtin_prefetch(user_factors + users.ids[later] * lines + line);
      __builtin_prefetch(item_factors + items.ids[later] * lines + line);
    }
    __builtin_prefetch(user_biases + users.ids[later]);
    __builtin_prefetch(item_biases + items.ids[later]);

    FactorRows::Factors* user = user_factors + users.ids[i] * lines;
    FactorRows::Factors* item = item_factors + items.ids[i] * lines;
    FactorRows::Bias& user_bias = user_biases[users.ids[i]];
    FactorRows::Bias& item_bias = item_biases[items.ids[i]];
    Lanes sums{};
    for (size_t line = 0; line < lines; ++line) sums += user[line].values * item[line].values;
    sums += __builtin_shufflevector(sums, sums, 4, 5, 6, 7, 0, 1, 2, 3);
    sums += __builtin_shufflevector(sums, sums, 2, 3, 0, 1, 6, 7, 4, 5);
    const float error = mean - labels[i] + user_bias.value + item_bias.value + (sums[0] + sums[1]);
    loss += error * error;

    user_bias.gradient += error;
    item_bias.gradient += error;
    for (size_t line = 0; line < lines; ++line) {
      const Lanes of_user = user[line].values;
      const Lanes of_item = item[line].values;
      user[line].gradients += error * of_item + l2 * of_user;
      item[line].gradients += error * of_user + l2 * of_item;
    }
  }
  return loss;
}

}  // namespace

void FactorRows::Load(std::span<const float> rows) {
  const size_t count = rows.size() / width_;
  factors_.GrowTo(count * lines_ * sizeof(Factors));
  biases_.GrowTo(count * sizeof(Bias));
  Factors* line = factors();
  for (size_t id = 0; id < count; ++id) {
    const float* row = &rows[id * width_];
    biases()[id] = {row[0], 0};
    for (size_t at = 1; at < width_; at += kLanes, ++line) {
      *line = Factors();
      if (at + kLanes <= width_) {
        std::memcpy(&line->values, row + at, sizeof(Lanes));
      } else {
        std::memcpy(&line->values, row + at, (width_ - at) * sizeof(float));
      }
    }
  }
}

void FactorRows::StoreGradients(float scale, std::span<float> rows) const {
  const Factors* line = factors();
  for (size_t id = 0; id < rows.size() / width_; ++id) {
    float* row = &rows[id * width_];
    row[0] = scale * biases()[id].gradient;
    for (size_t at = 1; at < width_; at += kLanes, ++line) {
      const Lanes scaled = scale * line->gradients;
      if (at + kLanes <= width_) {
        std::memcpy(row + at, &scaled, sizeof scaled);
      } else {
        std::memcpy(row + at, &scaled, (width_ - at) * sizeof(float));
      }
    }
  }
}

NJ_VECTORIZED double AddFactorGradients(FactorSide users, FactorSide items, float mean, float l2,
                                        const Targets& targets) {
  const size_t lines = users.rows.lines();
  if (lines != 1) return AddGradients(users, items, lines, mean, l2, targets);
  return AddGradients(users, items, std::integral_constant<size_t, 1>(), mean, l2, targets);
}

}  // namespace nightjar
