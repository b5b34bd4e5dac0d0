#include "learn/calibration/column_averages.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>
#include <span>
#include <utility>

#include "data/input/read/level_sample.h"
#include "job/eval_sums.h"

namespace nightjar {
namespace {

// With more new values than this, training has itself fitted the bias to their weight of 0.
constexpr double kMostNewRows = 1.0 / 2048;

// The one weight that would predict as many clicks as the column's own do: a step of Newton's
// method on the log odds of their number, which is exact if the rows are alike in all else.
double AverageWeight(std::span<const double> sums) {
  const auto odds = [&](double clicks) { return clicks / (sums[kAllRows] - clicks); };
  const double slope = sums[kBareVariance] / (sums[kBareClicks] / (1 + odds(sums[kBareClicks])));
  return std::log(odds(sums[kClicks]) / odds(sums[kBareClicks])) / slope;
}

// A small night may hold only a few hours or sites, so it moves an average only by its `share`. But
// what the bias has taken over from the column, or given to it, holds for all values.
double WeighAverage(double parent, double tonight, double share, double bias_change) {
  const auto [low, high] = std::minmax(parent, tonight);
  return std::lerp(std::clamp(parent - bias_change, low, high), tonight, share);
}

// The bias was fitted to a night of empty values, which must keep their scores. So such a night
// replaces what the parent knew of the column, however small it is.
bool KeepsParent(std::span<const double> own, const pb::ColumnAverage& parent) {
  return parent.has_weight() && !(own[kEmptyRows] >= own[kAllRows] && parent.for_empty());
}

// How much likelier the labels of the empty rows are under their own weight than under `average`,
// as a logarithm. The night has `rows`.
double EvidenceForEmpty(std::span<const double> own, double rows, double average) {
  const double rate = own[kEmptyLabels] / own[kEmptyRows];
  const double chance = own[kEmptyClicks] / own[kEmptyRows];
  const double change = average - own[kEmptyWeights] / own[kEmptyRows];
  const double of_row = std::log1p(chance * std::expm1(change)) - rate * change;
  return of_row * rows * own[kEmptyRows] / own[kAllRows];
}

// A weight starts from 0, and not from the average, so after a few rows it still says more about
// its start than about them. It takes over once it has moved as far as those two are apart, once it
// fits its rows clearly better, or once those are so common that the bias is fitted to it. A
// sample of a large night has too few of its rows to show the fit, so there their number decides.
void NoteLearntEmpty(std::span<const double> own, double rows, double usual_rows,
                     pb::ColumnAverage& average) {
  constexpr double kClearEvidence = 2;
  constexpr double kCommonShare = 0.01;
  constexpr double kManyRows = 100;
  // Where a column is empty throughout, the weight of that value cannot be told from the bias.
  if (!average.for_empty() || !(own[kEmptyRows] > 0 && own[kEmptyRows] < own[kAllRows])) return;
  // What spoke against it was about a weight that has moved on since.
  const double evidence =
      std::max(0.0, average.empty_evidence() + EvidenceForEmpty(own, rows, average.weight()));
  const double empty_rows = rows * own[kEmptyRows] / own[kAllRows];
  const bool is_learnt =
      std::abs(own[kEmptyWeights]) >= std::abs(average.weight()) * own[kEmptyRows] ||
      evidence >= kClearEvidence || empty_rows >= kCommonShare * usual_rows ||
      (rows > kFewestLevelRows && empty_rows >= kManyRows);
  average.set_for_empty(!is_learnt);
  average.set_empty_evidence(is_learnt ? 0 : static_cast<float>(evidence));
}

void UpdateAverage(std::span<const double> own, bool has_l1, double share, double bias_change,
                   pb::ColumnAverage& average) {
  const double weight = AverageWeight(own);
  if (!std::isfinite(static_cast<float>(weight))) return;
  if (!KeepsParent(own, average)) share = 1;
  average.set_weight(
      static_cast<float>(WeighAverage(average.weight(), weight, share, bias_change)));
  const double new_rows = own[kNewRows] - (has_l1 ? own[kZeroRows] : 0);
  average.set_new_share(
      static_cast<float>(std::lerp(double{average.new_share()}, new_rows / own[kAllRows], share)));
}

// A weight of 0 means a new value only while all of L1's zeros are listed.
void ListZeros(const pb::EvalSums& sample, bool has_l1, pb::ColumnAverages& averages) {
  std::map<uint32_t, std::set<Feature>> sampled;
  for (const auto& [feature, column] : sample.zeros()) sampled[column].insert(feature);
  const bool is_whole = sample.zeros().size() <= kMostSampledZeros;
  size_t listed = 0;
  for (uint32_t column = 0; pb::ColumnAverage & average : *averages.mutable_columns()) {
    const bool may_lack =
        !is_whole && sample.columns(static_cast<int>(column * kColumnSums + kNewRows)) > 0;
    std::set<Feature>& zeros = sampled[column++];
    zeros.insert(average.zeros().begin(), average.zeros().end());
    const bool has_few_new = average.has_weight() && average.new_share() <= kMostNewRows;
    if (may_lack || std::ssize(zeros) > kMostListedZeros ||
        listed + zeros.size() > kMostSampledZeros || (!has_few_new && (has_l1 || !zeros.empty()))) {
      average.set_has_learnt_zeros(true);
    }
    if (average.has_learnt_zeros()) zeros.clear();
    listed += zeros.size();
    average.mutable_zeros()->Assign(zeros.begin(), zeros.end());
    average.set_for_new(has_few_new && zeros.empty() && !average.has_learnt_zeros());
  }
}

bool ServesNewValues(const pb::ColumnAverage& average) {
  return average.for_new() || !average.zeros().empty();
}

using PairWeights = std::map<std::pair<int, int>, double>;  // By two columns, the lower one first.

PairWeights FindCovariances(const pb::EvalSums& sample, int columns) {
  const std::span sums(sample.columns().data(), sample.columns_size());
  const auto common = sums.subspan(columns * kColumnSums);
  const auto mean = [&](int column) {
    return sums[column * kColumnSums + kWeightsByInfluence] / common[kInfluence];
  };
  PairWeights covariances;
  for (const auto& [key, sum] : sample.covariances()) {
    const auto first = static_cast<int>(key >> 32);
    const auto second = static_cast<int>(key & INT32_MAX);
    if (first >= 0 && first < second && second < columns) {
      covariances[{first, second}] = sum / common[kInfluence];
    }
  }
  auto product = common.begin() + kBiasSums;
  for (int second = 1; second < columns && PairsOf(columns) > 0; ++second) {
    for (int first = 0; first < second; ++first) {
      covariances[{first, second}] = *product++ / common[kInfluence] - mean(first) * mean(second);
    }
  }
  return covariances;
}

// By column: for a cross, the places of the columns that it crosses.
std::vector<std::vector<int>> CrossedPlaces(const pb::InputSpec& input) {
  std::vector<std::vector<int>> places(input.columns_size());
  for (int column = 0; column < std::min(input.columns_size(), input.encodings_size()); ++column) {
    for (const std::string& name : input.encodings(column).crossed()) {
      const auto place = std::ranges::find(input.columns(), name) - input.columns().begin();
      if (place < column) places[column].push_back(static_cast<int>(place));
    }
  }
  return places;
}

using WeighedPair = std::pair<std::pair<int, int>, double>;

// Among many columns that go together each covariance is slight, but their sum is not. The largest
// are then kept, and are scaled to stand for all.
void KeepWhatAddsUp(std::vector<WeighedPair>& slight) {
  constexpr double kLeastSum = 0.05;
  constexpr size_t kMostKept = 2048;  // Bounds the size of a model, and the cost of scoring.
  const auto sum = [&] {
    return std::transform_reduce(slight.begin(), slight.end(), 0.0, std::plus(),
                                 [](const WeighedPair& one) { return one.second; });
  };
  const double total = sum();
  if (std::abs(total) < kLeastSum) return slight.clear();
  std::erase_if(slight, [&](const WeighedPair& one) { return one.second * total <= 0; });
  std::ranges::stable_sort(slight, std::greater(),
                           [](const WeighedPair& one) { return std::abs(one.second); });
  slight.resize(std::min(slight.size(), kMostKept));
  const double scale = total / sum();
  for (auto& [pair, weight] : slight) weight *= scale;
}

// Each average allows for how its column's weights go together with all others. Two averages in
// one row would count their own covariance twice.
void UpdateCovariances(const pb::JobSpec& job, const pb::EvalSums& sample, double share,
                       pb::ColumnAverages& averages) {
  constexpr double kLeastCovariance = 0.003;  // The sample's own error is about as large.
  const pb::ColumnAverages& parent = job.averages();
  const int columns = job.input().columns_size();
  const std::span sums(sample.columns().data(), sample.columns_size());
  const auto common = sums.subspan(columns * kColumnSums);
  if (sums.size() < SumsOfAverages(columns) || !(common[kInfluence] > 0)) return;
  const auto applies = [&](int column) {
    return ServesNewValues(averages.columns(column)) || averages.columns(column).for_empty();
  };
  const auto is_inherited = [&](int column) {
    return column < parent.columns_size() &&
           KeepsParent(sums.subspan(column * kColumnSums, kColumnSums), parent.columns(column));
  };
  const std::vector<std::vector<int>> crossed = CrossedPlaces(job.input());
  std::vector<int> crosses(columns);
  for (const std::vector<int>& places : crossed) {
    for (const int place : places) ++crosses[place];
  }

  // Many crosses of one column have very many slight covariances. They are all unseen when that
  // column is, so its own covariance with each can stand for those.
  PairWeights tonight;
  for (const auto& [pair, covariance] : FindCovariances(sample, columns)) {
    auto [first, second] = pair;
    const double weight = covariance * common[kSecondDerivative] / common[kFirstDerivative];
    const auto shared = std::ranges::find_first_of(crossed[first], crossed[second]);
    if (shared != crossed[first].end() && std::abs(weight) < kLeastCovariance &&
        ServesNewValues(averages.columns(first))) {
      first = *shared;
    }
    tonight[{first, second}] += weight;
  }
  PairWeights before;
  for (const pb::Covariance& covariance : parent.overlaps()) {
    if (std::cmp_greater_equal(std::max(covariance.first(), covariance.second()), columns))
      continue;
    before[{covariance.first(), covariance.second()}] = covariance.weight();
    tonight.try_emplace({covariance.first(), covariance.second()});
  }

  std::vector<WeighedPair> kept;
  std::vector<WeighedPair> slight;
  for (auto [pair, weight] : tonight) {
    const auto [first, second] = pair;
    if (is_inherited(first) && is_inherited(second))
      weight = std::lerp(before[pair], weight, share);
    const int parts = std::ranges::count(crossed[second], first) > 0 ? crosses[first] : 1;
    if (!std::isfinite(weight) || !applies(first) || !applies(second)) continue;
    (std::abs(weight) * parts < kLeastCovariance ? slight : kept).emplace_back(pair, weight);
  }
  KeepWhatAddsUp(slight);
  kept.insert(kept.end(), slight.begin(), slight.end());
  std::ranges::sort(kept);
  averages.clear_overlaps();
  for (const auto& [pair, weight] : kept) {
    pb::Covariance& covariance = *averages.add_overlaps();
    covariance.set_first(pair.first);
    covariance.set_second(pair.second);
    covariance.set_weight(static_cast<float>(weight));
  }
}

}  // namespace

float L1Of(const pb::JobSpec& job) {
  float l1 = 0;
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    if (!matrix.columns().empty()) l1 = std::max(l1, matrix.l1());
  }
  return l1;
}

