#include "serving/service/tensor_scorer.h"

#include <absl/strings/str_cat.h>

#include <bit>
#include <cmath>
#include <deque>

#include "serving/predict/given_values.h"

namespace nightjar {
namespace {

// Whether a value would give other items as a list's text than as one item.
bool WouldBeSplit(std::string_view text, const ColumnEncoder& encoder) {
  text = WithoutPadding(text);
  bool differs = false;
  encoder.VisitItems(text, [&](std::string_view item) { differs |= item != text; });
  return differs;
}

// Whether each value of a tensor of the shape [rows, 1] is a list's only item. Where the logs wrote
// their lists as plain text, no item can hold the separator, so the values are such texts.
absl::StatusOr<bool> HasSingleItems(const InputTensor& tensor, const ColumnEncoder& encoder) {
  using enum InputTensor::OneWide;
  if (tensor.one_wide == kNo || !encoder.encoding().has_stored_items()) return false;
  if (tensor.one_wide == kArrays) return true;
  for (const std::string_view text : tensor.texts) {
    if (!WouldBeSplit(text, encoder)) continue;
    return absl::InvalidArgumentError(absl::StrCat(
        "the input ", Excerpt(encoder.source()), " has the shape [rows, 1], so ", Excerpt(text),
        " could be one item or a list's text. Pad lists to [rows, 2] with empty values, or send "
        "their texts as [rows]"));
  }
  return false;
}

}  // namespace

absl::StatusOr<std::unique_ptr<TensorScorer>> TensorScorer::Create(
    std::shared_ptr<const Model> model, const Names& names) {
  std::unique_ptr<TensorScorer> scorer(new TensorScorer(std::move(model)));
  NJ_ASSIGN_OR_RETURN(scorer->scorer_, ValueScorer::AtPlaces(scorer->model(), {}));
  NJ_RETURN_IF_ERROR(scorer->TakeInputs(names));
  return scorer;
}

absl::Status TensorScorer::TakeInputs(const Names& names) {
  names_ = names;
  texts_.assign(names.size(), {});
  is_shared_.assign(names.size(), 0);
  columns_.clear();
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
  const pb::InputSpec& spec = model_->input();
  NJ_ASSIGN_OR_RETURN(const Places places, FindPlaces(spec, names_));
  scorer_->set_places(places);
  warning_ = LackedFoldersWarning(spec, places);
  std::vector<bool> is_read(names_.size());
  for (int i = 0; i < spec.columns_size(); ++i) {
    const std::optional<uint32_t> place = places[i];
    if (!place || is_read[*place]) continue;
    is_read[*place] = true;
    columns_.push_back({*place, &model_->encoders()[i]});
  }
  if (!columns_.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError("no input is one of the model's columns, which are " +
                                    ListNames(SourceColumns(model_->job().input())));
}

absl::Status TensorScorer::Spell(const InputTensor& tensor, bool as_items,
                                 const pb::ColumnEncoding& encoding, SpeltColumn& column) {
  if (as_items) NJ_RETURN_IF_ERROR(CheckTakesLists(encoding));
  const size_t rows = tensor.rows;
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
      if (as_items) {
        AppendPackedItem(WithoutPadding(text), column.spelt, EmptyItemOf(encoding));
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
    const pb::ColumnEncoding& encoding = column.encoder->encoding();
    NJ_ASSIGN_OR_RETURN(const bool has_single_items, HasSingleItems(tensor, *column.encoder));
    const bool as_items = tensor.has_lists() || has_single_items;
    const bool is_text = tensor.kind == ValueKind::kText && !as_items;
    if (!is_text) {
      NJ_RETURN_IF_ERROR(Spell(tensor, as_items, encoding, spelt.emplace_back()));
    }
    is_shared_[column.place] = tensor.rows != request.rows ? 1 : 0;
    texts_[column.place] = is_text ? tensor.texts : spelt.back().texts;
    NJ_RETURN_IF_ERROR(CheckIdsAreWhole(texts_[column.place], encoding));
  }
  return scorer_->Predict([&](size_t row, size_t place) { return texts_[place][row]; }, predictions,
                          scorer_->outputs(), is_shared_);
}

absl::StatusOr<Misfits> TensorScorer::PredictSparse(const InferRequest& request,
                                                    std::span<float> predictions) {
  using enum ValueKind;
  const InputTensor& indices = request.inputs[columns_[0].place];
  const InputTensor& values = request.inputs[columns_[1].place];
  if ((indices.kind != kSigned && indices.kind != kUnsigned) ||
      (values.kind != kFloat && values.kind != kDouble) || indices.rows != values.rows ||
      indices.list_ends != values.list_ends) {
    return absl::InvalidArgumentError(
        "a libsvm model takes integer indices, and FP32 or FP64 values of the same shape");
  }
  std::vector<uint64_t> starts{0};
  std::vector<uint64_t> kept_indices;
  std::vector<float> kept_values;
  for (size_t row = 0; row < request.rows; ++row) {
    const size_t own = values.rows == 1 ? 0 : row;
    for (size_t at = values.StartOf(own); at < values.StartOf(own + 1); ++at) {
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
  std::vector<float> predictions(request.rows * scorer_->outputs());
  NJ_ASSIGN_OR_RETURN(const Misfits misfits, is_sparse() ? PredictSparse(request, predictions)
                                                         : PredictColumns(request, predictions));
  const auto bad = std::ranges::find_if(predictions, [](float x) { return !std::isfinite(x); });
  if (bad == predictions.end()) return predictions;
  return absl::InvalidArgumentError(
      absl::StrCat("row ", (bad - predictions.begin()) / scorer_->outputs(), ": ",
                   misfits.rows > 0 ? misfits.first.message() : "its score is not finite"));
}

}  // namespace nightjar
