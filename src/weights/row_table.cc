// Rows of any width under any rule.
//
// A row is its values, or under AdaGrad its unshrunk values, squares and window sums. It lives at
// its own number, or at a place that an index gives out on the first push: that serves sparse
// matrices, and also those whose untouched rows are noise instead of zeros.

#include "weights/arithmetic.h"
#include "weights/frozen_view.h"
#include "weights/key_index.h"
#include "weights/table.h"

namespace nightjar {
namespace {

constexpr size_t kBatchRows = 64;

// Rows that are all located, and asked for, before any is used.
struct Batch {
  size_t first = 0;  // In the section.
  size_t count = 0;
  Key keys[kBatchRows];
  size_t places[kBatchRows];
};

// A batch's planes, each with its rows end to end: most rows are too short for vector arithmetic.
struct Planes {
  explicit Planes(size_t size)
      : memory(std::make_unique_for_overwrite<float[]>(3 * size)),
        values(memory.get()),
        squares(values + size),
        sums(squares + size) {}
  std::unique_ptr<float[]> memory;
  float* values;
  float* squares;
  float* sums;
};

// For short rows, a call to memcpy costs more than the copy.
void CopyRow(const float* from, size_t width, float* to) {
  constexpr size_t kChunk = 4;
  if (width < kChunk) {
    for (const size_t i : {size_t{0}, width / 2, width - 1}) to[i] = from[i];
    return;
  }
  for (size_t i = 0; i < width; i += kChunk) {
    const size_t at = std::min(i, width - kChunk);
    std::memcpy(to + at, from + at, kChunk * sizeof(float));
  }
}

class RowTable final : public Table {
 public:
  explicit RowTable(const Slice& slice)
      : slice_(slice),
        width_(slice.spec.width()),
        value_bytes_(RowBytes(slice.spec)),
        row_bytes_(HeldRowBytes(slice.spec)),
        batch_rows_(std::clamp<size_t>(2048 / width_, 1, kBatchRows)),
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
    const Planes planes = MakePlanes(section.count);
    const size_t pushed_bytes = width_ * ValueBytes(section.encoding);
    const auto locate = [&](Key key) { return FindOrAdd(key); };
    ForEachBatch(section, locate, [&](const Batch& batch) {
      RememberForSnapshot(batch);
      const char* pushed = section.values.data() + batch.first * pushed_bytes;
      if (section.encoding == Encoding::kInt64) {
        AddIntegers(batch, reinterpret_cast<const uint64_t*>(pushed));
      } else {
        DecodeFloats(section.encoding, pushed, batch.count * width_, planes.sums);
        AddFloats(batch, planes.sums);
      }
    });
    pushed_rows_ += section.count;
  }

  void Read(const Section& section, char* out) const override {
    const Planes planes = MakePlanes(section.count);
    const size_t read_bytes = width_ * ValueBytes(section.encoding);
    const auto locate = [&](Key key) { return indexed_ ? index_.Find(key) : key; };
    ForEachBatch(section, locate, [&](const Batch& batch) {
      char* values = out + batch.first * read_bytes;
      if (section.encoding == Encoding::kInt64) return ReadIntegers(batch, values);
      EncodeFloats(section.encoding, Compute(Plane::kValues, batch, planes), batch.count * width_,
                   values);
    });
  }