pb::ColumnAverages AverageColumns(const pb::JobSpec& job, const pb::EvalSums& sample,
                                  WarmNight night) {
  pb::ColumnAverages averages = job.averages();
  const std::span sums(sample.columns().data(), sample.columns_size());
  const int columns = job.input().columns_size();
  if (columns == 0 || sums.size() < columns * kColumnSums) return averages;
  const double usual = averages.usual_rows();
  const double share = night.bias_change && night.rows < usual ? night.rows / usual : 1;
  // Small nights slowly become the usual ones.
  averages.set_usual_rows(std::max(night.rows, usual - night.rows / 8));
  for (int column = 0; column < columns; ++column) {
    // A job that release 0.2.0 began has none, and does not say what it has seen.
    if (column == averages.columns_size()) averages.add_columns();
    const auto own = sums.subspan(column * kColumnSums, kColumnSums);
    pb::ColumnAverage& average = *averages.mutable_columns(column);
    UpdateAverage(own, L1Of(job) > 0, share, night.bias_change.value_or(0), average);
    NoteLearntEmpty(own, night.rows, averages.usual_rows(), average);
  }
  ListZeros(sample, L1Of(job) > 0, averages);
  UpdateCovariances(job, sample, share, averages);
  return averages;
}

pb::ColumnAverages WithLearntEmpties(const pb::JobSpec& job, const pb::EvalSums& sample,
                                     double rows) {
  pb::ColumnAverages averages = job.averages();
  const std::span sums(sample.columns().data(), sample.columns_size());
  const int columns = std::min(job.input().encodings_size(), averages.columns_size());
  if (sums.size() < columns * kColumnSums) return averages;
  for (int column = 0; column < columns; ++column) {
    NoteLearntEmpty(sums.subspan(column * kColumnSums, kColumnSums), rows, averages.usual_rows(),
                    *averages.mutable_columns(column));
  }
  if (columns == averages.columns_size()) ListZeros(sample, L1Of(job) > 0, averages);
  return averages;
}

}  // namespace nightjar
