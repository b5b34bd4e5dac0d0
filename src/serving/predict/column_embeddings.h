// A model's vectors for raw values, such as the ids of the items that a retrieval index holds.
#pragma once

#include <functional>

#include "serving/predict/model.h"

namespace nightjar {

// The embeddings of one column, of `deep`, `fm`, `mf` or a PyTorch module.
class ColumnEmbeddings {
 public:
  // `table` chooses among a module's tables that embed the column, and is empty if only one does.
  // The model must pass CheckScores, and outlive the result.
  static absl::StatusOr<ColumnEmbeddings> Find(const Model& model, const std::string& column,
                                               const std::string& table);

  const pb::ColumnEncoding& encoding() const { return encoder_->encoding(); }
  size_t width() const { return model_->matrix(matrix_).width() - first_; }

  // Gives [value][width], as scoring reads them. A value of a list column is one item.
  absl::StatusOr<std::vector<float>> Read(std::span<const std::string_view> values) const;

 private:
  ColumnEmbeddings(const Model& model, size_t place)
      : model_(&model), encoder_(&model.encoders()[place]) {}

  absl::Status FindInModule(size_t place, const std::string& table);

  const Model* model_;
  const ColumnEncoder* encoder_;
  MatrixId matrix_ = 0;
  size_t first_ = 0;  // 1 if a row begins with the value's linear weight.
  std::function<Key(Feature)> key_of_ = std::identity();
};

}  // namespace nightjar
