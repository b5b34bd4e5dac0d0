#include "learn/calibration/odd_stretches.h"

#include <vector>

namespace nightjar {

bool HasOddStretch(std::span<const Stretch> chunks, Gauge gauge) {
  constexpr double kSureNats = 12.5;  // Five deviations, since many stretches are tried.
  std::vector<Stretch> before(1);
  for (const Stretch& chunk : chunks) {
    before.push_back({before.back().weight + chunk.weight, before.back().clicks + chunk.clicks});
  }
  const double usual = before.back().clicks / before.back().weight;
  if (!(usual > 0 && usual < 1)) return false;
  for (size_t length = 1; length < chunks.size(); length *= 2) {
    for (size_t end = length; end < before.size(); ++end) {
      const double weight = before[end].weight - before[end - length].weight;
      const double rate =
          Sigmoid(LogOdds((before[end].clicks - before[end - length].clicks) / weight));
      const double nats =
          rate * std::log(rate / usual) + (1 - rate) * std::log((1 - rate) / (1 - usual));
      if (std::abs(LogOdds(rate) - LogOdds(usual)) > gauge.unit &&
          nats * weight / gauge.dispersion > kSureNats) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace nightjar
