// One whole matrix of a loaded model.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "core/table/key_index.h"
#include "core/table/noise.h"
#include "core/table/weights.h"
#include "core/table/zeroed_memory.h"
#include "job/job.pb.h"
#include "learn/models/layered_rows.h"
#include "learn/models/ranked_weights.h"
#include "learn/models/thin_array.h"
#include "registry/model_io/features.h"

namespace nightjar {

// Use: Add, Seal, and then read from any number of threads.
class ServedMatrix {
 public:
  enum class Layout {
    kArray,    // Of all rows of a dense matrix. In the others, only stored rows take room.
    kThin,     // For a dense matrix of hashed weights.
    kRanked,   // For the same, in a mapped file.
    kIndexed,  // For any matrix.
    kSorted,   // For an embedding table, whose rows stay as its files have them.
  };

  // Only kIndexed and kSorted can tell a stored row of zeros from an absent one, so `noise` needs
  // one of those.
  ServedMatrix(const pb::MatrixSpec& spec, ShardMap map, Layout layout,
               std::optional<Noise> noise = {});

  uint64_t rows() const { return rows_; }  // As in MatrixSpec.
  size_t width() const { return width_; }  // In floats, of which an integer takes two.
  bool has_memory() const { return array_.data() != nullptr && (!thin_ || thin_->has_memory()); }

  // Several threads may add rows at once, if they add different shards.
  void Add(const RowBatch& rows, ShardId shard);
  void Seal();
  // For kSorted and for kRanked, in place of Add.
  void SetRows(LayeredRows rows) { sorted_ = std::move(rows); }
  void SetRows(RankedMatrix rows) { ranked_ = std::move(rows); }

  // Writes the rows end to end, as a pull at the end of training read them. This is the only call
  // that gives an absent row its noise. A key beyond a dense matrix gets zeros.
  // `present`, if given, gets 1 for each key of a sparse matrix that has a row, and else 0.
  void Copy(std::span<const Key> keys, std::span<float> out, std::span<uint8_t> present = {}) const;

  // As it is stored. Zeros for an absent key.
  ByteView Row(Key key) const;
  // This, Find and GetWeights are only for a matrix of 32-bit floats.
  std::span<const float> Values(Key key) const { return AsSpan<float>(Row(key)); }

  bool HasWeight(Feature feature) const {
    return std::ranges::any_of(Values(KeyOfFeature(feature, rows_)),
                               [](float value) { return value != 0; });
  }

  // Values for many keys, in two steps whose cache misses overlap. In a dense matrix the keys must
  // be below rows().
  void Prefetch(std::span<const Key> keys) const {
    if (layout_ == Layout::kArray) {
      for (const Key key : keys) PrefetchFar(array_.data() + key * row_bytes_);
    } else if (thin_) {
      for (const Key key : keys) thin_->Prefetch(key);
    } else if (layout_ == Layout::kRanked) {
      for (const Key key : keys) ranked_.Prefetch(key);
    } else if (layout_ == Layout::kIndexed) {
      for (const Key key : keys) index_.Prefetch(key);
    }
  }
  void Find(std::span<const Key> keys, const float** found) const;

  // Prefetch for features, whose keys it writes.
  void Request(std::span<const Feature> features, Key* keys) const {
    const auto each = [features, keys, rows = rows_](auto prefetch) {
      for (size_t i = 0; i < features.size(); ++i)
        prefetch(keys[i] = KeyOfFeature(features[i], rows));
    };
    if (layout_ == Layout::kArray) {
      each([array = array_.data(), bytes = row_bytes_](Key key) {
        PrefetchFar(array + key * bytes);
      });
    } else if (thin_) {
      each([&](Key key) { thin_->Prefetch(key); });
    } else if (layout_ == Layout::kRanked) {
      each([&](Key key) { ranked_.Prefetch(key); });
    } else if (layout_ == Layout::kSorted) {
      each([](Key) {});  // Find has three steps of its own.
    } else {
      each([&](Key key) { index_.Prefetch(key); });
    }
  }
  // Whether Find asks for further memory, so that it should come well before the rows are read.
  bool finds_ahead() const { return layout_ == Layout::kRanked; }
  // In place of Find: copies each row's first value.
  void GetWeights(std::span<const Key> keys, float* weights) const {
    if (layout_ == Layout::kArray) {
      for (const Key key : keys) *weights++ = array_.data<float>()[key * width()];
    } else if (thin_) {
      for (const Key key : keys) *weights++ = *thin_->Find(key);
    } else {
      for (const Key key : keys) *weights++ = Values(key)[0];
    }
  }

  // Visits the rows that are not all zero, by ascending key.
  void ForEachRow(const std::function<void(Key, ByteView)>& visit) const;

 private:
  // Thin weights wait here until their number is known.
  struct Waiting {
    std::vector<Key> keys;
    std::vector<float> values;
  };

  void FindIndexed(std::span<const Key> keys, const float** found) const;

  pb::MatrixSpec spec_;
  ShardMap map_;
  Layout layout_;
  size_t width_ = spec_.bfloat16() ? spec_.width() : RowBytes(spec_) / sizeof(float);
  uint64_t rows_;
  size_t row_bytes_;
  std::optional<Noise> noise_;
  ZeroedMemory zeros_;
  ZeroedMemory array_;
  std::optional<ThinArray> thin_;
  KeyIndex index_;
  LayeredRows sorted_;
  RankedMatrix ranked_;
  std::vector<Waiting> waiting_;
  std::unique_ptr<std::mutex> adding_ = std::make_unique<std::mutex>();
};

// Nothing if the rows that the model does not store are zeros. That includes those of `mf`, whose
// formula ignores the factors of an id that it has not seen.
std::optional<Noise> NoiseOf(const pb::JobSpec& job, MatrixId matrix);

}  // namespace nightjar
