#include "serving/predict/column_embeddings.h"

#include "data/input/encode/vector_columns.h"
#include "learn/models/deep/feature_lister.h"
#include "learn/models/deep/layout.h"
#include "learn/models/fm/fields.h"
#include "learn/models/torch/module_batch.h"
#include "serving/predict/given_values.h"
#include "serving/predict/value_scorer.h"

namespace nightjar {

absl::StatusOr<ColumnEmbeddings> ColumnEmbeddings::Find(const Model& model,
                                                        const std::string& column,
                                                        const std::string& table) {
  const pb::JobSpec& job = model.job();
  const auto& columns = job.input().columns();
  const Names plain(columns.begin(), columns.begin() + PlainColumns(job.input()));
  const std::optional<uint32_t> place = NameIndex(plain).Find(column);
  if (!place) {
    return absl::InvalidArgumentError("the model has no feature " + Excerpt(column) +
                                      (plain.empty() ? "" : ", only " + ListNames(plain)));
  }
  ColumnEmbeddings found(model, *place);
  if (IsVector(found.encoding())) {
    return absl::InvalidArgumentError(Excerpt(column) + " holds vectors, which are not embedded");
  }
  if (job.has_module()) {
    NJ_RETURN_IF_ERROR(found.FindInModule(*place, table));
  } else if (!table.empty()) {
    return absl::InvalidArgumentError("only a PyTorch module has tables to choose from");
  } else if (job.model() == pb::JobSpec::DEEP) {
    found.matrix_ = kEmbeddingMatrix;
    found.first_ = 1;
    found.key_of_ = [lister = std::make_shared<FeatureLister>(job.input()),
                     place = *place](Feature feature) { return lister->InTable(place, feature); };
  } else if (job.model() == pb::JobSpec::MF) {
    found.matrix_ = *place;
    found.first_ = 1;
  } else if (job.model() == pb::JobSpec::FM) {
    found.matrix_ = FactorMatrix(job.matrices_size());
  } else {
    return absl::InvalidArgumentError("only deep, fm, mf and PyTorch modules have embeddings");
  }
  return found;
}

absl::Status ColumnEmbeddings::FindInModule(size_t place, const std::string& table) {
  const auto batch = std::make_shared<const ModuleBatch>(model_->job(), nullptr);
  Names names;
  std::vector<MatrixId> chosen;
  for (const auto& [matrix, key] : batch->KeysOf(place, 0)) {
    names.push_back(model_->job().module().tables(static_cast<int>(matrix)).name());
    if (table.empty() || table == names.back()) chosen.push_back(matrix);
  }
  const std::string column = Excerpt(encoder_->source());
  if (names.empty()) return absl::InvalidArgumentError("the module does not embed " + column);
  if (chosen.size() != 1) {
    return absl::InvalidArgumentError("give table= as one that embeds " + column + ": " +
                                      ListNames(names));
  }
  matrix_ = chosen[0];
  key_of_ = [batch, place, matrix = matrix_](Feature feature) {
    const auto keys = batch->KeysOf(place, feature);
    return std::ranges::find(keys, matrix, &std::pair<MatrixId, Key>::first)->second;
  };
  return absl::OkStatus();
}

absl::StatusOr<std::vector<float>> ColumnEmbeddings::Read(
    std::span<const std::string_view> values) const {
  NJ_RETURN_IF_ERROR(CheckIdsAreWhole(values, encoding()));
  const bool is_list = encoder_->type() == pb::ColumnEncoding::LIST;
  std::vector<Key> keys;
  for (const std::string_view value : values) {
    const std::string_view text = ValueScorer::Unpadded(value);
    if (is_list && (IsPackedList(text) || !encoder_->EncodeItem(text))) {
      return absl::InvalidArgumentError("the column " + Excerpt(encoder_->source()) +
                                        " holds lists, so each value must be one item");
    }
    const std::optional<Feature> feature =
        is_list ? encoder_->EncodeItem(text) : encoder_->Encode(text);
    if (!feature) return absl::InvalidArgumentError(encoder_->Fault(text));
    keys.push_back(key_of_(*feature));
  }
  const ServedMatrix& matrix = model_->matrix(matrix_);
  std::vector<float> rows(keys.size() * matrix.width());
  NJ_RETURN_IF_ERROR(model_->Read([&] { matrix.Copy(keys, rows); }));
  for (size_t row = 0; first_ > 0 && row < keys.size(); ++row) {
    std::memmove(&rows[row * width()], &rows[row * matrix.width() + first_],
                 width() * sizeof(float));
  }
  rows.resize(keys.size() * width());
  return rows;
}

}  // namespace nightjar
