// Rows of any width under any rule.
//
// A row is its values, or under AdaGrad its unshrunk values, squares and window sums. It lives at
// its own number, or at a place that an index gives out on the first push: that serves sparse
// matrices, and also those whose untouched rows are noise instead of zeros.

#include <absl/container/inlined_vector.h>

#include "weights/arithmetic.h"
#include "weights/frozen_view.h"
#include "weights/key_index.h"
#include "weights/table.h"

namespace nightjar {
namespace {

using Floats = absl::InlinedVector<float, 256>;
constexpr size_t kBatch = 64;  // Rows that are located, and asked for, before any is used.

class RowTable final : public Table {
 public:
  explicit RowTable(const Slice& slice)
      : slice_(slice),
        width_(slice.spec.width()),
        value_bytes_(RowBytes(slice.spec)),
        row_bytes_(HeldRowBytes(slice.spec)),
        noisy_(slice.spec.init_scale() > 0),
        indexed_(slice.sparse || noisy_),
        memory_(indexed_ ? 0 : slice.rows * row_bytes_) {
    if (slice.adagrad()) adagrad_.emplace(slice.spec);
  }

  bool has_memory() const { return memory_.data() != nullptr; }

  void Prefetch(const Section& section) const override {
    for (size_t i = 0; i < std::min<size_t>(section.count, kPrefetchKeys); ++i) {
      PrefetchKey(KeyAt(section, i));
    }
  }

  void Apply(const Section& section) override {
    Floats pushed(width_);
    const size_t pushed_bytes = width_ * ValueBytes(section.encoding);
    const auto locate = [&](Key key) { return FindOrAdd(key); };
    ForEachRow(section, locate, [&](size_t i, Key key, size_t place) {
      frozen_.BeforeChange(place, At(place));
      const char* values = section.values.data() + i * pushed_bytes;
      if (section.encoding == Encoding::kInt64) {
        auto* row = reinterpret_cast<uint64_t*>(At(place));
        for (size_t j = 0; j < width_; ++j) row[j] += reinterpret_cast<const uint64_t*>(values)[j];
      } else {
        DecodeFloats(section.encoding, values, width_, pushed.data());
        AddFloats(key, place, pushed.data());
      }
    });
    pushed_rows_ += section.count;
  }

  void Read(const Section& section, char* out) const override {
    Floats scratch(2 * width_);
    const size_t read_bytes = width_ * ValueBytes(section.encoding);
    const auto locate = [&](Key key) { return indexed_ ? index_.Find(key) : key; };
    ForEachRow(section, locate, [&](size_t i, Key key, size_t place) {
      char* values = out + i * read_bytes;
      if (section.encoding != Encoding::kInt64) {
        EncodeFloats(section.encoding, Compute(Plane::kValues, key, place, scratch), width_,
                     values);
      } else if (place == KeyIndex::kAbsent) {
        std::memset(values, 0, read_bytes);
      } else {
        std::memcpy(values, At(place), read_bytes);
      }
    });
  }

  void CloseWindow() override {
    for (size_t i = 0; i < open_.size(); ++i) {
      if (i + kPrefetchKeys < open_.size()) PrefetchRow(open_[i + kPrefetchKeys]);
      frozen_.BeforeChange(open_[i], At(open_[i]));
      float* row = FloatsAt(open_[i]);
      adagrad_->Fold(width_, row + 2 * width_, row, row + width_);
      std::fill_n(row + 2 * width_, width_, 0.0F);
    }
    open_.clear();
  }

  void BeginSnapshot() override { frozen_ = FrozenView(size(), row_bytes_); }

  bool ContinueSnapshot(RowCollector& collector, Bytes& out) override {
    if (frozen_.done()) return false;
    const size_t first = frozen_.first();
    Bytes block(ByteView(At(first), frozen_.count() * row_bytes_));
    frozen_.RewindBlock(block.data());
    const RowBatch rows = Collect(collector, block.view(), row_bytes_, first, indexed_);
    if (!rows.keys.empty()) AppendRowBlock({rows, kRowState}, out);
    return true;
  }

