// Follows the few directions in which the users' or the items' factors vary least. Tastes that
// earlier jobs have failed to learn lie there, and seldom along one factor's axis.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace nightjar {

class WeakDirections {
 public:
  struct Direction {
    std::vector<float> unit;
    // How many times more the factors vary along the strongest of these directions. 1 if there are
    // no factors.
    float lag = 1;
  };

  explicit WeakDirections(size_t rank);

  // Comes closer to them, given some rows of factors end to end. The factors change slowly, so each
  // step goes on from the last.
  void Refine(std::span<const float> factors);

  // They are orthogonal, and the weakest is first.
  std::span<const Direction> directions() const { return directions_; }

 private:
  // Makes one a unit vector that is orthogonal to those before it.
  void Straighten(size_t number);

  std::vector<Direction> directions_;
};

}  // namespace nightjar
