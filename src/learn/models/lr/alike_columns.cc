#include "learn/models/lr/alike_columns.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/numbers.h"
#include "learn/models/distinct.h"
#include "learn/models/feature_matrices.h"
#include "learn/models/lr/weight_replay.h"
#include "learn/models/value_scales.h"
#include "registry/model_io/features.h"

namespace nightjar {
namespace {

constexpr int kPowerRounds = 4;
// At the default rate, a full step of that many columns moves a margin by 1, which does no harm.
constexpr float kAllowedCrowding = 4;

// Half of the sample chooses a step, and the other half measures it: on the rows that chose it, ids
// that occur once would all seem to go together. Neighbours may be one user's, so they stay
// together.
bool Chooses(size_t row) { return row / 32 % 2 == 0; }

size_t MeasuringRows(size_t rows) {
  size_t measuring = 0;
  for (size_t row = 0; row < rows; ++row) measuring += Chooses(row) ? 0 : 1;
  return measuring;
}

std::vector<float> NoiseByRow(size_t rows) {
  std::vector<float> noise(rows);
  for (size_t row = 0; row < rows; ++row) noise[row] = static_cast<float>(Mix64(row + 1) >> 40);
  return noise;
}

float StepSign(float gradient) { return static_cast<float>((gradient > 0) - (gradient < 0)); }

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
    moves[row] = StepSign(gradients[ids[row]]);
  }
}

float CrowdingOf(float alike_squared, float features) {
  return 1 + std::max(alike_squared / features - kAllowedCrowding, 0.0F);
}

float GradientScale(const pb::JobSpec& job, const pb::MatrixSpec& matrix, float crowding) {
  const float usual_beta = kClickBeta * job.series().weight_unit();
  // A penalty is weighed against the scaled gradients, so alike columns pay about what one would
  // alone. A strong L1 would then wipe them out, and holds back their first steps anyway.
  const float l1 = matrix.l1() / usual_beta;
  // A beta that was measured below the usual one already allows for alike columns.
  const float beta = std::max(matrix.beta(), usual_beta);
  return std::min(1.0F, std::max(beta / (usual_beta * crowding), l1 * l1));
}

}  // namespace

// A power iteration: each round's full steps are the next round's errors, so from noise they settle
// on the direction in which the columns overshoot most.
std::vector<float> MeasureCrowding(const Rows& sample, float features) {
  const size_t rows = sample.size();
  std::vector ids(sample.columns.size(), std::vector<uint32_t>(rows));
  Distinct<Feature, uint32_t> distinct;
  for (size_t column = 0; column < ids.size(); ++column) {
    distinct.Clear();
    distinct.Add(sample.columns[column], ids[column].data());
  }
  std::vector<float> errors;
  std::vector<float> moves(rows);
  std::vector<float> total = NoiseByRow(rows);
  const size_t measuring = MeasuringRows(rows);
  if (measuring == 0) return {};
  for (int round = 0; round < kPowerRounds; ++round) {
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
    crowding.push_back(CrowdingOf(alike * alike, features));
  }
  if (std::ranges::all_of(crowding, [](float own) { return own == 1; })) crowding.clear();
  return crowding;
}

std::vector<float> GradientScales(const pb::JobSpec& job) {
  std::vector<float> scales(job.crowding_size(), 1);
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    if (scales.empty()) break;
    for (const uint32_t column : matrix.columns()) {
      scales[column] = GradientScale(job, matrix, job.crowding(static_cast<int>(column)));
    }
  }
  if (std::ranges::all_of(scales, [](float scale) { return scale == 1; })) scales.clear();
  return scales;
}

void NoteCrowdedEntries(const Rows& sample, float features, pb::JobSpec& job) {
  ValueScaler scaler(job.input());
  const Rows& rows = scaler.Scale(sample);
  const size_t count = rows.row_ends.size();
  const size_t measuring = MeasuringRows(count);
  if (measuring == 0) return;
  Distinct<Feature, uint32_t> distinct;
  std::vector<uint32_t> ids(rows.features.size());
  distinct.Clear();
  distinct.Add(rows.features, ids.data());
  const auto for_each_entry = [&](auto visit) {
    for (size_t row = 0, i = 0; row < count; ++row) {
      for (; i < rows.row_ends[row]; ++i) visit(row, ids[i], rows.values[i]);
    }
  };
  std::vector<float> total = NoiseByRow(count);
  std::vector<float> gradients;
  for (int round = 0; round < kPowerRounds; ++round) {
    CentreHalf(true, total);
    gradients.assign(distinct.hashes().size(), 0);
    for_each_entry([&](size_t row, uint32_t id, float x) { gradients[id] += x * total[row]; });
    std::ranges::fill(total, 0);
    for_each_entry(
        [&](size_t row, uint32_t id, float x) { total[row] += x * StepSign(gradients[id]); });
  }
  CentreHalf(false, total);
  const float variance = SumOfSquares(total) / static_cast<float>(measuring);
  // One entry's figure is noisy, so none is used unless the mean entry is crowded as a column is.
  const float mean_alike = variance / std::max(features, 1.0F);
  if (!(CrowdingOf(mean_alike * mean_alike, features) > 1)) return;

  // The entries that move with one are the slope of the rows' whole move on its value.
  std::vector<float> products(gradients.size());
  std::vector<float> squares(gradients.size());
  for_each_entry([&](size_t row, uint32_t id, float x) {
    products[id] += x * total[row];
    squares[id] += Chooses(row) ? 0 : x * x;
  });
  for (size_t id = 0; id < gradients.size(); ++id) {
    if (products[id] * gradients[id] <= 0) continue;
    const float alike = products[id] / squares[id];
    // A rare entry has a steep slope by chance, so the square that chance gives is taken off.
    const float crowding = CrowdingOf(alike * alike - variance / squares[id], features);
    if (!(crowding > 1)) continue;
    job.add_crowded_entries(distinct.hashes()[id]);
    job.add_entry_crowding(crowding);
  }
}

absl::flat_hash_map<Feature, float> EntryGradientScales(const pb::JobSpec& job) {
  absl::flat_hash_map<Feature, float> scales;
  if (job.crowded_entries().empty()) return scales;
  const EntryMatrices matrices(job);
  for (int i = 0; const Feature entry : job.crowded_entries()) {
    const pb::MatrixSpec& matrix = job.matrices(static_cast<int>(matrices.Of(entry)));
    const float scale = GradientScale(job, matrix, job.entry_crowding(i++));
    if (scale < 1) scales.emplace(entry, scale);
  }
  return scales;
}

}  // namespace nightjar
