#include "learn/models/lr/tonights_shares.h"

#include "learn/models/lr/weight_replay.h"

namespace nightjar {

TonightsShares::TonightsShares(const pb::JobSpec& job, const DesignMatrix& design,
                               std::span<const LearntWeight> weights, const Rows& sample) {
  const size_t epochs = sample.residuals.size() / sample.size();
  const auto squares_of = [&](size_t row, size_t place, float x) {
    const float pushed = x * weights[place].gradient_scale;
    return pushed * pushed *
           SumOfSquares(std::span(sample.residuals).subspan(row * epochs, epochs));
  };
  std::vector<double> of_night(weights.size());  // As the sample estimates them.
  design.VisitEntries([&](size_t row, size_t place, float x) {
    of_night[place] += squares_of(row, place, x) / sample.chances[row];
  });
  // These rows are one of so many parts of the job's sample.
  const double parts = job.level_sample().weight() / job.epochs() /
                       std::reduce(sample.weights.begin(), sample.weights.end(), 0.0);
  std::array<double, kBins> shares{};
  std::array<double, kBins> entries{};
  design.VisitEntries([&](size_t row, size_t place, float x) {
    const float own = squares_of(row, place, x);
    const float rest = weights[place].squares - own;
    if (!std::isfinite(parts) || rest <= kLostInRounding * weights[place].squares) return;
    shares[BinOf(rest)] += (of_night[place] - own / sample.chances[row]) * parts / rest;
    ++entries[BinOf(rest)];
  });
  for (size_t bin = 0; bin < kBins; ++bin) {
    shares_[bin] =
        entries[bin] > 0 ? static_cast<float>(std::clamp(shares[bin] / entries[bin], 0.0, 1.0)) : 1;
  }
}

}  // namespace nightjar
