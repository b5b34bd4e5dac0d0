#include "data/input/parquet/parquet_column.h"

namespace nightjar {

std::string DescribeType(const FieldType& type) {
  using enum ValueKind;
  const std::string list = type.is_list ? "lists of " : "";
  if (type.kind == kText) return list + "text";
  if (type.kind == kBoolean) return list + "booleans";
  if (type.kind == kDate) return list + "dates";
  if (type.kind == kTimestamp) return list + "timestamps";
  if (type.kind == kTime) return list + "times of day";
  if (type.kind == kEncrypted) return "encrypted values";
  return type.kind == kNested ? "structs, maps or nested lists" : list + "numbers";
}

void ParquetColumn::VisitNull(EntryVisitor visit) const {
  const uint64_t word = ParquetEntries::WordOfText(0, null_text_.size());
  const std::string padded = null_text_ + std::string(kValuePadding, '\0');
  visit({{ValueKind::kText}, 0, {&word, 1}, {padded.data(), null_text_.size()}});
}

void ValueTexts::Update(const ParquetColumn& column) {
  texts_.Update(column, [](std::string_view text, uint32_t) { return std::string(text); });
}

std::string ValueTexts::Of(const ParquetColumn& column, size_t row,
                           std::string_view if_empty) const {
  if (!column.is_list()) return texts_[column.index(row)];
  std::string list;
  for (auto [item, end] = column.ItemsOf(row); item < end; ++item) {
    AppendPackedItem(texts_[column.index(item)], list, if_empty);
  }
  return list;
}

}  // namespace nightjar
