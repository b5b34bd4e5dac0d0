// One whole matrix of a loaded model.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "weights/key_index.h"
#include "weights/weights.h"
#include "weights/zeroed_memory.h"

namespace nightjar {

class ServedMatrix {
 public:
  // With `direct`, a dense matrix is an array of all its rows; otherwise only stored rows take
  // room.
  ServedMatrix(const pb::MatrixSpec& spec, bool direct);

  uint64_t rows() const { return spec_rows_; }  // As in MatrixSpec.
  size_t width() const { return row_bytes_ / sizeof(float); }
  bool has_memory() const { return rows_.data() != nullptr; }

  // Several threads may add rows at once, if they add different shards.
  void Add(const RowBatch& rows, ShardId shard, uint32_t shards);

  // Zeros for an absent key.
  ByteView Row(Key key) const {
    const size_t place = direct_ ? key : index_.Find(key);
    return {place < size_ ? At(place) : zeros_.data(), row_bytes_};
  }
  std::span<const float> Values(Key key) const { return AsSpan<float>(Row(key)); }

  // Values for many keys, in two steps whose cache misses overlap. Only for keys that the matrix
  // has room for.
  void Prefetch(std::span<const Key> keys) const {
    if (direct_) {
      const char* const rows = rows_.data();
      for (const Key key : keys) PrefetchFar(rows + key * row_bytes_);
    } else {
      for (const Key key : keys) index_.Prefetch(key);
    }
  }
  void Find(std::span<const Key> keys, const float** found) const;

  void ForEachRow(const std::function<void(Key, ByteView)>& visit) const;

 private:
  char* At(size_t place) const {
    return direct_ ? rows_.data() + place * row_bytes_ : index_.RowAt(place);
  }

  uint64_t spec_rows_;
  bool sparse_;
  bool direct_;
  size_t row_bytes_;
  size_t size_;
  ZeroedMemory rows_;  // If direct; otherwise they are in the index.
  ZeroedMemory zeros_;
  KeyIndex index_;
  std::unique_ptr<std::mutex> adding_ = std::make_unique<std::mutex>();
};

}  // namespace nightjar
