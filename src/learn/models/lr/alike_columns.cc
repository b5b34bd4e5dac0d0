#include "learn/models/lr/alike_columns.h"

#include <algorithm>
#include <numeric>

#include "base/numbers.h"
#include "learn/models/distinct.h"
#include "learn/models/feature_matrices.h"

namespace nightjar {
namespace {

// Half of the sample chooses a step, and the other half measures it: on the rows that chose it, ids
// that occur once would all seem to go together. Neighbours may be one user's, so they stay
// together.
bool Chooses(size_t row) { return row / 32 % 2 == 0; }

// Over the rows of one half. The others become 0.
void CentreHalf(bool chooses, std::vector<float>& values) {
  double sum = 0;
  double rows = 0;
  for (size_t row = 0; row < values.size(); ++row) {
    if (Chooses(row) != chooses) continue;
    sum += values[row];
    ++rows;
  }
  for (size_t row = 0; row < values.size(); ++row) {
    values[row] = Chooses(row) == chooses ? values[row] - static_cast<float>(sum / rows) : 0;
  }
}

// AdaGrad's largest step moves each weight by the rate, against its gradient. Gives each row's
// move in one column, in units of the rate.
void FullStep(std::span<const uint32_t> ids, std::span<const float> errors,
              std::vector<float>& moves) {
  std::vector<float> gradients(ids.size());
  for (size_t row = 0; row < ids.size(); ++row) gradients[ids[row]] += errors[row];
  for (size_t row = 0; row < ids.size(); ++row) {
    const float gradient = gradients[ids[row]];
    moves[row] = static_cast<float>((gradient > 0) - (gradient < 0));
  }
}

}  // namespace

// A power iteration: each round's full steps are the next round's errors, so from noise they settle
// on the direction in which the columns overshoot most.
std::vector<float> MeasureCrowding(const Rows& sample, float features) {
  constexpr int kRounds = 4;
  // At the default rate, a full step of that many columns moves a margin by 1, which does no harm.
  constexpr float kAllowed = 4;
  const size_t rows = sample.size();
  std::vector ids(sample.columns.size(), std::vector<uint32_t>(rows));
  Distinct<Feature, uint32_t> distinct;
  for (size_t column = 0; column < ids.size(); ++column) {
    distinct.Clear();
    distinct.Add(sample.columns[column], ids[column].data());
  }
  std::vector<float> errors;
  std::vector<float> moves(rows);
  std::vector<float> total(rows);
  size_t measuring = 0;
  for (size_t row = 0; row < rows; ++row) {
    total[row] = static_cast<float>(Mix64(row + 1) >> 40);
    measuring += Chooses(row) ? 0 : 1;
  }
  if (measuring == 0) return {};
  for (int round = 0; round < kRounds; ++round) {
    errors = std::exchange(total, std::vector<float>(rows));
    CentreHalf(true, errors);
    for (const std::vector<uint32_t>& column : ids) {
      FullStep(column, errors, moves);
      std::ranges::transform(total, moves, total.begin(), std::plus());
    }
  }
  CentreHalf(false, total);
  std::vector<float> crowding;
  for (const std::vector<uint32_t>& column : ids) {
    FullStep(column, errors, moves);
    const double sum = std::inner_product(moves.begin(), moves.end(), total.begin(), 0.0);
    const auto alike = static_cast<float>(std::max(sum, 0.0) / static_cast<double>(measuring));
    crowding.push_back(1 + std::max(alike * alike / features - kAllowed, 0.0F));
  }
  if (std::ranges::all_of(crowding, [](float own) { return own == 1; })) crowding.clear();
  return crowding;
}

std::vector<float> GradientScales(const pb::JobSpec& job) {
  std::vector<float> scales(job.crowding_size(), 1);
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    // A penalty is weighed against the gradients, so scaling them would change its meaning.
    if (scales.empty() || matrix.l1() > 0 || matrix.l2() > 0) continue;
    for (const uint32_t column : matrix.columns()) {
      const float crowding = job.crowding(static_cast<int>(column));
      const float beta = kClickBeta * job.series().weight_unit() * crowding;
      if (beta > matrix.beta()) scales[column] = matrix.beta() / beta;
    }
  }
  if (std::ranges::all_of(scales, [](float scale) { return scale == 1; })) scales.clear();
  return scales;
}

}  // namespace nightjar
