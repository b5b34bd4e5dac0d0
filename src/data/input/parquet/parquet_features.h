// Gives the entries of a Parquet column the features that their text would have.
#pragma once

#include "data/input/encode/column_encoder.h"
#include "data/input/parquet/parquet_column.h"

namespace nightjar {

// The text of one value of a category, or of an item of a list. A typed value is spelt as the
// column was settled. If it takes none such, `held_out` input is refused, and training takes the
// usual spelling. An error must stop the reading, if a row has that value.
absl::StatusOr<std::string_view> SpellEntry(const ColumnEncoder& encoder, bool held_out,
                                            const ParquetEntries& entries, size_t entry,
                                            SpellingBuffer& buffer);

// Brings `table` up to date with the column's latest batch: `translate` gets SpellEntry's text, and
// the table its errors.
template <typename T>
void TranslateEntries(const ColumnEncoder& encoder, bool held_out, const ParquetColumn& column,
                      EntryTable<T>& table, auto translate) {
  table.UpdateAll(column, [&](const ParquetEntries& entries, std::span<T> out) {
    SpellingBuffer buffer{};
    for (uint32_t i = 0; i < out.size(); ++i) {
      const auto text = SpellEntry(encoder, held_out, entries, i, buffer);
      if (!text.ok()) table.Refuse(entries.first + i, std::string(text.status().message()));
      out[i] = text.ok() ? translate(*text) : T();
    }
  });
}

// Whether EncodeEntries gives this column's values to SpellEntry, whose faults stop the reading.
inline bool IsSpeltByEntry(const ColumnEncoder& encoder) {
  return encoder.type() == pb::ColumnEncoding::CATEGORY || HasDecimalCommas(encoder.encoding());
}

// Like TranslateEntries, with each entry's feature. Not for a column of lists.
void EncodeEntries(const ColumnEncoder& encoder, bool held_out, const ParquetColumn& column,
                   EntryTable<Feature>& table);

}  // namespace nightjar
