#include "learn/models/lr/rare_values.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <numeric>
#include <utility>

#include "data/input/plan/sampler.h"
#include "learn/models/distinct.h"
#include "learn/models/feature_matrices.h"

namespace nightjar {
namespace {

// Beta no longer matters to a value whose rows have more curvature, which is about their clicks.
constexpr double kMostRareCurvature = 30;
constexpr uint32_t kMostRareRows = 8;  // In the sample. It bounds the number of pairs.

struct NumberedColumn {
  std::vector<uint32_t> ids;     // By row.
  std::vector<uint32_t> counts;  // By id.
};

std::vector<NumberedColumn> NumberColumns(const Rows& sample) {
  std::vector<NumberedColumn> columns;
  Distinct<Feature, uint32_t> distinct;
  for (const std::vector<Feature>& features : sample.columns) {
    auto& [ids, counts] = columns.emplace_back();
    ids.resize(features.size());
    distinct.Clear();
    distinct.Add(features, ids.data());
    counts.resize(distinct.hashes().size());
    for (const uint32_t id : ids) ++counts[id];
  }
  return columns;
}

// In a sample that has this `share` of the input, and the click rate of `rows`.
uint32_t MostRowsOfRareValue(const Rows& rows, double share) {
  const double rate =
      std::reduce(rows.labels.begin(), rows.labels.end(), 0.0) / static_cast<double>(rows.size());
  const double curvature = rate * (1 - rate);
  if (!(curvature > 0)) return 0;
  return static_cast<uint32_t>(
      std::min<double>(kMostRareCurvature * share / curvature, kMostRareRows));
}

// Whether some column has a value that occurs once in a twentieth of the rows.
bool HasRareValues(const Rows& sample) {
  return std::ranges::any_of(NumberColumns(sample), [&](const NumberedColumn& column) {
    return 20 * std::ranges::count(column.counts, 1U) >= std::ssize(column.ids);
  });
}

// Each row's chance of a click by its frequent values alone, which are those with over `most_rare`
// rows. One pass of AdaGrad learns them, and scores each row before it learns that row's label.
std::vector<float> ChancesByFrequentValues(const Rows& sample,
                                           std::span<const NumberedColumn> columns,
                                           uint32_t most_rare) {
  struct Weight {
    float value = 0;
    float squares = 0;
  };
  std::vector<std::vector<Weight>> weights;
  for (const NumberedColumn& column : columns) weights.emplace_back(column.counts.size());
  const float rate = 0.5F / std::sqrt(static_cast<float>(columns.size()));
  const float bias = InitialBias(sample);
  std::vector<float> chances(sample.size());
  std::vector<Weight*> used;
  for (size_t row = 0; row < sample.size(); ++row) {
    used.clear();
    float margin = bias;
    for (size_t column = 0; column < columns.size(); ++column) {
      const uint32_t id = columns[column].ids[row];
      if (columns[column].counts[id] <= most_rare) continue;
      margin += used.emplace_back(&weights[column][id])->value;
    }
    chances[row] = 1 / (1 + std::exp(-margin));
    const float gradient = chances[row] - sample.labels[row];
    for (Weight* weight : used) {
      weight->squares += gradient * gradient;
      weight->value -= gradient / (1 + std::sqrt(weight->squares) / rate);
    }
  }
  return chances;
}

using RowPair = std::pair<uint32_t, uint32_t>;

struct SharedValues {
  int count = 0;
  // Each row counts once in each column, or the least rare values would decide by their many pairs.
  float weight = 0;
};

// The pairs of rows that share rare values. Rows of one place may be one
// session, whose clicks say nothing about later rows, so they make no pair.
absl::flat_hash_map<RowPair, SharedValues> PairsOfRows(std::span<const NumberedColumn> columns,
                                                       std::span<const uint32_t> place_of_row,
                                                       uint32_t most_rare) {
  constexpr uint32_t kNone = UINT32_MAX;
  absl::flat_hash_map<RowPair, SharedValues> pairs;
  std::vector<uint32_t> earlier(place_of_row.size());  // By row: the last before it with its value.
  for (const auto& [ids, counts] : columns) {
    std::vector<uint32_t> last(counts.size(), kNone);
    for (uint32_t row = 0; row < ids.size(); ++row) {
      if (counts[ids[row]] > most_rare) continue;
      earlier[row] = std::exchange(last[ids[row]], row);
      for (uint32_t other = earlier[row]; other != kNone; other = earlier[other]) {
        if (place_of_row[other] == place_of_row[row]) continue;
        SharedValues& shared = pairs[{other, row}];
        ++shared.count;
        shared.weight += 1 / static_cast<float>(counts[ids[row]] - 1);
      }
    }
  }
  return pairs;
}

}  // namespace

// If two rows share k rare values, the product of their residuals has a mean of about k times the
// variance times the product of their curvatures. The variance is the slope of that regression.
double VarianceOfRareValues(std::span<const Rows> places, uint64_t all_rows) {
  const Rows sample = JoinRows(places);
  if (sample.size() == 0 || sample.columns.empty()) return 0;
  std::vector<uint32_t> place_of_row;
  for (uint32_t place = 0; place < places.size(); ++place) {
    place_of_row.insert(place_of_row.end(), places[place].size(), place);
  }
  const uint32_t most_rare = MostRowsOfRareValue(
      sample, static_cast<double>(sample.size()) / static_cast<double>(all_rows));
  const std::vector<NumberedColumn> columns = NumberColumns(sample);
  const std::vector<float> chances = ChancesByFrequentValues(sample, columns, most_rare);

  double products = 0;
  double squared_products = 0;
  double information = 0;
  double expected_squares = 0;
  for (const auto& [pair, shared] : PairsOfRows(columns, place_of_row, most_rare)) {
    double product = shared.weight;
    double curvatures = shared.weight;
    for (const uint32_t row : {pair.first, pair.second}) {
      product *= sample.labels[row] - chances[row];
      curvatures *= chances[row] * (1 - chances[row]);
    }
    products += product;
    squared_products += product * product;
    information += curvatures * shared.count;
    expected_squares += curvatures * shared.weight;
  }
  constexpr double kDeviations = 2.5;
  const double chance = kDeviations * std::sqrt(std::max(squared_products, expected_squares));
  return products > chance ? (products - chance) / information : 0;
}

absl::StatusOr<float> MeasureBeta(const InputSurvey& input, float features) {
  // All features of a row together are taken to vary by at most this, so wide rows need no sample.
  constexpr float kMostVarianceOfRow = 2.5F;
  const float least = features / kMostVarianceOfRow;
  if (least >= kClickBeta || !HasRareValues(input.sample)) return kClickBeta;
  const Sampling sampling{.bytes = 64 << 10, .max_seek_bytes = 1 << 20};
  const double share = static_cast<double>(sampling.places * sampling.bytes) /
                       static_cast<double>(input.text_bytes() + 1);
  // In a very large input, a value that the sample shows twice is no longer rare.
  if (MostRowsOfRareValue(input.sample, share) < 2) return kClickBeta;
  const absl::StatusOr<std::vector<Rows>> places = ReadPlaces(input, sampling);
  if (IsTransient(places.status())) return places.status();
  if (!places.ok()) return kClickBeta;  // Training meets the same damage, and says more about it.
  const auto variance = static_cast<float>(VarianceOfRareValues(*places, input.estimated_rows));
  return variance * kClickBeta > 1 ? std::max(1 / variance, least) : kClickBeta;
}

}  // namespace nightjar
