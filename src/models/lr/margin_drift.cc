#include "models/lr/margin_drift.h"

namespace nightjar {

float MarginDrift::PerStep(const DesignMatrix& design, std::span<const KeyedValues> parts,
                           size_t rows, StepNumber step) {
  if (rows == 0) return 0;
  parts = parts.first(parts.size() - 1);  // Without the bias.
  size_t places = 0;
  for (const KeyedValues& part : parts) places += part.keys.size();
  means_.assign(places, 0);
  design.MultiplyTransposed(std::vector(rows, 1 / static_cast<float>(rows)), means_);
  // These are meant to move the mean.
  for (const size_t place : design.GroupingPlaces()) means_[place] = 0;

  now_.clear();
  now_.reserve(places);
  double drift = 0;
  for (size_t place = 0; const KeyedValues& part : parts) {
    const auto weights = std::get<std::span<float>>(part.values);
    for (size_t i = 0; i < weights.size(); ++i, ++place) {
      const std::pair key(part.matrix, part.keys[i]);
      now_.emplace(key, weights[i]);
      const auto old = before_.find(key);
      if (old != before_.end()) drift += means_[place] * (weights[i] - old->second);
    }
  }
  std::swap(before_, now_);
  const StepNumber steps = step - std::exchange(last_step_, step);
  return static_cast<float>(drift / static_cast<double>(std::max<StepNumber>(steps, 1)));
}

}  // namespace nightjar
