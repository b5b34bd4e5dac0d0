// Follows the direction in which the users' or the items' factors vary least. A taste that an
// earlier job has failed to learn lies there, and seldom along one factor's axis.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace nightjar {

class WeakestDirection {
 public:
  explicit WeakestDirection(size_t rank);

  // Comes closer to it, given some rows of factors end to end. The factors change slowly, so each
  // step goes on from the last.
  void Refine(std::span<const float> factors);

  // A unit vector.
  std::span<const float> direction() const { return direction_; }
  // The mean square of a factor over that along the direction. 1 if there are no factors.
  float lag() const { return lag_; }

 private:
  std::vector<float> direction_;
  float lag_ = 1;
};

}  // namespace nightjar
