#include "data/input/schema/added_features.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/durations.h"
#include "data/input/schema/spelling.h"
#include "data/input/schema/typed_forms.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;

// Whether most numbers lie beyond every set of cuts so far, in buckets that `recut` divides. A
// popular value, such as 0, may lie beyond them from the first night on, but no cut divides it.
bool HasLeftItsCuts(const ColumnSample& column, const Encodings& encodings,
                    const ColumnEncoding& recut) {
  std::vector<double> old_cuts;
  for (const auto& [name, encoding] : encodings) {
    old_cuts.insert(old_cuts.end(), encoding.cuts().begin(), encoding.cuts().end());
  }
  std::ranges::sort(old_cuts);
  const std::vector<double> new_cuts(recut.cuts().begin(), recut.cuts().end());
  absl::flat_hash_map<Feature, std::vector<Feature>> beyond;  // The rows of each old bucket.
  size_t numbers = 0;
  for (const std::string& text : column.values) {
    const std::optional<double> number = recut.type() == ColumnEncoding::DURATION
                                             ? ParseDuration(text)
                                             : ReadNumber(text, column.comma);
    if (!number) continue;
    ++numbers;
    const auto encloses = [&](const NamedEncoding& feature) {
      const auto& cuts = feature.encoding.cuts();
      return !cuts.empty() && *cuts.begin() <= *number && *number < *cuts.rbegin();
    };
    if (std::ranges::any_of(encodings, encloses)) continue;
    beyond[HashNumber(0, *number, old_cuts)].push_back(HashNumber(0, *number, new_cuts));
  }
  size_t divided = 0;
  for (const auto& [bucket, rows] : beyond) {
    if (std::ranges::min(rows) != std::ranges::max(rows)) divided += rows.size();
  }
  return 2 * divided > numbers;
}

void AddCuts(const ColumnSample& column, Encodings& encodings) {
  const auto sets = static_cast<int>(std::ranges::count_if(
      encodings, [](const NamedEncoding& feature) { return IsBucketed(feature.encoding.type()); }));
  if (column.values.size() < kRowsToJudge || sets >= kMostSetsOfCuts) return;
  ColumnEncoding recut = encodings[0].encoding;
  const std::vector<double> cuts = ChooseCuts(column, recut.type());
  recut.mutable_cuts()->Assign(cuts.begin(), cuts.end());
  if (!HasLeftItsCuts(column, encodings, recut)) return;
  recut.set_added(true);
  encodings.push_back({NameOfCuts(encodings[0].name, sets + 1), recut});
}

void AddText(const ColumnSample& column, Encodings& encodings) {
  ColumnEncoding& first = encodings[0].encoding;
  ColumnEncoding as_text = first;
  as_text.set_added(true);
  as_text.clear_spelling();  // Scored files are checked against the first feature's notes.
  as_text.clear_has_capital_uuids();
  as_text.clear_time_shapes();
  if (first.type() == ColumnEncoding::FLAG) {
    as_text.set_type(ColumnEncoding::CATEGORY);
    as_text.set_form(ColumnEncoding::LOWER_TRUTH);
  }
  as_text.set_keeps_fractions(true);
  as_text.clear_ignores_zeros();
  as_text.clear_padded_digits();
  as_text.clear_short_years();
  as_text.clear_of_numbers();
  const ColumnEncoder old_encoder("", first);
  const ColumnEncoder new_encoder("", as_text);
  absl::flat_hash_map<std::optional<Feature>, std::optional<Feature>> texts;  // By old feature.
  const auto encode =
      first.type() == ColumnEncoding::LIST ? &ColumnEncoder::EncodeItem : &ColumnEncoder::Encode;
  const auto is_merged = [&](const std::string& value) {
    const std::optional<Feature> text = (new_encoder.*encode)(value);
    return texts.try_emplace((old_encoder.*encode)(value), text).first->second != text;
  };
  if (std::ranges::none_of(ValuesOrItems(column.values, first), is_merged)) return;
  first.set_settled(true);
  first.set_written_digits(std::max(first.written_digits(), first.padded_digits()));
  as_text.set_settled(true);
  encodings.push_back({encodings[0].name + ".text", as_text});
}

void AddWeekday(const ColumnSample& column, Encodings& encodings) {
  const std::optional<TimeForm> form = FindTimeForm(column);
  if (!form ||
      (form->digits != ColumnEncoding::MONTH_FIRST && form->digits != ColumnEncoding::DAY_FIRST)) {
    return;
  }
  ColumnEncoding weekday = encodings[0].encoding;
  weekday.set_type(ColumnEncoding::WEEKDAY);
  weekday.set_digits(form->digits);
  weekday.set_one_day(true);  // Until the input shows more.
  encodings.push_back({encodings[0].name + ".weekday", weekday});
}

}  // namespace

std::string NameOfCuts(const std::string& column, int set) {
  return column + ".cuts" + std::to_string(set);
}

void AddFeatures(const ColumnSample& column, bool declared, Encodings& encodings) {
  const ColumnEncoding& first = encodings[0].encoding;
  if (IsBucketed(first.type())) return AddCuts(column, encodings);
  if (first.type() == ColumnEncoding::HOUR && encodings.size() == 1) {
    return AddWeekday(column, encodings);
  }
  const bool may_merge = first.type() == ColumnEncoding::FLAG ||
                         (first.type() == ColumnEncoding::CATEGORY && first.reads_literals()) ||
                         (first.type() == ColumnEncoding::LIST && RespellsFractions(first));
  if (declared && may_merge && !HoldsNumbers(first) && encodings.size() == 1)
    AddText(column, encodings);
  if (ColumnEncoding& text = encodings.back().encoding; text.added()) {
    // Python spells a typed value once for both features, so the two must agree on how.
    ColumnEncoding& merged = encodings[0].encoding;
    text.set_written_digits(merged.written_digits());
    text.set_list_separator(merged.list_separator());
    NoteDoubts(ValuesOrItems(column.values, text), text);
    if (HoldsTexts(merged)) *merged.mutable_doubted_numbers() = text.doubted_numbers();
  }
}

}  // namespace nightjar
