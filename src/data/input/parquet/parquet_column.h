// One column of a batch of Parquet rows: an index for each value, and the entries that they name.
// An entry means what its text would mean in CSV.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "data/input/parquet/plain_values.h"

namespace nightjar {

// For messages. Files whose columns differ in this cannot be trained on together.
std::string DescribeType(const FieldType& type);

// Index 0 is null. Then come the entries of the row group's dictionary, and then the values that
// this batch has outside of it. A ChunkDecoder fills it in.
class ParquetColumn {
 public:
  // A column that is not in the file has this value in each row, under the index of null.
  explicit ParquetColumn(std::string constant = {}) : null_text_(std::move(constant)) {}

  // Each entry of a dictionary is new in one batch, when it or a later one is first needed. Any
  // index from first_new() on may have had another entry before.
  uint32_t first_new() const { return first_new_; }
  uint32_t end_of_entries() const { return first_own_ + own_count_; }
  void VisitNull(EntryVisitor visit) const;
  void VisitNewEntries(EntryVisitor visit) const {
    if (new_count_ > 0) VisitPlainValues(type_, stored_, new_, new_count_, first_new_, visit);
    if (own_count_ > 0)
      VisitPlainValues(type_, stored_, own_.view(), own_count_, first_own_, visit);
  }

  bool is_list() const { return type_.is_list; }
  // Where the indices of a list's row begin and end. Other columns have one index for each row.
  std::pair<size_t, size_t> ItemsOf(size_t row) const {
    return {row == 0 ? 0 : row_ends_[row - 1], row_ends_[row]};
  }
  uint32_t index(size_t place) const { return indices_.empty() ? 0 : indices_[place]; }

  // Whether a table for its entries is too large to stay in cache from one batch to the next.
  bool has_large_table() const { return first_own_ >= 1024 && own_count_ == 0; }

  // Sets each of `out` to the element of `table` that its index names, from `first` on. Meanwhile
  // it asks for what a `later` column will need of its table: far more prefetches than loads can
  // wait for memory at once.
  template <typename T>
  void Gather(const T* table, size_t first, std::span<T> out, const ParquetColumn* later = nullptr,
              const T* later_table = nullptr) const {
    if (indices_.empty()) return std::fill(out.begin(), out.end(), table[0]);
    const uint32_t* const indices = indices_.data() + first;
    const size_t count = out.size();
    if (later == nullptr) {
#pragma GCC unroll 8
      for (size_t i = 0; i < count; ++i) out[i] = table[indices[i]];
      return;
    }
    const uint32_t* const later_indices = later->indices_.data() + first;
#pragma GCC unroll 8
    for (size_t i = 0; i < count; ++i) {
      __builtin_prefetch(later_table + later_indices[i]);
      out[i] = table[indices[i]];
    }
  }

 private:
  friend class ChunkDecoder;

  std::string null_text_;
  FieldType type_;
  StoredType stored_;
  // Both runs of entries are in the PLAIN encoding.
  uint32_t first_new_ = 1;
  uint32_t new_count_ = 0;
  ByteView new_;
  uint32_t first_own_ = 1;
  uint32_t own_count_ = 0;
  Bytes own_;
  std::vector<uint32_t> indices_;  // Longer than the batch.
  std::vector<uint32_t> row_ends_;
};

// What each entry of a column stands for, worked out once however many rows have it.
template <typename T>
class EntryTable {
 public:
  // Call for each batch. `translate(entries, out)` fills `out`, and may call Refuse.
  template <typename Translate>
  void UpdateAll(const ParquetColumn& column, Translate translate) {
    const auto visit = [&](const ParquetEntries& entries) {
      translate(entries, std::span(values_).subspan(entries.first, entries.size()));
    };
    const bool is_first = values_.empty();
    if (values_.size() < column.end_of_entries()) values_.resize(column.end_of_entries());
    if (is_first) column.VisitNull(visit);
    if (!faults_.empty()) {
      absl::erase_if(faults_, [&](const auto& fault) { return fault.first >= column.first_new(); });
    }
    column.VisitNewEntries(visit);
  }

  // The same, with `translate(text, index)` for each entry.
  template <typename Translate>
  void Update(const ParquetColumn& column, Translate translate) {
    UpdateAll(column, [&](const ParquetEntries& entries, std::span<T> out) {
      SpellingBuffer buffer{};
      for (uint32_t i = 0; i < out.size(); ++i) {
        out[i] = translate(entries.Spell(i, buffer), entries.first + i);
      }
    });
  }

  // Rows with this entry are damaged.
  // If the fault `is_fatal`, such a row stops the reading.
  void Refuse(uint32_t index, std::string reason, bool is_fatal = false) {
    faults_[index] = std::move(reason);
    fatal_.erase(index);
    if (is_fatal) fatal_.insert(index);
  }
  bool IsFatal(uint32_t index) const { return fatal_.contains(index); }  // For one of faults().

  bool empty() const { return values_.empty(); }
  const T* data() const { return values_.data(); }
  const T& operator[](uint32_t index) const { return values_[index]; }
  const absl::flat_hash_map<uint32_t, std::string>& faults() const { return faults_; }

 private:
  std::vector<T> values_;
  absl::flat_hash_map<uint32_t, std::string> faults_;
  absl::flat_hash_set<uint32_t> fatal_;
};

// The text of each value of a column.
class ValueTexts {
 public:
  // Call for each batch.
  void Update(const ParquetColumn& column);
  // A list is packed, with `if_empty` as in AppendPackedItem.
  std::string Of(const ParquetColumn& column, size_t row, std::string_view if_empty = {}) const;
  const std::string& operator[](uint32_t index) const { return texts_[index]; }

 private:
  EntryTable<std::string> texts_;
};

}  // namespace nightjar
