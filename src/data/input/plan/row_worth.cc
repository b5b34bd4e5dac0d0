#include "data/input/plan/row_worth.h"

#include <cmath>

namespace nightjar {

// This is the inverse of the design effect.
double WorthOfRows(std::span<const float> labels, std::span<const float> weights) {
  const auto sum = [&](auto term) {
    double total = 0;
    for (size_t row = 0; row < weights.size(); ++row) {
      total += term(double{weights[row]}, double{labels[row]});
    }
    return total;
  };
  const auto rows = static_cast<double>(weights.size());
  const double all = sum([](double weight, double) { return weight; });
  if (all <= 0) return 1;
  const double mean = sum([](double weight, double label) { return weight * label; }) / all;
  const double variance =
      sum([&](double weight, double label) { return weight * std::pow(label - mean, 2); }) / all;
  const double variance_of_mean =
      sum([&](double weight, double label) { return std::pow(weight / all * (label - mean), 2); });
  return variance_of_mean > 0 ? variance / variance_of_mean / rows : 1;
}

}  // namespace nightjar