  absl::Status Restore(const RowBlock& block) override {
    const RowBatch& rows = block.rows;
    if (block.content != kRowState || rows.values.size() != rows.keys.size() * row_bytes_) {
      return absl::DataLossError("a snapshot's rows do not suit matrix " + slice_.spec.name());
    }
    for (size_t i = 0; i < rows.keys.size(); ++i) {
      const ByteView row = rows.values.substr(i * row_bytes_, row_bytes_);
      if (!IsPossible(row)) return absl::DataLossError("impossible weights in a snapshot");
      const size_t place = FindOrAdd(rows.keys[i]);
      std::memcpy(At(place), row.data(), row_bytes_);
      if (adagrad_ && !AllZero(row.substr(2 * value_bytes_))) open_.push_back(place);
    }
    pushed_rows_ += rows.keys.size();
    return absl::OkStatus();
  }

  uint64_t SnapshotBytes() const override {
    return std::min<uint64_t>(size(), pushed_rows_) * (row_bytes_ + (indexed_ ? sizeof(Key) : 1));
  }

  absl::Status Export(Plane plane, const RowVisitor& visit) const override {
    const size_t block_rows = RowsPerBlock(std::max(value_bytes_, sizeof(Key)));
    Floats scratch(2 * width_);
    RowCollector collector;
    Bytes computed;
    for (size_t first = 0; first < size(); first += block_rows) {
      const size_t count = std::min(block_rows, size() - first);
      computed.Resize(0);
      for (size_t place = first; adagrad_ && place < first + count; ++place) {
        const Key key = indexed_ ? index_.keys()[place] : place;
        computed.Append(AsBytes<float>({Compute(plane, key, place, scratch), width_}));
      }
      const ByteView block = adagrad_ ? computed.view() : ByteView(At(first), count * row_bytes_);
      NJ_RETURN_IF_ERROR(visit(Collect(collector, block, value_bytes_, first, noisy_)));
    }
    return absl::OkStatus();
  }

  void Import(Plane plane, const RowBatch& rows) override {
    const size_t offset = plane == Plane::kSquares ? value_bytes_ : 0;
    for (size_t i = 0; i < rows.keys.size(); ++i) {
      const size_t place = FindOrAdd(rows.keys[i]);
      std::memcpy(At(place) + offset, rows.values.data() + i * value_bytes_, value_bytes_);
    }
    if (plane == Plane::kValues) pushed_rows_ += rows.keys.size();
  }

 private:
  size_t size() const { return indexed_ ? index_.keys().size() : slice_.rows; }
  char* At(size_t place) const { return memory_.data() + place * row_bytes_; }
  float* FloatsAt(size_t place) const { return reinterpret_cast<float*>(At(place)); }

  Key KeyAt(const Section& section, size_t i) const {
    return slice_.sparse ? AsSpan<Key>(section.keys)[i] : AsSpan<uint32_t>(section.keys)[i];
  }

  void PrefetchRow(size_t place) const {
    const size_t bytes = std::min<size_t>(row_bytes_, 512);
    for (size_t offset = 0; offset < bytes; offset += 64) PrefetchFar(At(place) + offset);
    PrefetchFar(At(place) + bytes - 1);
  }
  void PrefetchKey(Key key) const { indexed_ ? index_.Prefetch(key) : PrefetchRow(key); }

  template <typename Locate, typename Visit>
  void ForEachRow(const Section& section, Locate locate, Visit visit) const {
    size_t places[kBatch];
    for (size_t first = 0; first < section.count; first += kBatch) {
      const size_t end = std::min<size_t>(first + kBatch, section.count);
      for (size_t i = first; i < end; ++i) {
        if (i + kPrefetchKeys < section.count) PrefetchKey(KeyAt(section, i + kPrefetchKeys));
        places[i - first] = locate(KeyAt(section, i));
        if (indexed_ && places[i - first] != KeyIndex::kAbsent) PrefetchRow(places[i - first]);
      }
      for (size_t i = first; i < end; ++i) visit(i, KeyAt(section, i), places[i - first]);
    }
  }