  void CloseWindow() override {
    if (open_.empty()) return;
    const Planes planes = MakePlanes(open_.size());
    const std::vector<float> zeros(width_);
    for (Batch batch; batch.first < open_.size(); batch.first += batch.count) {
      batch.count = std::min(batch_rows_, open_.size() - batch.first);
      for (size_t i = 0; i < batch.count; ++i) {
        PrefetchRow(open_[std::min(batch.first + batch_rows_ + i, open_.size() - 1)]);
        batch.places[i] = open_[batch.first + i];
      }
      RememberForSnapshot(batch);
      Compute(Plane::kUnshrunk, batch, planes);
      for (size_t i = 0; i < batch.count; ++i) {
        float* row = FloatsAt(batch.places[i]);
        CopyRow(planes.values + i * width_, width_, row);
        CopyRow(planes.squares + i * width_, width_, row + width_);
        CopyRow(zeros.data(), width_, row + 2 * width_);
      }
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

  uint64_t UndoBytes() const override { return frozen_.kept_bytes(); }

  uint64_t SnapshotBytes() const override {
    return std::min<uint64_t>(size(), pushed_rows_) * (row_bytes_ + (indexed_ ? sizeof(Key) : 1));
  }

  absl::Status Export(Plane plane, const RowVisitor& visit) const override {
    const size_t block_rows = RowsPerBlock(std::max(value_bytes_, sizeof(Key)));
    RowCollector collector;
    Bytes computed;
    for (size_t first = 0; first < size(); first += block_rows) {
      const size_t count = std::min(block_rows, size() - first);
      if (adagrad_) ComputeRange(plane, first, count, computed);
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

  Planes MakePlanes(size_t rows) const { return Planes(std::min(rows, batch_rows_) * width_); }

  template <typename Locate, typename Visit>
  void ForEachBatch(const Section& section, Locate locate, Visit visit) const {
    for (Batch batch; batch.first < section.count; batch.first += batch.count) {
      batch.count = std::min(batch_rows_, section.count - batch.first);
      for (size_t i = 0; i < batch.count; ++i) {
        const size_t ahead = batch.first + i + kPrefetchKeys;
        if (ahead < section.count) PrefetchKey(KeyAt(section, ahead));
        batch.keys[i] = KeyAt(section, batch.first + i);
        batch.places[i] = locate(batch.keys[i]);
        if (indexed_ && batch.places[i] != KeyIndex::kAbsent) PrefetchRow(batch.places[i]);
      }
      visit(batch);
    }
  }

  void RememberForSnapshot(const Batch& batch) {
    if (frozen_.done()) return;
    for (const size_t place : std::span(batch.places, batch.count))
      frozen_.BeforeChange(place, At(place));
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
    const Key job_key = slice_.map.GlobalKey(slice_.spec, slice_.shard, key);
    FillWithNoise(slice_.seed, slice_.matrix, job_key, slice_.spec.init_scale(),
                  std::span(zeros, width_).subspan(slice_.spec.bias_values()));
  }

  void AddIntegers(const Batch& batch, const uint64_t* pushed) {
    const size_t width = width_;
    for (const size_t place : std::span(batch.places, batch.count)) {
      auto* row = reinterpret_cast<uint64_t*>(At(place));
      for (size_t j = 0; j < width; ++j) row[j] += *pushed++;
    }
  }

  void ReadIntegers(const Batch& batch, char* out) const {
    std::memset(out, 0, batch.count * row_bytes_);
    for (size_t i = 0; i < batch.count; ++i) {
      if (batch.places[i] == KeyIndex::kAbsent) continue;
      std::memcpy(out + i * row_bytes_, At(batch.places[i]), row_bytes_);
    }
  }

  void AddFloats(const Batch& batch, const float* __restrict pushed) {
    size_t unlisted[kBatchRows];
    size_t count = 0;
    for (size_t i = 0; i < batch.count; ++i, pushed += width_) {
      float* row = FloatsAt(batch.places[i]);
      if (!adagrad_ || batch.keys[i] < slice_.summed_below) {
        for (size_t j = 0; j < width_; ++j) row[j] = Saturate(row[j] + pushed[j]);
        continue;
      }
      float* sums = row + 2 * width_;
      // A listed row can look unlisted, but to fold a row twice changes nothing.
      unlisted[count] = batch.places[i];
      count += sums[0] == 0 ? 1 : 0;
      for (size_t j = 0; j < width_; ++j) sums[j] += pushed[j];
    }
    open_.insert(open_.end(), unlisted, unlisted + count);
  }

  void Gather(const Batch& batch, const Planes& planes) const {
    for (size_t i = 0, at = 0; i < batch.count; ++i, at += width_) {
      if (batch.places[i] == KeyIndex::kAbsent) {
        for (float* plane : {planes.values, planes.squares, planes.sums})
          std::fill_n(plane + at, width_, 0.0F);
        AddNoise(batch.keys[i], planes.values + at);
        continue;
      }
      const float* row = FloatsAt(batch.places[i]);
      CopyRow(row, width_, planes.values + at);
      if (!adagrad_) continue;
      CopyRow(row + width_, width_, planes.squares + at);
      CopyRow(row + 2 * width_, width_, planes.sums + at);
    }
  }

  // One plane of some rows of floats, as if the window closed now.
  const float* Compute(Plane plane, const Batch& batch, const Planes& planes) const {
    Gather(batch, planes);
    if (!adagrad_) return planes.values;
    adagrad_->Fold(batch.count * width_, planes.sums, planes.values, planes.squares);
    for (size_t i = 0; plane == Plane::kValues && adagrad_->shrinks() && i < batch.count; ++i) {
      if (batch.keys[i] < slice_.summed_below) continue;
      adagrad_->Shrink(width_, planes.squares + i * width_, planes.values + i * width_);
    }
    return plane == Plane::kSquares ? planes.squares : planes.values;
  }

  void ComputeRange(Plane plane, size_t first, size_t count, Bytes& out) const {
    const Planes planes = MakePlanes(count);
    out.Resize(0);
    for (Batch batch; batch.first < count; batch.first += batch.count) {
      batch.count = std::min(batch_rows_, count - batch.first);
      for (size_t i = 0; i < batch.count; ++i) {
        batch.places[i] = first + batch.first + i;
        batch.keys[i] = indexed_ ? index_.keys()[batch.places[i]] : batch.places[i];
      }
      out.Append(AsBytes<float>({Compute(plane, batch, planes), batch.count * width_}));
    }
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
  const size_t batch_rows_;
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
