#include "learn/models/lr/margin_drift.h"

#include <numeric>

#include "base/numbers.h"

namespace nightjar {

float MarginDrift::PerStep(const DesignMatrix& design, std::span<const KeyedValues> parts,
                           std::vector<float> curvatures, StepNumber step) {
  const float total = std::reduce(curvatures.begin(), curvatures.end());
  if (total <= 0) return 0;
  for (float& curvature : curvatures) curvature /= total;
  parts = parts.first(parts.size() - 1);  // Without the bias.
  size_t places = 0;
  for (const KeyedValues& part : parts) places += part.keys.size();
  means_.assign(places, 0);
  design.MultiplyTransposed(curvatures, means_);
  // These are meant to move the mean.
  for (const size_t place : design.GroupingPlaces()) means_[place] = 0;

  const double drift = Compare(parts);
  if (seen_.size() > 3 * places) {  // Most are of older steps.
    ids_.Clear();
    seen_.clear();
    Compare(parts);
  }
  const StepNumber steps = step - std::exchange(last_step_, step);
  return static_cast<float>(drift / static_cast<double>(std::max<StepNumber>(steps, 1)));
}

double MarginDrift::Compare(std::span<const KeyedValues> parts) {
  constexpr size_t kRun = 256;
  ++call_;
  double drift = 0;
  const float* mean = means_.data();
  for (const KeyedValues& part : parts) {
    const float* weight = std::get<std::span<float>>(part.values).data();
    for (size_t first = 0; first < part.keys.size(); first += kRun) {
      const size_t count = std::min(kRun, part.keys.size() - first);
      uint64_t hashes[kRun];
      uint32_t ids[kRun];
      for (size_t i = 0; i < count; ++i) hashes[i] = Mix64(part.keys[first + i]) + part.matrix;
      ids_.Add({hashes, count}, ids);
      seen_.resize(ids_.hashes().size());
      for (size_t i = 0; i < count; ++i, ++weight, ++mean) {
        Seen& seen = seen_[ids[i]];
        if (seen.call != call_) {  // A key may have several places.
          seen = {*weight, static_cast<float>(seen.call + 1 == call_) * (*weight - seen.weight),
                  call_};
        }
        drift += *mean * seen.change;
      }
    }
  }
  return drift;
}

}  // namespace nightjar
