#include "serving/predict/scorer.h"

#include <absl/strings/str_cat.h>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/learnt_spelling.h"

namespace nightjar {

bool IsWellFormed(const Rows& rows, const pb::JobSpec& job) {
  const auto whole = [&](const auto& column) { return column.size() == rows.size(); };
  if (std::cmp_not_equal(rows.columns.size(), job.input().columns_size())) return false;
  if (job.input().format() != pb::InputSpec::LIBSVM) {
    if (rows.columns.empty() || !std::ranges::all_of(rows.columns, whole)) return false;
    if (!HasEntries(job.input())) return rows.row_ends.empty();
  }
  return whole(rows.row_ends) && std::ranges::is_sorted(rows.row_ends) &&
         (rows.size() == 0 ||
          rows.row_ends.back() <= std::min(rows.features.size(), rows.values.size()));
}

absl::Status CheckSameEncoding(const pb::InputSpec& rows, const pb::InputSpec& model) {
  const auto differs = [](const std::string& what) {
    return absl::InvalidArgumentError(
        absl::StrCat("these rows were encoded for another job, which reads ", what,
                     " differently from the model: pass the values or the files instead"));
  };
  if (rows.format() != model.format() || !std::ranges::equal(rows.columns(), model.columns()) ||
      rows.encodings_size() != model.encodings_size()) {
    return differs("its columns");
  }
  if ((rows.repeats() == pb::InputSpec::ONCE) != (model.repeats() == pb::InputSpec::ONCE)) {
    return differs("a repeated index");
  }
  // These record how an encoding was chosen, or which files it accepts. A custom worker never
  // reads literals, which matters only if its input has some, such as a quoted value with padding.
  const auto essence = [](pb::ColumnEncoding encoding, uint32_t width) {
    const bool has_short_numbers = encoding.spelling() == pb::ColumnEncoding::NEVER_PADDED;
    encoding.clear_declared();
    encoding.clear_untyped();
    encoding.clear_optional();
    encoding.clear_needed_to_score();
    encoding.clear_lacks_1970();
    encoding.clear_date_layouts();
    encoding.clear_spelling();
    encoding.clear_has_capital_uuids();
    encoding.clear_form();
    encoding.clear_time_shapes();
    encoding.clear_pads_years();
    encoding.clear_has_written_numbers();
    encoding.clear_fits_floats();
    encoding.clear_has_numbers();
    encoding.DiscardUnknownFields();
    encoding.clear_settled();
    encoding.clear_keeps_fractions();
    encoding.clear_has_kept_fractions();
    encoding.clear_ignores_zeros();
    encoding.clear_longest_padded();
    encoding.clear_short_years();
    encoding.clear_has_long_ids();
    encoding.clear_exceeds_halves();
    encoding.clear_has_exact_decimals();
    encoding.clear_uuids();
    // A custom worker fills up no number, which does not matter while its input has none shorter.
    if (width > 0 && encoding.written_digits() == width && !has_short_numbers) {
      encoding.set_padded_digits(width);
    }
    encoding.clear_written_digits();
    encoding.clear_plain_lengths();
    encoding.clear_written_numbers();
    encoding.clear_seen_numbers();
    encoding.clear_doubted_numbers();
    encoding.clear_nan_text();
    encoding.clear_reads_int128();
    encoding.clear_kind();
    if (encoding.type() != pb::ColumnEncoding::NUMBER && !encoding.of_numbers())
      encoding.clear_comma();
    encoding.clear_has_literals();
    encoding.clear_seen_null_words();
    encoding.clear_has_stored_items();
    encoding.clear_reads_literals();
    return encoding.SerializeAsString();
  };
  for (int column = 0; column < model.encodings_size(); ++column) {
    const pb::ColumnEncoding& given = rows.encodings(column);
    const pb::ColumnEncoding& learnt = model.encodings(column);
    const bool literals_differ = given.reads_literals() != learnt.reads_literals() &&
                                 (given.reads_literals() ? learnt : given).has_literals();
    const bool zeros_differ =
        DropsZerosThatOtherKeeps(given, learnt) || DropsZerosThatOtherKeeps(learnt, given);
    const bool fractions_differ = (RespellsFractions(given) && learnt.has_kept_fractions()) ||
                                  (RespellsFractions(learnt) && given.has_kept_fractions());
    // Reading a value as its number changes only numbers that are not spelt as typed ones are.
    const pb::ColumnEncoding& as_text = HoldsNumbers(given) ? learnt : given;
    const bool kinds_differ = HoldsNumbers(given) != HoldsNumbers(learnt) &&
                              (RespellsIntegers(as_text) || !as_text.nan_text().empty());
    const uint32_t width = learnt.padded_digits();
    if (!kinds_differ && !literals_differ && !zeros_differ && !fractions_differ &&
        essence(given, width) == essence(learnt, width))
      continue;
    return differs(absl::StrCat("the column '", learnt.source(), "'"));
  }
  return absl::OkStatus();
}

Scorer::Scorer(const Model& model)
    : model_(model),
      type_(ScoreTypeOf(model.job())),
      pool_(model.formulas()),
      formula_(pool_->Take()) {}

absl::StatusOr<std::span<const float>> Scorer::Score(const Rows& rows) {
  scores_.resize(outputs() * rows.size());
  if (rows.size() == 0) return scores_;
  if (!IsWellFormed(rows, model_.job())) {
    return absl::InvalidArgumentError("the rows do not have the model's columns");
  }
  NJ_RETURN_IF_ERROR(model_.Read([&] { formula_->Score(rows, scores_); }));
  return scores_;
}

absl::StatusOr<std::span<const float>> Scorer::Predict(const Rows& rows) {
  NJ_RETURN_IF_ERROR(Score(rows).status());
  predictions_.resize(scores_.size());
  const auto count = static_cast<int>(outputs());
  for (int output = 0; output < count; ++output) {
    const pb::Output& listed = OutputOf(model_.job().input(), output);
    for (size_t row = 0; const float score : OfOutput(std::span(scores_), rows.size(), output)) {
      predictions_[row++ * count + output] = IsAmount(listed)
                                                 ? static_cast<float>(PredictionAt(listed, score))
                                                 : PredictionOf(type_, score);
    }
  }
  return predictions_;
}

}  // namespace nightjar
