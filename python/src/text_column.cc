#include "text_column.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_format.h>

#include <cmath>

#include "data/input/encode/learnt_spelling.h"
#include "data/input/encode/values.h"
#include "data/input/encode/vector_columns.h"
#include "learn/client/throwing.h"
#include "serving/predict/given_values.h"

namespace nightjar::python {

using Encoding = pb::ColumnEncoding;

// pandas and Polars read Parquet's UUIDs as plain bytes.
void TextColumn::AddBytes(std::string_view bytes) {
  const bool has_uuids =
      encoding_->uuids() == Encoding::USUAL_UUIDS || encoding_->uuids() == Encoding::WRITTEN_UUIDS;
  // Among words, 16 bytes may be text.
  const bool is_uuid =
      has_uuids && bytes.size() == 16 && !std::ranges::all_of(bytes, absl::ascii_isprint);
  if (!is_uuid) return AddText(bytes);
  std::string text = absl::BytesToHexString(std::string(bytes));
  for (const size_t dash : {8, 13, 18, 23}) text.insert(dash, "-");
  AddUuid(text);
}

void TextColumn::AddUuid(std::string_view text) {
  ThrowIfError(CheckUuid(text, *encoding_));
  AddText(text);
}

void TextColumn::AddDecimal(std::string_view text) {
  SpellingBuffer buffer;  // NOLINT(*-member-init)
  AddText(ValueOrThrow(SpellDecimalAsLearnt(text, *encoding_, buffer)));
}

void TextColumn::CheckHalves() const { ThrowIfError(CheckHalf(*encoding_)); }

void TextColumn::AddWord(uint64_t word, const FieldType& type) {
  SpellingBuffer buffer;  // NOLINT(*-member-init)
  AddText(ValueOrThrow(SpellGivenWord(word, type, *encoding_, buffer)));
}

void TextColumn::AddWholeNumber(std::string_view digits) {
  SpellingBuffer buffer;  // NOLINT(*-member-init)
  AddText(ValueOrThrow(SpellWholeAsLearnt(digits, *encoding_, buffer)));
}

void TextColumn::AddDuration(double seconds) {
  if (encoding_->type() != Encoding::DURATION && !encoding_->untyped()) RefuseDurations();
  AddText(std::isnan(seconds) ? "" : absl::StrFormat("PT%.9fS", seconds));
}

TextColumn TextColumn::ForItems() const {
  ThrowIfError(CheckTakesLists(*encoding_));
  if (holds_items_) Refuse("holds lists within lists");
  TextColumn items(*encoding_);
  items.holds_items_ = true;
  return items;
}

void TextColumn::AddList(const TextColumn& items, size_t begin, size_t end) {
  std::string list;
  for (size_t item = begin; item < end; ++item)
    AppendPackedItem(WithoutPadding(items[item]), list, EmptyItemOf(*encoding_));
  AddText(list);
}

void TextColumn::Refuse(const std::string& reason) const {
  throw Error("the column " + Excerpt(encoding_->source()) + " " + reason);
}

// Parquet keeps them as bare integers.
void TextColumn::RefuseDurations() const {
  Refuse(
      "holds durations or periods, whose unit a model does not know. Give integers, in the unit of "
      "the training files");
}

}  // namespace nightjar::python
