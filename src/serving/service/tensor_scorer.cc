#include "serving/service/tensor_scorer.h"

#include <absl/strings/str_cat.h>

#include <bit>
#include <cmath>
#include <deque>

#include "serving/predict/given_values.h"

namespace nightjar {

absl::StatusOr<std::unique_ptr<TensorScorer>> TensorScorer::Create(
    std::shared_ptr<const Model> model, const Names& names) {
  std::unique_ptr<TensorScorer> scorer(new TensorScorer(std::move(model), names));
  NJ_RETURN_IF_ERROR(scorer->FindColumns());
  NJ_ASSIGN_OR_RETURN(scorer->scorer_, ValueScorer::Create(scorer->model(), names));
  return scorer;
}

absl::Status TensorScorer::FindColumns() {
  if (is_sparse()) {
    for (const char* name : {kIndicesInput, kValuesInput}) {
      if (std::ranges::count(names_, name) != 1) {
        return absl::InvalidArgumentError(
            absl::StrCat("a libsvm model needs one input '", name, "'"));
      }
      columns_.push_back({static_cast<uint32_t>(std::ranges::find(names_, name) - names_.begin())});
    }
    return absl::OkStatus();
  }
  const pb::InputSpec& spec = model_->job().input();
  NJ_ASSIGN_OR_RETURN(const Places places, FindPlaces(spec, names_));
  std::vector<bool> is_read(names_.size());
  for (int i = 0; i < spec.columns_size(); ++i) {
    const std::optional<uint32_t> place = places[i];
    if (!place || is_read[*place]) continue;
    is_read[*place] = true;
    columns_.push_back({*place, &spec.encodings(i)});
  }
  if (!columns_.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError("no input is one of the model's columns, which are " +
                                    ListNames(SourceColumns(spec)));
}

absl::Status TensorScorer::Spell(const InputTensor& tensor, size_t rows,
                                 const pb::ColumnEncoding& encoding, SpeltColumn& column) {
  if (tensor.has_lists()) NJ_RETURN_IF_ERROR(CheckTakesLists(encoding));
  std::vector<size_t> ends(rows);
  SpellingBuffer buffer;  // NOLINT(*-member-init)
  for (size_t row = 0; row < rows; ++row) {
    for (size_t at = tensor.StartOf(row); at < tensor.StartOf(row + 1); ++at) {
      std::string_view text;
      if (tensor.kind == ValueKind::kText) {
        text = tensor.texts[at];
      } else if (const std::optional<uint64_t> word = tensor.words[at]) {
        NJ_ASSIGN_OR_RETURN(text, SpellGivenWord(*word, {tensor.kind}, encoding, buffer));
      }
      if (tensor.has_lists()) {
        AppendPackedItem(WithoutPadding(text), column.spelt);
      } else {
        column.spelt += text;
      }
    }
    ends[row] = column.spelt.size();
  }
  column.texts.reserve(rows);
  for (size_t start = 0; const size_t end : ends) {
    column.texts.emplace_back(column.spelt.data() + start, end - start);
    start = end;
  }
  return absl::OkStatus();
}

absl::StatusOr<Misfits> TensorScorer::PredictColumns(const InferRequest& request,
                                                     std::span<float> predictions) {
  std::deque<SpeltColumn> spelt;  // Not kept, or each idle scorer could hold a huge request's.
  for (const Column& column : columns_) {
    const InputTensor& tensor = request.inputs[column.place];
    const bool is_text = tensor.kind == ValueKind::kText && !tensor.has_lists();
    if (!is_text) {
      NJ_RETURN_IF_ERROR(Spell(tensor, request.rows, *column.encoding, spelt.emplace_back()));
    }
    texts_[column.place] = is_text ? tensor.texts : spelt.back().texts;
    NJ_RETURN_IF_ERROR(CheckIdsAreWhole(texts_[column.place], *column.encoding));
  }
  return scorer_->Predict([&](size_t row, size_t place) { return texts_[place][row]; },
                          predictions);
}

absl::StatusOr<Misfits> TensorScorer::PredictSparse(const InferRequest& request,
                                                    std::span<float> predictions) {
  using enum ValueKind;
  const InputTensor& indices = request.inputs[columns_[0].place];
  const InputTensor& values = request.inputs[columns_[1].place];
  if ((indices.kind != kSigned && indices.kind != kUnsigned) ||
      (values.kind != kFloat && values.kind != kDouble) || indices.list_ends != values.list_ends) {
    return absl::InvalidArgumentError(
        "a libsvm model takes integer indices, and FP32 or FP64 values of the same shape");
  }
  std::vector<uint64_t> starts{0};
  std::vector<uint64_t> kept_indices;
  std::vector<float> kept_values;
  for (size_t row = 0; row < request.rows; ++row) {
    for (size_t at = values.StartOf(row); at < values.StartOf(row + 1); ++at) {
      const std::optional<uint64_t> index = indices.words[at];
      const std::optional<uint64_t> value = values.words[at];
      if (!value || std::isnan(std::bit_cast<double>(*value))) continue;
      if (!index || (indices.kind == kSigned && static_cast<int64_t>(*index) < 0)) {
        return absl::InvalidArgumentError(
            absl::StrCat("row ", row, ": an index is missing or negative"));
      }
      kept_indices.push_back(*index);
      kept_values.push_back(static_cast<float>(std::bit_cast<double>(*value)));
    }
    starts.push_back(kept_values.size());
  }
  return scorer_->Predict(SparseRows{starts.data(), kept_indices.data(), kept_values.data()},
                          predictions);
}

absl::StatusOr<std::vector<float>> TensorScorer::Predict(const InferRequest& request) {
  std::vector<float> predictions(request.rows);
  NJ_ASSIGN_OR_RETURN(const Misfits misfits, is_sparse() ? PredictSparse(request, predictions)
                                                         : PredictColumns(request, predictions));
  const auto bad = std::ranges::find_if(predictions, [](float x) { return !std::isfinite(x); });
  if (bad == predictions.end()) return predictions;
  return absl::InvalidArgumentError(
      absl::StrCat("row ", bad - predictions.begin(), ": ",
                   misfits.rows > 0 ? misfits.first.message() : "its score is not finite"));
}

}  // namespace nightjar
