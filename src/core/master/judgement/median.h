#pragma once

#include <algorithm>
#include <vector>

namespace nightjar {

// Of an even number of values, the lower of the middle two.
template <typename Value>
Value Median(std::vector<Value> values) {
  const auto middle = values.begin() + std::ssize(values) / 2 - (values.size() % 2 == 0 ? 1 : 0);
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace nightjar
