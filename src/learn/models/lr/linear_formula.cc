#include "learn/models/lr/linear_formula.h"

#include <array>

#include "base/vectorize.h"

namespace nightjar {
namespace {

float WeightOf(const ServedMatrix& matrix, Feature feature) {
  return matrix.Values(KeyOfFeature(feature, matrix.rows()))[0];
}

NJ_VECTORIZED void AddApplied(ColumnAverage average, std::span<const Feature> features,
                              const float* weights, float* __restrict sums) {
  for (size_t i = 0; i < features.size(); ++i) sums[i] += average.Apply(features[i], weights[i]);
}

}  // namespace

const FormulaKind kLogisticFormula{
    ScoreType::kLogOdds, [](const pb::JobSpec&) { return true; },
    [](const pb::JobSpec& job, std::span<const ServedMatrix> matrices) -> std::unique_ptr<Formula> {
      return std::make_unique<LinearFormula>(job, matrices);
    }};

LinearFormula::LinearFormula(const pb::JobSpec& job, std::span<const ServedMatrix> matrices)
    : linear_(matrices.first(LinearMatrices(job))),
      entry_matrices_(job),
      bias_(matrices[kBiasMatrix].Values(kBiasKey)[0]),
      scaler_(job.input()),
      covariances_(job.averages()),
      averages_(job.averages()),
      edge_(FindEdgeColumns(averages_)) {
  for (int matrix = 0; matrix < std::ssize(linear_); ++matrix) {
    for (const uint32_t column : job.matrices(matrix).columns()) {
      const auto& averages = job.averages().columns();
      const pb::ColumnAverage& levels = std::cmp_less(column, averages.size())
                                            ? averages[static_cast<int>(column)]
                                            : pb::ColumnAverage::default_instance();
      columns_.push_back(
          {column, &linear_[matrix], {job.input(), job.averages(), column}, &levels});
    }
  }
}

void LinearFormula::Score(const Rows& rows, std::span<float> scores) {
  std::ranges::fill(scores, bias_);
  const Rows& entries = scaler_.Scale(rows);
  for (size_t begin = 0; begin < rows.size(); begin += kRowsAtOnce) {
    const Chunk chunk{rows, entries, begin, std::min(begin + kRowsAtOnce, rows.size())};
    AddColumns(chunk, scores);
    if (!entries.row_ends.empty()) AddEntries(chunk, scores);
    AddTerms(chunk, scores);
  }
  if (edge_) AddEdgeLevels(averages_, rows, scores);
}

void LinearFormula::AddColumns(const Chunk& chunk, std::span<float> scores) {
  const size_t count = chunk.end - chunk.begin;
  keys_.resize(count * columns_.size());
  for (Key* keys = keys_.data(); const Column& column : columns_) {
    column.matrix->Request({&chunk.rows.columns[column.index][chunk.begin], count}, keys);
    keys += count;
  }
  for (size_t first = 0, next = 1; next <= columns_.size(); ++next) {
    const ServedMatrix* const matrix = columns_[next - 1].matrix;
    if (next < columns_.size() && columns_[next].matrix == matrix) continue;
    if (matrix->finds_ahead()) {
      found_.resize(keys_.size());
      matrix->Find({&keys_[first], next * count - first}, &found_[first]);
    }
    first = next * count;
  }
  std::array<float, kRowsAtOnce> weights;  // NOLINT(*-member-init)
  for (const Key* keys = keys_.data(); const Column& column : columns_) {
    if (column.matrix->finds_ahead()) {
      for (size_t i = 0; i < count; ++i) weights[i] = *found_[keys - keys_.data() + i];
    } else {
      column.matrix->GetWeights({keys, count}, weights.data());
    }
    const std::span features(&chunk.rows.columns[column.index][chunk.begin], count);
    AddApplied(column.average, features, weights.data(), &scores[chunk.begin]);
    AddDayLevels(*column.levels, features, scores.subspan(chunk.begin));
    covariances_.Note(column.index, column.average, features, weights.data());
    keys += count;
  }
  covariances_.Subtract(scores.subspan(chunk.begin));
}

bool LinearFormula::HasWeight(size_t column, Feature feature, bool is_item) const {
  if (is_item) return MatrixOfEntry(feature).HasWeight(feature);
  const auto found = std::ranges::find(columns_, column, &Column::index);
  return found != columns_.end() && found->matrix->HasWeight(feature);
}

const ServedMatrix& LinearFormula::MatrixOfEntry(Feature feature) const {
  return linear_[entry_matrices_.Of(feature)];
}

void LinearFormula::AddEntries(const Chunk& chunk, std::span<float> scores) {
  const std::vector<Feature>& features = chunk.entries.features;
  const size_t first = chunk.EntriesBefore(chunk.begin);
  keys_.resize(chunk.EntriesBefore(chunk.end) - first);
  found_.resize(keys_.size());
  for (size_t i = 0; i < keys_.size(); ++i) {
    MatrixOfEntry(features[first + i]).Request({&features[first + i], 1}, &keys_[i]);
  }
  if (linear_.size() == 1) {
    linear_[0].Find(keys_, found_.data());
  } else {
    for (size_t i = 0; i < keys_.size(); ++i) {
      found_[i] = MatrixOfEntry(features[first + i]).Values(keys_[i]).data();
    }
  }
  for (size_t row = chunk.begin, at = first; row < chunk.end; ++row) {
    float sum = scores[row];
    for (; at < chunk.entries.row_ends[row]; ++at) {
      sum += *found_[at - first] * chunk.entries.values[at];
    }
    scores[row] = sum;
  }
}

absl::StatusOr<Effects> LinearFormula::Explain(const Rows& rows, size_t row) {
  Effects effects{.bias = bias_, .columns = std::vector<float>(rows.columns.size())};
  Rows own{.columns = std::vector<std::vector<Feature>>(rows.columns.size())};
  for (const auto& [index, matrix, average, levels] : columns_) {
    const Feature feature = rows.columns[index][row];
    own.columns[index] = {feature};
    const float stored = WeightOf(*matrix, feature);
    effects.columns[index] = average.Apply(feature, stored);
    AddDayLevels(*levels, own.columns[index], {&effects.columns[index], 1});
    covariances_.Note(index, average, own.columns[index], &stored);
  }
  if (edge_) AddEdgeLevels(averages_, own, {&effects.columns[edge_->weekdays], 1});
  covariances_.Visit([&](size_t, const pb::Covariance& covariance) {
    effects.columns[covariance.first()] -= covariance.weight() / 2;
    effects.columns[covariance.second()] -= covariance.weight() / 2;
  });
  // Scaling may drop an entry, or make two of it.
  std::vector<size_t> owners;
  const Chunk given{rows, rows, row, row + 1};
  for (size_t at = given.EntriesBefore(row); at < given.EntriesBefore(row + 1); ++at) {
    float& effect = effects.entries.emplace_back();
    Rows one{.row_ends = {1}, .features = {rows.features[at]}, .values = {rows.values[at]}};
    if (scaler_.drops_repeats() || scaler_.sums_repeats()) {  // The first entry stands for all.
      const auto first = rows.features.begin() + static_cast<ptrdiff_t>(given.EntriesBefore(row));
      const auto here = rows.features.begin() + static_cast<ptrdiff_t>(at);
      if (std::find(first, here, *here) != here) continue;
      for (size_t later = at + 1; later < given.EntriesBefore(row + 1); ++later) {
        if (rows.features[later] == *here) one.values[0] += rows.values[later];
      }
    }
    const Rows& scaled = scaler_.Scale(one);
    for (size_t i = 0; const Feature feature : scaled.features) {
      owners.push_back(effects.entries.size() - 1);
      own.features.push_back(feature);
      own.values.push_back(scaled.values[i++]);
      effect += WeightOf(MatrixOfEntry(feature), feature) * own.values.back();
    }
  }
  own.row_ends.push_back(own.features.size());
  ExplainTerms({own, own, 0, 1}, owners, effects);
  return effects;
}

}  // namespace nightjar
