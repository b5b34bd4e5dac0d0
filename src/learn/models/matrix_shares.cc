#include "learn/models/matrix_shares.h"

#include <absl/container/flat_hash_set.h>

#include <cmath>
#include <numeric>

#include "registry/model_io/features.h"

namespace nightjar {
namespace {

double CountDistinct(std::span<const Feature> features) {
  return static_cast<double>(absl::flat_hash_set<Feature>(features.begin(), features.end()).size());
}

// Heaps' law: each doubling of the rows multiplies the distinct values by the same factor. The
// sample's halves come from different places, so ids that come in bursts do not seem common.
double ExpectedDistinct(std::span<const Feature> sampled, double doublings) {
  if (sampled.size() < 2) return 0;
  const size_t half = sampled.size() / 2;
  const double in_all = CountDistinct(sampled);
  const double in_half =
      (CountDistinct(sampled.first(half)) + CountDistinct(sampled.subspan(half))) / 2;
  return in_all * std::pow(in_all / in_half, doublings);
}

std::vector<double> ProportionsByValues(const InputSurvey& input, const pb::JobSpec& job) {
  const Rows& sample = input.sample;
  const double doublings = std::log2(std::max(
      static_cast<double>(input.estimated_rows) / static_cast<double>(sample.size() + 1), 1.0));
  const double entries = ExpectedDistinct(sample.features, doublings);
  const auto routed =
      std::ranges::count_if(job.input().encodings(), &pb::ColumnEncoding::tags_items);
  // Unless they name their matrices, items and libsvm features go to all alike.
  const double listed = 1 + (routed > 0 ? 0 : entries / job.matrices_size());
  std::vector<double> values;
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    double& distinct = values.emplace_back(listed);
    for (const uint32_t column : matrix.columns()) {
      if (column >= sample.columns.size()) continue;  // An empty input has no sample.
      distinct += ExpectedDistinct(sample.columns[column], doublings);
      if (job.input().encodings(static_cast<int>(column)).tags_items()) {
        distinct += entries / static_cast<double>(routed);
      }
    }
  }
  // The estimates reach far beyond the sample, and may be wrong many times over.
  const double even = std::reduce(values.begin(), values.end()) / job.matrices_size();
  for (double& distinct : values) distinct += even;
  return values;
}

// In whole numbers, so that a model's own total gives its own sizes back.
std::vector<uint64_t> Divide(uint64_t total, std::span<const uint64_t> proportions) {
  const __uint128_t whole = std::accumulate(proportions.begin(), proportions.end(), __uint128_t{0});
  std::vector<uint64_t> shares;
  __uint128_t so_far = 0;
  for (uint64_t dealt = 0; const uint64_t proportion : proportions) {
    so_far += proportion;
    const auto end = static_cast<uint64_t>(so_far * total / whole);
    shares.push_back(end - std::exchange(dealt, end));
  }
  return shares;
}

}  // namespace

std::vector<uint64_t> MatrixShares(const ModelRequest& request, const pb::JobSpec& job,
                                   uint64_t weights) {
  const int matrices = job.matrices_size();
  if (matrices == 1) return {weights};
  std::vector<uint64_t> proportions;
  const int inherited = request.previous == nullptr ? 0 : LinearMatrices(*request.previous);
  if (inherited == matrices || (inherited > 0 && inherited < matrices && request.options.weights)) {
    for (int i = 0; i < inherited; ++i) {
      proportions.push_back(std::max<uint64_t>(request.previous->matrices(i).rows(), 1));
    }
    if (inherited == matrices) return Divide(weights, proportions);
    // New matrices share what the old ones leave of the total that the user has named.
    const uint64_t taken = std::reduce(proportions.begin(), proportions.end());
    const uint64_t left = weights - std::min(weights, taken);
    proportions.resize(matrices, left / (matrices - inherited));
    return proportions;
  }
  // Each matrix first gets the two rows that it cannot do without.
  const uint64_t least = std::min<uint64_t>(2, weights / matrices);
  for (const double values : ProportionsByValues(request.input, job)) {
    proportions.push_back(static_cast<uint64_t>(values));
  }
  std::vector<uint64_t> shares = Divide(weights - least * matrices, proportions);
  for (uint64_t& share : shares) share += least;
  return shares;
}

}  // namespace nightjar
