// Scores values that are in memory, as if they had been read from a file.
#pragma once

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/column_names.h"
#include "data/input/encode/repeated_indices.h"
#include "data/input/encode/typed_values.h"
#include "data/input/encode/values.h"
#include "serving/predict/explanation.h"
#include "serving/predict/scorer.h"

namespace nightjar {

// LIBSVM rows. Row i has the entries from starts[i] up to starts[i + 1].
struct SparseRows {
  const uint64_t* starts;
  const uint64_t* indices;
  const float* values;
};

// Rows that got NaN, because a value does not fit its column.
struct Misfits {
  size_t rows = 0;
  absl::Status first;
};

// For each of a model's encodings, the place of its column among `names`. Empty if it needs none.
using Places = std::vector<std::optional<uint32_t>>;
absl::StatusOr<Places> FindPlaces(const pb::InputSpec& spec, Names names);
// Says which of the model's folders of times, such as hour=, have no place. Empty if all have one.
std::string LackedFoldersWarning(const pb::InputSpec& spec, const Places& places);

// For one thread at a time.
class ValueScorer {
 public:
  // Gives a row's value under the name at `place`. The text must last until the next call.
  using ValueOf = absl::FunctionRef<std::string_view(size_t row, size_t place)>;

  static std::string_view TextAt(ValueOf value_of, size_t row, std::optional<uint32_t> place) {
    return place ? Unpadded(value_of(row, *place)) : "";
  }
  static std::string_view Unpadded(std::string_view text) {
    return IsPackedList(text) ? text : WithoutPadding(text);
  }

  // Finds the model's columns among `names`. `model` must outlive the scorer.
  static absl::StatusOr<std::unique_ptr<ValueScorer>> Create(const Model& model, Names names);
  // The same with what FindPlaces gave for the model's input().
  static absl::StatusOr<std::unique_ptr<ValueScorer>> AtPlaces(const Model& model, Places places);

  void set_places(Places places) { places_ = std::move(places); }

  size_t outputs() const { return scorer_.outputs(); }
  // `predictions` gets the first `width` outputs of each row, one row after the other. These fail
  // only if the model has the other form of input. A place that `is_shared` marks has only row 0,
  // whose value holds for all rows.
  absl::StatusOr<Misfits> Predict(ValueOf value_of, std::span<float> predictions, size_t width = 1,
                                  std::span<const uint8_t> is_shared = {});
  absl::StatusOr<Misfits> Predict(SparseRows sparse, std::span<float> predictions,
                                  size_t width = 1);

  // Predict refuses such a row, or such a value or item of a column: see spelling_check.h.
  absl::Status CheckSpellings(ValueOf value_of, size_t row, bool skips_shared = false) const;
  absl::Status CheckSpelling(size_t column, std::string_view text) const;

  // Of row 0.
  absl::StatusOr<Explanation> Explain(ValueOf value_of);
  absl::StatusOr<Explanation> Explain(SparseRows sparse);

 private:
  explicit ValueScorer(const Model& model);

  absl::Status CheckForm(bool sparse) const;
  std::string_view Text(ValueOf value_of, size_t row, size_t column) const {
    return TextAt(value_of, row, places_[column]);
  }
  bool IsShared(size_t column) const {
    return !is_shared_.empty() && places_[column] && is_shared_[*places_[column]] != 0;
  }
  absl::Status Encode(ValueOf value_of, size_t row);
  absl::Status Encode(SparseRows sparse, size_t row);
  bool EncodeByColumn(ValueOf value_of, size_t first, size_t count);
  bool EncodeItems(ValueOf value_of, size_t first, size_t count);
  absl::StatusOr<std::span<const float>> PredictEncoded();
  absl::StatusOr<Misfits> PredictRows(auto source, std::span<float> predictions, size_t width,
                                      size_t shared_bytes = 0);

  const pb::InputSpec& spec_;
  Scorer scorer_;
  std::span<const ColumnEncoder> encoders_;
  ItemEncoder items_{encoders_};
  std::vector<size_t> spelt_columns_;  // Those that pass HasLearntSpelling.
  std::vector<size_t> comma_columns_;  // Those that pass HasDecimalCommas.
  Places places_;
  std::vector<uint8_t> is_shared_;  // By place, for the latest call. Empty if none is.
  RepeatDropper repeats_;
  Rows rows_;
  std::vector<size_t> sound_;  // For each of `rows_`, its place among the caller's.
};

// The rows, with their raw numbers, that a worker would have read from a file of these values.
absl::StatusOr<Rows> EncodeValues(const pb::InputSpec& spec, Names names,
                                  ValueScorer::ValueOf value_of, size_t count);

// Likewise for the model's input, but it refuses the spellings that Predict would.
absl::StatusOr<Rows> EncodeValuesFor(const Model& model, const Names& names,
                                     ValueScorer::ValueOf value_of, size_t count);

// The columns of the input that a model reads.
Names SourceColumns(const pb::InputSpec& spec);

}  // namespace nightjar
