// Scores a request's tensors with one version of a model.
#pragma once

#include "serving/predict/value_scorer.h"
#include "serving/service/infer_request.h"

namespace nightjar {

// The two inputs of a LIBSVM model, which has no columns.
inline constexpr const char* kIndicesInput = "indices";
inline constexpr const char* kValuesInput = "values";

// For one thread at a time.
class TensorScorer {
 public:
  // For requests whose inputs have these names, in this order.
  static absl::StatusOr<std::unique_ptr<TensorScorer>> Create(std::shared_ptr<const Model> model,
                                                              const Names& names);

  // From now on, for requests with these inputs instead. After an error it is of no more use.
  absl::Status TakeInputs(const Names& names);

  const Model& model() const { return *model_; }
  const Names& names() const { return names_; }
  const std::string& warning() const { return warning_; }  // About those names. Mostly empty.

  // Gives [row][output]. A value that does not fit its column fails the request, since JSON has no
  // NaN for its row.
  absl::StatusOr<std::vector<float>> Predict(const InferRequest& request);

 private:
  // An input that the model reads.
  struct Column {
    uint32_t place;
    const ColumnEncoder* encoder;
  };
  // An input that did not come as a text for each row.
  struct SpeltColumn {
    std::string spelt;
    std::vector<std::string_view> texts;
  };

  explicit TensorScorer(std::shared_ptr<const Model> model) : model_(std::move(model)) {}

  bool is_sparse() const { return model_->job().input().format() == pb::InputSpec::LIBSVM; }
  static absl::Status Spell(const InputTensor& tensor, bool as_items,
                            const pb::ColumnEncoding& encoding, SpeltColumn& column);
  absl::StatusOr<Misfits> PredictColumns(const InferRequest& request, std::span<float> predictions);
  absl::StatusOr<Misfits> PredictSparse(const InferRequest& request, std::span<float> predictions);

  const std::shared_ptr<const Model> model_;
  Names names_;
  std::string warning_;
  std::unique_ptr<ValueScorer> scorer_;
  std::vector<Column> columns_;  // For LIBSVM, the indices and then the values.
  std::vector<std::span<const std::string_view>> texts_;  // These two for each input.
  std::vector<uint8_t> is_shared_;
};

}  // namespace nightjar
