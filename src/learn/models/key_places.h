// Gives the keys of a step's columns their places, in the list that is pulled and pushed.
#pragma once

#include "learn/models/key_numbering.h"
#include "learn/models/one_hot_column.h"

namespace nightjar {

// Says that a row has the key at a place. Each hot code counts as one more row, after the real
// ones.
struct RowAndPlace {
  uint32_t row;
  uint32_t place;
};

template <typename StoredKey>
class KeyPlaces {
 public:
  using Columns = std::span<const OneHotColumn<StoredKey>>;

  // Starts a step.
  void Clear(size_t rows);
  // Appends the keys of one matrix's columns to `keys`. A dense matrix with enough of them gets
  // each once, by shard and by region of 65,536, as frames hold them. Otherwise they go column by
  // column. `matrix_rows` is as for KeyOfFeature, and the columns must last until Clear.
  void AddMatrix(Columns columns, uint64_t matrix_rows, uint32_t shards, PlainVector<Key>& keys);

  // One for each cold row and each hot key.
  std::span<const RowAndPlace> entries() const { return entries_; }
  // The columns' codes, from 0, follow each other up to this row.
  size_t end_row() const { return end_row_; }

  // The places of each column's hot keys and then of its cold rows, column after column.
  std::vector<uint32_t> PlacesInOrder() const;
  // `column` counts through all matrices, and has the key.
  size_t PlaceOf(size_t column, StoredKey key, std::span<const Key> keys) const;

 private:
  // A matrix's regions, numbered shard by shard.
  struct Regions {
    uint32_t shards = 0;
    uint32_t in_shard = 0;

    size_t size() const { return size_t{shards} * in_shard; }
  };
  struct Matrix {
    Columns columns;
    size_t first_row;
    size_t first_entry;
    size_t end_place = 0;
    Regions regions;  // None if it goes column by column.
  };
  struct ColumnStart {
    size_t matrix;
    size_t place;
  };

  static void ForEachRun(const Matrix& matrix, auto visit);
  static void SortByRegion(const Matrix& matrix, std::vector<uint32_t>& ends, auto visit);
  void NumberByRegion(const Matrix& matrix, PlainVector<Key>& keys);
  void NumberByColumn(const Matrix& matrix, PlainVector<Key>& keys);

  std::vector<Matrix> matrices_;
  std::vector<ColumnStart> columns_;
  PlainVector<RowAndPlace> entries_;
  size_t end_row_ = 0;

  std::vector<uint32_t> region_ends_;
  PlainVector<uint32_t> firsts_;  // By a key's row in its region: its first entry there.
  PlainVector<uint32_t> places_;  // By a region's entry, if that is the first with its key.

  KeyNumbering<StoredKey> numbering_;
  PlainVector<StoredKey> ids_;
};

}  // namespace nightjar
