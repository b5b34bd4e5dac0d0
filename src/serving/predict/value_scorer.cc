#include "serving/predict/value_scorer.h"

#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "data/input/encode/lacked_folder.h"
#include "data/input/encode/other_spellings.h"
#include "data/input/encode/plain_encoder.h"
#include "data/input/encode/raw_numbers.h"
#include "data/input/encode/values.h"
#include "serving/predict/spelling_check.h"

namespace nightjar {
namespace {

// Takes back what a failed encoding had appended.
void DropUnfinishedRow(Rows& rows) {
  for (std::vector<Feature>& column : rows.columns) column.resize(rows.size());
  rows.features.resize(rows.row_ends.empty() ? 0 : rows.row_ends.back());
  rows.values.resize(rows.features.size());
}

}  // namespace

ValueScorer::ValueScorer(const Model& model)
    : spec_(model.input()), scorer_(model), encoders_(model.encoders()) {
  for (size_t column = 0; column < encoders_.size(); ++column) {
    const pb::ColumnEncoding& encoding = encoders_[column].encoding();
    if (HasLearntSpelling(encoding)) spelt_columns_.push_back(column);
    if (HasDecimalCommas(encoding)) comma_columns_.push_back(column);
  }
}

absl::StatusOr<std::unique_ptr<ValueScorer>> ValueScorer::Create(const Model& model, Names names) {
  NJ_RETURN_IF_ERROR(model.CheckScores());
  NJ_ASSIGN_OR_RETURN(Places places, FindPlaces(model.input(), std::move(names)));
  return AtPlaces(model, std::move(places));
}

absl::StatusOr<std::unique_ptr<ValueScorer>> ValueScorer::AtPlaces(const Model& model,
                                                                   Places places) {
  NJ_RETURN_IF_ERROR(model.CheckScores());
  std::unique_ptr<ValueScorer> scorer(new ValueScorer(model));
  scorer->places_ = std::move(places);
  return scorer;
}

absl::StatusOr<Places> FindPlaces(const pb::InputSpec& spec, Names names) {
  Places places;
  const NameIndex index(std::move(names), RivalNames(spec));
  for (int column = 0; column < spec.columns_size(); ++column) {
    const pb::ColumnEncoding& encoding = spec.encodings(column);
    std::optional<uint32_t>& place = places.emplace_back();
    if (encoding.type() == pb::ColumnEncoding::CROSS) continue;
    if (encoding.raw_number() && spec.format() != pb::InputSpec::CSV) {  // It repeats a column.
      place = places[std::ranges::find(spec.columns(), encoding.source()) - spec.columns().begin()];
      continue;
    }
    const bool fixed_name = spec.format() != pb::InputSpec::CSV && !index.Find(encoding.source());
    const std::string& name = fixed_name ? NameOfSource(encoding, spec) : encoding.source();
    if (index.Find(name)) {
      NJ_ASSIGN_OR_RETURN(place, index.Require(name));  // It may be there twice.
    } else if (IsNeededToScore(encoding)) {
      return absl::InvalidArgumentError("the column " + encoding.source() + " is missing" +
                                        RemedyForLackedFolder(encoding));
    }
  }
  return places;
}

std::string LackedFoldersWarning(const pb::InputSpec& spec, const Places& places) {
  Names lacked;
  for (size_t column = 0; const pb::ColumnEncoding& encoding : spec.encodings()) {
    const bool is_lacked = !places[column++] && encoding.dropout() && !encoding.passing();
    if (is_lacked && std::ranges::count(lacked, encoding.source()) == 0) {
      lacked.push_back(encoding.source());
    }
  }
  if (lacked.empty()) return "";
  return "the rows lack " + ListNames(lacked) +
         ", which the model learnt from folders' names, so their scores do not follow that time. "
         "Give it as a column";
}

absl::Status ValueScorer::CheckForm(bool sparse) const {
  if (sparse == (spec_.format() == pb::InputSpec::LIBSVM)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      sparse ? "this model takes named columns, not sparse rows"
             : "this model's input has no columns: give it files or sparse rows");
}

absl::Status ValueScorer::CheckSpelling(size_t column, std::string_view text) const {
  const ColumnEncoder& encoder = encoders_[column];
  return CheckSpellingOfValue(encoder, text, [&](std::string_view value) -> absl::StatusOr<bool> {
    const bool is_item = encoder.type() == pb::ColumnEncoding::LIST;
    const auto feature = is_item ? encoder.EncodeItem(value) : encoder.Encode(value);
    bool has_weight = false;
    NJ_RETURN_IF_ERROR(scorer_.model().Read(
        [&] { has_weight = feature && scorer_.formula().HasWeight(column, *feature, is_item); }));
    return has_weight;
  });
}

absl::Status ValueScorer::CheckSpellings(ValueOf value_of, size_t row, bool skips_shared) const {
  absl::Status status;
  for (const size_t column : comma_columns_) {
    status.Update(encoders_[column].CheckPoints(Text(value_of, row, column)));
  }
  for (const size_t column : spelt_columns_) {
    if (skips_shared && IsShared(column)) continue;
    const auto check = [&](std::string_view text) { status.Update(CheckSpelling(column, text)); };
    if (encoders_[column].type() == pb::ColumnEncoding::LIST) {
      encoders_[column].VisitItems(Text(value_of, row, column), check);
    } else {
      check(Text(value_of, row, column));
    }
  }
  return status;
}

absl::Status ValueScorer::Encode(ValueOf value_of, size_t row) {
  NJ_RETURN_IF_ERROR(CheckSpellings(value_of, row));
  return EncodeRow(
      encoders_, [&](size_t column) { return Text(value_of, row, column); }, rows_);
}

absl::Status ValueScorer::Encode(SparseRows sparse, size_t row) {
  const uint64_t seed = ColumnSeed(kLibsvmColumn);
  for (uint64_t at = sparse.starts[row]; at < sparse.starts[row + 1]; ++at) {
    const float value = sparse.values[at];
    if (!(std::abs(value) <= kMaxFeatureValue)) {
      return absl::InvalidArgumentError(
          BadNumber("at index " + std::to_string(sparse.indices[at]) + ", the value",
                    std::to_string(value), kMaxFeatureValue));
    }
    rows_.features.push_back(HashWord(seed, sparse.indices[at]));
    rows_.values.push_back(value);
  }
  if (spec_.repeats() == pb::InputSpec::ONCE) repeats_.DropFromOpenRow(rows_);
  rows_.row_ends.push_back(rows_.features.size());
  rows_.labels.push_back(0);
  return absl::OkStatus();
}

// A column's values take the same branches, so this is faster than row by row. False if a value
// does not fit.
bool ValueScorer::EncodeByColumn(ValueOf value_of, size_t first, size_t count) {
  const bool has_checks = !spelt_columns_.empty() || !comma_columns_.empty();
  for (size_t row = first; has_checks && row < first + count; ++row) {
    if (!CheckSpellings(value_of, row, /*skips_shared=*/row > first).ok()) return false;
  }
  rows_.clear();
  rows_.columns.resize(encoders_.size());
  for (size_t column = 0; column < encoders_.size(); ++column) {
    const ColumnEncoder& encoder = encoders_[column];
    std::vector<Feature>& features = rows_.columns[column];
    if (encoder.type() == pb::ColumnEncoding::CROSS) {
      encoder.EncodeCross(rows_, features);
      continue;
    }
    if (IsVector(encoder.encoding())) {  // EncodeItems sets them.
      features.resize(count);
      continue;
    }
    features.resize(IsShared(column) ? 1 : count);
    const PlainEncoder& plain = scorer_.model().plain_encoders()[column];
    const std::optional<uint32_t> place = places_[column];
    for (size_t row = first; Feature & feature : features) {
      const std::string_view text = place ? value_of(row++, *place) : "";
      if (plain.Take(text, feature)) continue;
      const std::optional<Feature> encoded = encoder.Encode(Unpadded(text));
      if (!encoded) return false;
      feature = *encoded;
    }
    features.resize(count, features[0]);
  }
  if (items_.has_entries() && !EncodeItems(value_of, first, count)) return false;
  rows_.labels.assign(count, 0);
  return true;
}

// A shared list is taken apart only for the first row, whose items the others copy.
bool ValueScorer::EncodeItems(ValueOf value_of, size_t first, size_t count) {
  std::vector<Feature>& items = rows_.features;
  std::vector<std::vector<Feature>> shared_items(is_shared_.empty() ? 0 : encoders_.size());
  std::vector<std::vector<float>> shared_numbers(shared_items.size());
  for (size_t row = 0; row < count; ++row) {
    const auto append_vector = [&](size_t column, Feature& own) {
      const ColumnEncoder& encoder = encoders_[column];
      if (row > 0 && IsShared(column))
        return encoder.AppendVector(shared_numbers[column], rows_, own);
      const auto before = std::ssize(rows_.values);
      absl::Status status = encoder.AppendVector(Text(value_of, first + row, column), rows_, own);
      if (IsShared(column))
        shared_numbers[column].assign(rows_.values.begin() + before, rows_.values.end());
      return status;
    };
    const auto append = [&](size_t column) {
      if (row > 0 && IsShared(column)) {
        items.insert(items.end(), shared_items[column].begin(), shared_items[column].end());
        return;
      }
      const auto before = std::ssize(items);
      encoders_[column].AppendItems(Text(value_of, first + row, column), rows_);
      if (IsShared(column)) shared_items[column].assign(items.begin() + before, items.end());
    };
    if (!items_.AppendEncoded(row, append, append_vector, rows_).ok()) return false;
  }
  return true;
}

absl::StatusOr<std::span<const float>> ValueScorer::PredictEncoded() {
  if (scorer_.model().job().has_module()) SplitOffNumbers(spec_, rows_);
  return scorer_.Predict(rows_);
}

absl::StatusOr<Misfits> ValueScorer::PredictRows(auto source, std::span<float> predictions,
                                                 size_t width, size_t shared_bytes) {
  NJ_RETURN_IF_ERROR(CheckForm(std::is_same_v<decltype(source), SparseRows>));
  Misfits misfits;
  const size_t count = predictions.size() / width;
  const auto keep = [&, step = outputs()](std::span<const float> some, size_t from, size_t to) {
    for (size_t i = 0; i < width; ++i) predictions[to * width + i] = some[from * step + i];
  };
  // Each row of a batch gets a copy of the shared lists, so long ones make the batch smaller.
  constexpr size_t kMostCopiedBytes = 4 << 20;
  const size_t at_once =
      std::min(scorer_.formula().RowsAtOnce(), 1 + kMostCopiedBytes / (shared_bytes + 1));
  for (size_t row = 0; row < count;) {
    if constexpr (std::is_same_v<decltype(source), ValueOf>) {
      if (EncodeByColumn(source, row, std::min(at_once, count - row))) {
        NJ_ASSIGN_OR_RETURN(const std::span<const float> some, PredictEncoded());
        for (size_t i = 0; i < rows_.size(); ++i) keep(some, i, row++);
        continue;
      }
    }
    rows_.clear();
    sound_.clear();
    for (; row < count && sound_.size() < at_once; ++row) {
      const absl::Status status = Encode(source, row);
      if (status.ok()) {
        sound_.push_back(row);
        continue;
      }
      DropUnfinishedRow(rows_);
      std::ranges::fill(predictions.subspan(row * width, width), NAN);
      ++misfits.rows;
      misfits.first.Update(status);
    }
    NJ_ASSIGN_OR_RETURN(const std::span<const float> some, PredictEncoded());
    for (size_t i = 0; i < sound_.size(); ++i) keep(some, i, sound_[i]);
  }
  return misfits;
}

absl::StatusOr<Misfits> ValueScorer::Predict(ValueOf value_of, std::span<float> predictions,
                                             size_t width, std::span<const uint8_t> is_shared) {
  is_shared_.clear();
  if (std::ranges::count(is_shared, 0) == std::ssize(is_shared)) {
    return PredictRows(value_of, predictions, width);
  }
  is_shared_.assign(is_shared.begin(), is_shared.end());
  const auto spread = [&](size_t row, size_t place) {
    return value_of(is_shared[place] != 0 ? 0 : row, place);
  };
  size_t shared_bytes = 0;
  for (size_t column = 0; column < places_.size(); ++column) {
    if (IsShared(column)) shared_bytes += Text(value_of, 0, column).size();
  }
  return PredictRows(ValueOf(spread), predictions, width, shared_bytes);
}

absl::StatusOr<Misfits> ValueScorer::Predict(SparseRows sparse, std::span<float> predictions,
                                             size_t width) {
  return PredictRows(sparse, predictions, width);
}

absl::StatusOr<Explanation> ValueScorer::Explain(ValueOf value_of) {
  NJ_RETURN_IF_ERROR(CheckForm(/*sparse=*/false));
  rows_.clear();
  NJ_RETURN_IF_ERROR(Encode(value_of, 0));
  return ExplainRow(scorer_, encoders_, rows_, 0,
                    [&](size_t column) { return Text(value_of, 0, column); });
}

absl::StatusOr<Explanation> ValueScorer::Explain(SparseRows sparse) {
  NJ_RETURN_IF_ERROR(CheckForm(/*sparse=*/true));
  rows_.clear();
  NJ_RETURN_IF_ERROR(Encode(sparse, 0));
  return ExplainRow(scorer_, encoders_, rows_, 0, [](size_t) { return std::string_view(); });
}

absl::StatusOr<Rows> EncodeValues(const pb::InputSpec& spec, Names names,
                                  ValueScorer::ValueOf value_of, size_t count) {
  const pb::InputSpec with_numbers = WithRawNumbers(spec);
  NJ_ASSIGN_OR_RETURN(const Places places, FindPlaces(with_numbers, std::move(names)));
  const std::vector<ColumnEncoder> encoders = MakeScoringEncoders(with_numbers);
  Rows rows{.columns = std::vector<std::vector<Feature>>(encoders.size())};
  for (size_t row = 0; row < count; ++row) {
    const auto text = [&](size_t column) {
      return ValueScorer::TextAt(value_of, row, places[column]);
    };
    for (size_t column = 0; column < encoders.size(); ++column) {
      if (!HasDecimalCommas(encoders[column].encoding())) continue;
      NJ_RETURN_IF_ERROR(encoders[column].CheckPoints(text(column)));
    }
    NJ_RETURN_IF_ERROR(EncodeRow(encoders, text, rows));
  }
  SplitOffNumbers(with_numbers, rows);
  return rows;
}

absl::StatusOr<Rows> EncodeValuesFor(const Model& model, const Names& names,
                                     ValueScorer::ValueOf value_of, size_t count) {
  // Only a custom worker knows which of its weights belong to a value.
  if (model.CheckScores().ok()) {
    NJ_ASSIGN_OR_RETURN(const std::unique_ptr<ValueScorer> scorer,
                        ValueScorer::Create(model, names));
    for (size_t row = 0; row < count; ++row)
      NJ_RETURN_IF_ERROR(scorer->CheckSpellings(value_of, row));
  }
  return EncodeValues(model.job().input(), names, value_of, count);
}

Names SourceColumns(const pb::InputSpec& spec) {
  Names names;
  absl::flat_hash_set<std::string> seen;
  for (int column = 0; column < PlainColumns(spec); ++column) {
    if (spec.encodings(column).added()) continue;
    const std::string& name = spec.format() == pb::InputSpec::CSV ? spec.encodings(column).source()
                                                                  : spec.columns(column);
    if (seen.insert(name).second) names.push_back(name);
  }
  return names;
}

}  // namespace nightjar
