#include "predict/scorer.h"

#include "input/column_encoder.h"
#include "model_io/features.h"
#include "models/mf/rating.h"
#include "predict/served_matrix.h"

// Unlike training, scoring gains nothing from finding a batch's distinct keys: the cache already
// holds the frequent weights. It asks for all of a chunk's weights before it reads the first, so
// that their cache misses overlap, even within a single row.

namespace nightjar {
namespace {

constexpr size_t kChunkSize = 64;

}  // namespace

bool IsWellFormed(const Rows& rows, const pb::JobSpec& job) {
  const auto whole = [&](const auto& column) { return column.size() == rows.size(); };
  if (std::cmp_not_equal(rows.columns.size(), job.input().columns_size())) return false;
  if (job.input().format() != pb::InputSpec::LIBSVM) {
    if (rows.columns.empty() || !std::ranges::all_of(rows.columns, whole)) return false;
    if (!HasLists(job.input())) return rows.row_ends.empty();
  }
  return whole(rows.row_ends) && std::ranges::is_sorted(rows.row_ends) &&
         (rows.size() == 0 ||
          rows.row_ends.back() <= std::min(rows.features.size(), rows.values.size()));
}

Scorer::Machine::Machine(const Model& model)
    : factors(model.matrix(FactorMatrix(model.job().matrices_size()))),
      columns(PlainColumns(model.job().input())),
      fields(FieldsOf(model.job().input())),
      sums(fields, factors.width()) {
  const ServedMatrix& pairs = model.matrix(PairMatrix(model.job().matrices_size()));
  fields.ForEachPair([&](size_t, size_t, Key key) {
    pair_weights.push_back(pairs.Values(key)[0] + kFirstPairWeight);
  });
}

Scorer::Scorer(const Model& model)
    : model_(model),
      type_(ScoreTypeOf(model.job())),
      bias_(model.matrix(kBiasMatrix).Values(kBiasKey)[0]),
      linear_matrices_(LinearMatrices(model.job())),
      scaler_(model.job().input()) {
  for (int matrix = 0; matrix < linear_matrices_; ++matrix) {
    for (const uint32_t column : model.job().matrices(matrix).columns()) {
      columns_.push_back({column, &model.matrix(matrix)});
    }
  }
  if (type_ == ScoreType::kRating) {
    columns_ = {{kUserMatrix, &model.matrix(kUserMatrix)},
                {kItemMatrix, &model.matrix(kItemMatrix)}};
  }
  if (model.job().model() == pb::JobSpec::FM) machine_.emplace(model);
}

absl::StatusOr<std::span<const float>> Scorer::Score(const Rows& rows) {
  scores_.assign(rows.size(), bias_);
  if (rows.size() == 0) return scores_;
  if (!IsWellFormed(rows, model_.job())) {
    return absl::InvalidArgumentError("the rows do not have the model's columns");
  }
  const Rows& entries = scaler_.Scale(rows);
  for (size_t begin = 0; begin < rows.size(); begin += kChunkSize) {
    const Chunk chunk{rows, entries, begin, std::min(begin + kChunkSize, rows.size())};
    RequestColumns(chunk);
    if (type_ == ScoreType::kRating) {
      Rate(chunk);
      continue;
    }
    AddColumns(chunk);
    if (!entries.row_ends.empty()) AddEntries(chunk);
    if (machine_) AddInteractions(chunk);
  }
  return scores_;
}

absl::StatusOr<std::span<const float>> Scorer::Predict(const Rows& rows) {
  NJ_RETURN_IF_ERROR(Score(rows).status());
  for (float& score : scores_) score = PredictionOf(type_, score);
  return scores_;
}

// Leaves the keys in `keys_`, column by column.
void Scorer::RequestColumns(const Chunk& chunk) {
  const size_t count = chunk.end - chunk.begin;
  keys_.resize(count * columns_.size());
  for (Key* keys = keys_.data(); const auto [index, matrix] : columns_) {
    matrix->Request({&chunk.rows.columns[index][chunk.begin], count}, keys);
    keys += count;
  }
}

void Scorer::AddColumns(const Chunk& chunk) {
  const size_t count = chunk.end - chunk.begin;
  for (const Key* keys = keys_.data(); const Column& column : columns_) {
    column.matrix->AddWeights({keys, count}, &scores_[chunk.begin]);
    keys += count;
  }
}

void Scorer::Rate(const Chunk& chunk) {
  const size_t count = chunk.end - chunk.begin;
  const size_t width = columns_[0].matrix->width();
  found_.resize(keys_.size());
  columns_[kUserMatrix].matrix->Find({keys_.data(), count}, found_.data());
  columns_[kItemMatrix].matrix->Find({&keys_[count], count}, &found_[count]);
  for (size_t i = 0; i < count; ++i) {
    scores_[chunk.begin + i] =
        PredictRating(model_.job(), bias_, {found_[i], width}, {found_[count + i], width});
  }
}

const ServedMatrix& Scorer::MatrixOfEntry(Feature feature) const {
  return model_.matrix(MatrixOfFeature(feature, linear_matrices_));
}

void Scorer::AddEntries(const Chunk& chunk) {
  const std::vector<Feature>& features = chunk.entries.features;
  const size_t first = chunk.EntriesBefore(chunk.begin);
  keys_.resize(chunk.EntriesBefore(chunk.end) - first);
  found_.resize(keys_.size());
  for (size_t i = 0; i < keys_.size(); ++i) {
    MatrixOfEntry(features[first + i]).Request({&features[first + i], 1}, &keys_[i]);
  }
  if (linear_matrices_ == 1) {
    model_.matrix(0).Find(keys_, found_.data());
  } else {
    for (size_t i = 0; i < keys_.size(); ++i) {
      found_[i] = MatrixOfEntry(features[first + i]).Values(keys_[i]).data();
    }
  }
  for (size_t row = chunk.begin, at = first; row < chunk.end; ++row) {
    float sum = scores_[row];
    for (; at < chunk.entries.row_ends[row]; ++at) {
      sum += *found_[at - first] * chunk.entries.values[at];
    }
    scores_[row] = sum;
  }
}

// Calls `visit(field, feature, value)` for a row's plain columns, and then for its entries.
void Scorer::ForEachFactored(const Chunk& chunk, size_t row, auto visit) const {
  const size_t bag = machine_->fields.bag();
  for (size_t column = 0; column < machine_->columns; ++column) {
    visit(std::min(column, bag), chunk.rows.columns[column][row], 1.0F);
  }
  for (size_t at = chunk.EntriesBefore(row); at < chunk.EntriesBefore(row + 1); ++at) {
    visit(bag, chunk.entries.features[at], chunk.entries.values[at]);
  }
}

// Leaves the factors in `found_`, in the order of ForEachFactored.
void Scorer::FindFactors(const Chunk& chunk) {
  keys_.clear();
  for (size_t row = chunk.begin; row < chunk.end; ++row) {
    ForEachFactored(chunk, row, [&](size_t, Feature feature, float) { keys_.push_back(feature); });
  }
  found_.resize(keys_.size());
  machine_->factors.Prefetch(keys_);
  machine_->factors.Find(keys_, found_.data());
}

void Scorer::AddInteractions(const Chunk& chunk) {
  Machine& machine = *machine_;
  FindFactors(chunk);
  for (size_t row = chunk.begin, at = 0; row < chunk.end; ++row) {
    machine.sums.Clear();
    ForEachFactored(chunk, row, [&](size_t field, Feature, float value) {
      machine.sums.Add(field, found_[at++], value);
    });
    scores_[row] += machine.sums.Score(machine.pair_weights);
  }
}

Effects Scorer::Explain(const Rows& rows, size_t row) {
  Effects effects{.bias = bias_, .columns = std::vector<float>(rows.columns.size())};
  const auto weights = [](const ServedMatrix& matrix, Feature feature) {
    return matrix.Values(KeyOfFeature(feature, matrix.rows()));
  };
  Rows own{.columns = std::vector<std::vector<Feature>>(rows.columns.size())};
  for (const auto [index, matrix] : columns_) {
    own.columns[index] = {rows.columns[index][row]};
    effects.columns[index] = weights(*matrix, rows.columns[index][row])[0];
  }
  if (type_ == ScoreType::kRating) {
    const float rating =
        PredictRating(model_.job(), bias_, weights(*columns_[0].matrix, rows.columns[0][row]),
                      weights(*columns_[1].matrix, rows.columns[1][row]));
    const float together = rating - bias_ - effects.columns[0] - effects.columns[1];
    for (float& effect : effects.columns) effect += together / 2;
    return effects;
  }
  // Scaling may drop an entry, or make two of it.
  std::vector<size_t> owners;
  const Chunk given{rows, rows, row, row + 1};
  for (size_t at = given.EntriesBefore(row); at < given.EntriesBefore(row + 1); ++at) {
    const Rows one{.row_ends = {1}, .features = {rows.features[at]}, .values = {rows.values[at]}};
    const Rows& scaled = scaler_.Scale(one);
    float& effect = effects.entries.emplace_back();
    for (size_t i = 0; const Feature feature : scaled.features) {
      owners.push_back(effects.entries.size() - 1);
      own.features.push_back(feature);
      own.values.push_back(scaled.values[i++]);
      effect += weights(MatrixOfEntry(feature), feature)[0] * own.values.back();
    }
  }
  own.row_ends.push_back(own.features.size());
  if (machine_) ExplainInteractions({own, own, 0, 1}, owners, effects);
  return effects;
}

// Leaving a feature out takes away all of its pairs. Each pair has two features, so it gets half.
void Scorer::ExplainInteractions(const Chunk& chunk, std::span<const size_t> owners,
                                 Effects& effects) {
  Machine& machine = *machine_;
  const size_t count = machine.columns + owners.size();
  FindFactors(chunk);
  const auto without = [&](size_t left_out) {
    machine.sums.Clear();
    size_t i = 0;
    ForEachFactored(chunk, 0, [&](size_t field, Feature, float value) {
      if (i != left_out) machine.sums.Add(field, found_[i], value);
      ++i;
    });
    return machine.sums.Score(machine.pair_weights);
  };
  const float all = without(count);
  for (size_t i = 0; i < count; ++i) {
    float& effect =
        i < machine.columns ? effects.columns[i] : effects.entries[owners[i - machine.columns]];
    effect += (all - without(i)) / 2;
  }
}

}  // namespace nightjar
