// One column of a batch of Parquet rows: an index for each value, and the entries that they name.
// An entry means what its text would mean in CSV.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "arrow_reader/messages.h"

namespace nightjar {

using arrow_reader::FieldType;
using arrow_reader::ValueKind;

// For messages. Files whose columns differ in this cannot be trained on together.
std::string DescribeType(const FieldType& type);

struct ParquetEntries {
  using Buffer = std::array<char, 64>;

  size_t size() const { return words.size(); }
  // As a CSV file would have it. The result may lie in `buffer`.
  std::string_view Spell(size_t entry, Buffer& buffer) const {
    if (!TravelsAsText(type.kind)) return SpellWord(words[entry], buffer);
    size_t begin = entry == 0 ? 0 : words[entry - 1];
    size_t end = words[entry];
    while (begin < end && (text[begin] == ' ' || text[begin] == '\r')) ++begin;
    while (begin < end && (text[end - 1] == ' ' || text[end - 1] == '\r')) --end;
    return {text.data() + begin, end - begin};
  }
  std::string_view SpellWord(uint64_t word, Buffer& buffer) const;

  FieldType type;
  uint32_t first = 0;  // The index of the first one.
  std::span<const uint64_t> words;
  std::string_view text;
};

class ParquetColumn {
 public:
  // A column that is not in the file has this value in each row, under the index of null.
  explicit ParquetColumn(std::string constant = {}) : null_text_(std::move(constant)) {}

  // Moves on to the next batch, and points into `message`.
  void Take(const FieldType& type, arrow_reader::Message& message);

  // Those that this batch is the first to need. An index may have had another entry before.
  std::array<ParquetEntries, 3> NewEntries() const;

  bool is_list() const { return own_.type.is_list; }
  // Where the indices of a list's row begin and end. Other columns have one index for each row.
  std::pair<size_t, size_t> ItemsOf(size_t row) const {
    return {row == 0 ? 0 : row_ends_[row - 1], row_ends_[row]};
  }
  uint32_t index(size_t place) const {
    uint32_t index = 0;
    WithIndices([&](const auto* indices) { index = indices[place]; });
    return index;
  }

  // Sets each of `out` to the element of `table` that its index names, from `first` on.
  template <typename T>
  void Gather(const T* table, size_t first, std::span<T> out) const {
    if (index_bytes_ == 0) std::ranges::fill(out, table[0]);
    WithIndices([&](const auto* indices) {
      std::transform(indices + first, indices + first + out.size(), out.begin(),
                     [table](size_t index) { return table[index]; });
    });
  }

 private:
  template <typename Use>
  void WithIndices(Use use) const {
    if (index_bytes_ == 1) use(reinterpret_cast<const uint8_t*>(indices_));
    if (index_bytes_ == 2) use(reinterpret_cast<const uint16_t*>(indices_));
    if (index_bytes_ == 4) use(reinterpret_cast<const uint32_t*>(indices_));
  }

  std::string null_text_;
  uint64_t null_text_end_ = null_text_.size();
  ParquetEntries dictionary_{.first = 1};
  ParquetEntries own_{.first = 1};
  uint32_t index_bytes_ = 0;
  const char* indices_ = nullptr;
  std::span<const uint32_t> row_ends_;
};

// What each entry of a column stands for, worked out once however many rows have it.
template <typename T>
class EntryTable {
 public:
  // Call for each batch. `translate(entries, out)` fills `out`, and may call Refuse.
  template <typename Translate>
  void UpdateAll(const ParquetColumn& column, Translate translate) {
    const std::array<ParquetEntries, 3> all = column.NewEntries();
    values_.resize(std::max(values_.size(), all[2].first + all[2].size()));
    absl::erase_if(faults_, [&](const auto& fault) { return fault.first >= all[1].first; });
    for (const ParquetEntries& entries : all) {
      translate(entries, std::span(values_).subspan(entries.first, entries.size()));
    }
  }

  // The same, with `translate(text, index)` for each entry.
  template <typename Translate>
  void Update(const ParquetColumn& column, Translate translate) {
    UpdateAll(column, [&](const ParquetEntries& entries, std::span<T> out) {
      ParquetEntries::Buffer buffer{};
      for (uint32_t i = 0; i < out.size(); ++i) {
        out[i] = translate(entries.Spell(i, buffer), entries.first + i);
      }
    });
  }

  // Rows with this entry are damaged.
  void Refuse(uint32_t index, std::string reason) { faults_[index] = std::move(reason); }

  const T* data() const { return values_.data(); }
  const T& operator[](uint32_t index) const { return values_[index]; }
  const absl::flat_hash_map<uint32_t, std::string>& faults() const { return faults_; }

 private:
  std::vector<T> values_;
  absl::flat_hash_map<uint32_t, std::string> faults_;
};

// The text of each value of a column.
class ValueTexts {
 public:
  // Call for each batch.
  void Update(const ParquetColumn& column);
  // A list's items have `separator` between them.
  std::string Of(const ParquetColumn& column, size_t row, std::string_view separator = ",") const;

 private:
  EntryTable<std::string> texts_;
};

}  // namespace nightjar
