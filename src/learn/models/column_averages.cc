#include "learn/models/column_averages.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <numeric>

#include "job/eval_sums.h"
#include "job/outputs.h"
#include "learn/calibration/column_averages.h"
#include "learn/calibration/day_levels.h"
#include "learn/models/covariance_finder.h"
#include "learn/models/distinct.h"
#include "learn/models/lr/kernels.h"

namespace nightjar {
namespace {

// The averages of all the columns that `previous` knows, as a job with this `l1` may use them.
absl::flat_hash_map<std::string, pb::ColumnAverage> KnownAverages(const pb::JobSpec& previous,
                                                                  float l1) {
  absl::flat_hash_map<std::string, pb::ColumnAverage> known;
  // An earlier release did not note what it had seen, so its stored weights must tell.
  pb::ColumnAverage unnoted;
  unnoted.set_has_learnt_zeros(l1 > 0 || L1Of(previous) > 0);
  for (const pb::AbsentColumn& column : previous.input().absent()) {
    known[column.name()] = column.has_average() ? column.average() : unnoted;
  }
  const auto& averages = previous.averages().columns();
  for (int i = 0; i < previous.input().columns_size(); ++i) {
    known[previous.input().columns(i)] = i < averages.size() ? averages[i] : unnoted;
  }
  for (auto& [name, average] : known) {
    if (l1 <= L1Of(previous)) break;
    // A greater L1 may take a weight to 0 that tonight's rows do not show.
    average.set_has_learnt_zeros(true);
    average.clear_for_new();
    average.clear_zeros();
  }
  return known;
}

void InheritCovariances(const pb::JobSpec& previous, pb::JobSpec& job) {
  const auto& names = job.input().columns();
  const auto place_tonight = [&](uint32_t column) {
    if (std::cmp_greater_equal(column, previous.input().columns_size())) return names.size();
    const std::string& name = previous.input().columns(static_cast<int>(column));
    return static_cast<int>(std::ranges::find(names, name) - names.begin());
  };
  for (const pb::Covariance& earlier : previous.averages().overlaps()) {
    const int first = place_tonight(earlier.first());
    const int second = place_tonight(earlier.second());
    if (first == names.size() || second == names.size()) continue;
    pb::Covariance& covariance = *job.mutable_averages()->add_overlaps() = earlier;
    covariance.set_first(std::min(first, second));
    covariance.set_second(std::max(first, second));
  }
}

// Returns each row's influence, and adds to the sums that follow the last column's. The influence
// is p(1 - p) at a margin between the mean and the row's own, because replacing a row's weights by
// averages moves it from its own margin to about the mean. 0.6 of the way fits skewed weights best.
std::vector<float> AddInfluences(const Rows& rows, std::span<const float> margins, double* common) {
  constexpr float kWay = 0.6F;
  const auto chance = [](float margin) { return 1 / (1 + std::exp(-margin)); };
  const auto mean = static_cast<float>(
      std::transform_reduce(margins.begin(), margins.end(), rows.weights.begin(), 0.0) /
      std::reduce(rows.weights.begin(), rows.weights.end(), 1e-30));
  std::vector<float> influences(rows.size());
  for (size_t row = 0; row < rows.size(); ++row) {
    const float drawn = chance(std::lerp(mean, margins[row], kWay));
    common[kInfluence] += influences[row] = rows.weights[row] * drawn * (1 - drawn);
    const float own = chance(margins[row]);
    const float slope = rows.weights[row] * own * (1 - own);
    common[kFirstDerivative] += slope;
    common[kSecondDerivative] += slope * (1 - 2 * own);
  }
  return influences;
}

// `weights` has those of each row, by column.
void AddPairSums(std::span<const std::vector<float>> weights, std::span<const float> influences,
                 double* pair) {
  std::vector<double> weighed(influences.size());
  for (size_t second = 1; second < weights.size(); ++second) {
    std::ranges::transform(influences, weights[second], weighed.begin(), std::multiplies<double>());
    for (const std::vector<float>& first : weights.first(second)) {
      *pair++ += std::transform_reduce(first.begin(), first.end(), weighed.begin(), 0.0);
    }
  }
}

// For a model with too many pairs to list. A covariance is at most the product of two deviations,
// so only the columns whose weights vary most are paired. Their `weights` are centred on the way.
void AddCovariances(const pb::InputSpec& input, std::span<std::vector<float>> weights,
                    std::span<const float> influences, pb::EvalSums& sums) {
  constexpr size_t kMostColumns = 256;
  constexpr double kLeastCorrelation = 0.1;
  const double total = std::reduce(influences.begin(), influences.end(), 1e-30);
  std::vector<double> weighed(influences.size());
  const auto weigh = [&](size_t column) {
    std::ranges::transform(influences, weights[column], weighed.begin(), std::multiplies<double>());
  };
  const auto product = [&](size_t column) {
    return std::transform_reduce(weighed.begin(), weighed.end(), weights[column].begin(), 0.0);
  };
  std::vector<double> squares(weights.size());
  std::vector<size_t> chosen;
  for (size_t column = 0; column < weights.size(); ++column) {
    weigh(column);
    const auto mean = static_cast<float>(std::reduce(weighed.begin(), weighed.end()) / total);
    for (float& weight : weights[column]) weight -= mean;
    weigh(column);
    squares[column] = product(column);
    if (squares[column] > 0) chosen.push_back(column);
  }
  std::ranges::stable_sort(chosen, std::greater(), [&](size_t column) { return squares[column]; });
  chosen.resize(std::min(chosen.size(), kMostColumns));
  std::ranges::sort(chosen);
  for (size_t place = 1; place < chosen.size(); ++place) {
    const size_t second = chosen[place];
    weigh(second);
    // The slight covariances of many crosses add up.
    const bool is_cross = !input.encodings(static_cast<int>(second)).crossed().empty();
    const double least = is_cross ? 0 : kLeastCorrelation;
    for (const size_t first : std::span(chosen).first(place)) {
      const double sum = product(first);
      if (std::abs(sum) < least * std::sqrt(squares[first] * squares[second])) continue;
      (*sums.mutable_covariances())[KeyOfPair(first, second)] += static_cast<float>(sum);
    }
  }
}

}  // namespace

void InheritAverages(const pb::JobSpec* previous, pb::JobSpec& job) {
  absl::flat_hash_map<std::string, pb::ColumnAverage> known;
  pb::ColumnAverages& averages = *job.mutable_averages();
  averages.Clear();
  if (previous != nullptr) {
    known = KnownAverages(*previous, L1Of(job));
    if (previous->averages().has_level()) *averages.mutable_level() = previous->averages().level();
    averages.set_bias(previous->averages().bias());
    averages.set_usual_rows(previous->averages().usual_rows());
    *averages.mutable_tables() = previous->averages().tables();
    InheritCovariances(*previous, job);
  }
  pb::ColumnAverage unknown;
  unknown.set_for_empty(true);
  for (pb::AbsentColumn& column : *job.mutable_input()->mutable_absent()) {
    if (known.contains(column.name())) *column.mutable_average() = known[column.name()];
  }
  for (const std::string& name : job.input().columns()) {
    *averages.add_columns() = known.try_emplace(name, unknown).first->second;
  }
}

void InheritAveragesOfOutputs(const pb::JobSpec* previous, pb::JobSpec& job) {
  InheritAverages(previous, job);
  for (int output = 0; output < job.input().outputs_size(); ++output) {
    pb::JobSpec view = ViewOfOutput(job, output);
    const pb::JobSpec earlier =
        previous != nullptr ? ViewOfOutput(*previous, output) : pb::JobSpec();
    InheritAverages(previous != nullptr ? &earlier : nullptr, view);
    SetAveragesOf(output, view.averages(), *job.mutable_averages());
  }
}

void AddColumnSums(const pb::InputSpec& input, const Batch& batch, const Rows& rows,
                   std::span<const float> margins, pb::EvalSums& sums) {
  // With labels of 0, the gradient is the number of predicted clicks.
  const Targets unclicked{.labels = std::vector<float>(rows.size()), .weights = rows.weights};
  std::vector<float> residuals(rows.size());
  std::vector<float> curvatures(rows.size());
  const Slope whole = LogisticSlopes(margins, 0, unclicked, residuals, curvatures);
  const std::vector<float> predicted = residuals;
  const size_t columns = input.columns_size();
  sums.mutable_columns()->Resize(
      std::max(sums.columns_size(), static_cast<int>(SumsOfAverages(columns))), 0);
  double* const common = sums.mutable_columns()->mutable_data() + columns * kColumnSums;
  common[kBiasReadings] += 1;
  common[kBiasTotal] += batch.bias();
  const std::vector<float> influences = AddInfluences(rows, margins, common);
  std::vector paired(columns, std::vector<float>(rows.size()));
  std::vector<float> bare_margins(rows.size());
  Distinct<Feature, uint32_t> distinct;
  std::vector<uint32_t> ids(rows.size());
  batch.VisitColumns([&](uint32_t column, std::span<const float> weights) {
    const std::vector<Feature>& features = rows.columns[column];
    distinct.Clear();
    distinct.Add(features, ids.data());
    std::vector<uint32_t> counts(distinct.hashes().size());
    for (const uint32_t id : ids) ++counts[id];
    std::ranges::transform(margins, weights, bare_margins.begin(), std::minus());
    const Slope bare = LogisticSlopes(bare_margins, 0, unclicked, residuals, curvatures);
    const Feature empty = EmptyValueOf(input, column);
    std::array<double, kColumnSums> own{};
    own[kClicks] = whole.gradient;
    own[kBareClicks] = bare.gradient;
    own[kBareVariance] = bare.curvature;
    for (size_t row = 0; row < rows.size(); ++row) {
      own[kAllRows] += rows.weights[row];
      if (features[row] == empty) {
        own[kEmptyRows] += rows.weights[row];
        own[kEmptyWeights] += rows.weights[row] * weights[row];
        own[kEmptyLabels] += rows.weights[row] * rows.labels[row];
        own[kEmptyClicks] += predicted[row];
      }
      own[kNewRows] += weights[row] == 0 || counts[ids[row]] == 1 ? rows.weights[row] : 0;
      own[kZeroRows] += weights[row] == 0 && counts[ids[row]] > 1 ? rows.weights[row] : 0;
      own[kWeightsByInfluence] += double{influences[row]} * weights[row];
    }
    std::ranges::copy(weights, paired[column].begin());
    double* const total = sums.mutable_columns()->mutable_data() + column * kColumnSums;
    std::transform(own.begin(), own.end(), total, total, std::plus());
  });
  if (columns > kMostPairedColumns) return AddCovariances(input, paired, influences, sums);
  AddPairSums(paired, influences, common + kBiasSums);
}

void AddZeros(const pb::JobSpec& job, const Batch& batch, const Rows& rows, pb::EvalSums& sums) {
  if (L1Of(job) == 0) return;
  auto& zeros = *sums.mutable_zeros();
  std::vector<int> counts(job.input().columns_size());
  for (const auto& [feature, column] : zeros) ++counts[column];
  batch.VisitColumns([&](uint32_t column, std::span<const float> weights) {
    for (size_t row = 0; row < rows.size() && counts[column] <= kMostListedZeros; ++row) {
      if (weights[row] != 0 || zeros.size() > kMostSampledZeros) continue;
      if (zeros.insert({rows.columns[column][row], column}).second) ++counts[column];
    }
  });
}

void ApplyAverages(const pb::InputSpec& input, const pb::ColumnAverages& averages,
                   const Batch& batch, const Rows& rows, std::span<float> margins) {
  CovarianceFinder covariances(averages);
  batch.VisitColumns([&](uint32_t column, std::span<const float> weights) {
    const ColumnAverage average(input, averages, column);
    covariances.Note(column, average, rows.columns[column], weights.data());
    for (size_t row = 0; row < margins.size(); ++row) {
      margins[row] += average.Apply(rows.columns[column][row], weights[row]) - weights[row];
    }
  });
  covariances.Subtract(margins.first(rows.size()));
  AddLevelsOfOutputs(averages, rows, margins);
}

}  // namespace nightjar