  size_t FindOrAdd(Key key) {
    if (!indexed_) return key;
    const size_t fresh = size();
    const size_t place = index_.FindOrAdd(key);
    if (place == fresh) {
      memory_.GrowTo(size() * row_bytes_);
      AddNoise(key, FloatsAt(place));
    }
    return place;
  }

  void AddNoise(Key key, float* zeros) const {
    if (!noisy_ || key < slice_.summed_below) return;
    const Key job_key = slice_.sparse ? key : key * slice_.shards + slice_.shard;
    FillWithNoise(slice_.seed, slice_.matrix, job_key, slice_.spec.init_scale(),
                  std::span(zeros, width_).subspan(slice_.spec.bias_values()));
  }

  void AddFloats(Key key, size_t place, const float* pushed) {
    float* row = FloatsAt(place);
    if (!adagrad_ || key < slice_.summed_below) {
      for (size_t j = 0; j < width_; ++j) row[j] = Saturate(row[j] + pushed[j]);
      return;
    }
    float* sums = row + 2 * width_;
    // Listing a row twice is harmless: the second fold finds only zeros.
    if (std::all_of(sums, sums + width_, [](float x) { return x == 0; })) open_.push_back(place);
    for (size_t j = 0; j < width_; ++j) sums[j] += pushed[j];
  }

  // One plane of a row of floats, as if the window closed now.
  const float* Compute(Plane plane, Key key, size_t place, Floats& scratch) const {
    float* values = scratch.data();
    float* squares = values + width_;
    if (place == KeyIndex::kAbsent) {
      std::fill_n(values, 2 * width_, 0.0F);
      AddNoise(key, values);
    } else if (adagrad_) {
      std::copy_n(FloatsAt(place), 2 * width_, values);
      adagrad_->Fold(width_, FloatsAt(place) + 2 * width_, values, squares);
    } else {
      return FloatsAt(place);
    }
    if (plane == Plane::kValues && adagrad_ && adagrad_->shrinks() && key >= slice_.summed_below) {
      adagrad_->Shrink(width_, squares, values);
    }
    return plane == Plane::kSquares ? squares : values;
  }

  RowBatch Collect(RowCollector& collector, ByteView block, size_t row_bytes, size_t first,
                   bool keep_zeros) const {
    const Key* keys = indexed_ ? index_.keys().data() + first : nullptr;
    return collector.Collect(slice_.matrix, block, row_bytes, first, keys, keep_zeros);
  }

  bool IsPossible(ByteView row) const {
    if (slice_.spec.rule() == pb::MatrixSpec::INTEGER_SUM) return true;
    const auto floats = AsSpan<float>(row);
    if (!std::ranges::all_of(floats.first(width_), IsValue)) return false;
    return !adagrad_ ||
           (std::ranges::all_of(floats.subspan(width_, width_), IsSquares) &&
            std::ranges::none_of(floats.last(width_), [](float x) { return std::isnan(x); }));
  }

  const Slice slice_;
  const size_t width_;
  const size_t value_bytes_;
  const size_t row_bytes_;
  const bool noisy_;
  const bool indexed_;
  std::optional<Adagrad> adagrad_;

  KeyIndex index_;
  ZeroedMemory memory_;
  std::vector<size_t> open_;  // Places of the rows that may have window sums.
  uint64_t pushed_rows_ = 0;
  FrozenView frozen_;
};

}  // namespace

std::unique_ptr<Table> MakeRowTable(const Slice& slice) {
  auto table = std::make_unique<RowTable>(slice);
  if (!table->has_memory()) return nullptr;
  return table;
}

}  // namespace nightjar
