// Rows of any width that are plain sums, or under AdaGrad.
//
// A row is its values. Under AdaGrad it is a mark, then its unshrunk values and its squares as of
// the last closed window. Only rows that were pushed to since then have sums: those lie end to end
// in the open window, where the mark leads. A matrix that HasStamps has one at the end of each row.

#include <absl/container/fixed_array.h>

#include <deque>

#include "core/table/arithmetic.h"
#include "core/table/row_kernels.h"
#include "core/table/row_store.h"
#include "core/table/tracked_rows.h"

namespace nightjar {
namespace {

using Place = KeyIndex::Place;
using Mark = uint32_t;  // The row's position in the window plus one, or 0.

Mark& MarkOf(char* row) { return *reinterpret_cast<Mark*>(row); }

// Room for one plane of a batch, with its rows end to end: most are too short for vector
// arithmetic.
using Floats = absl::FixedArray<float, RowStore::kBatchValues>;

// Looks only at the first 4 bytes of each.
bool MayHaveZeroRow(ByteView rows, size_t row_bytes) {
  const auto words = AsSpan<uint32_t>(rows);
  bool found = false;
  for (size_t i = 0; i < words.size(); i += row_bytes / sizeof(uint32_t)) found |= words[i] == 0;
  return found;
}

struct Window {
  size_t size = 0;
  ZeroedMemory places;
  ZeroedMemory sums;  // Zeros beyond `size` rows.
};

class RowTable final : public Table {
 public:
  explicit RowTable(const Slice& slice)
      : slice_(slice),
        width_(slice.spec.width()),
        value_bytes_(RowBytes(slice.spec)),
        row_bytes_(HeldRowBytes(slice.spec)),
        windowed_(TakesGradients(slice.spec)),
        values_at_(windowed_ ? sizeof(Mark) : 0),
        squares_at_(values_at_ + value_bytes_),
        stamp_at_(BytesBeforeStamp(slice.spec)),
        noisy_(slice.spec.init_scale() > 0),
        store_(slice, row_bytes_),
        batch_values_(store_.batch_rows() * width_),
        tracked_(state_bytes(), IsWorthStamps()) {
    if (has_memory()) tracked_.Grow(store_.size());
    if (slice.adagrad()) adagrad_.emplace(slice.spec);
  }

  bool has_memory() const { return store_.has_memory(); }

  void Prefetch(const Section& section) const override { store_.Prefetch(section); }

  void Number(Section& section, Bytes& numbers) override {
    if (NumbersItsRows(slice_.spec)) store_.Number(section, numbers);
  }
  void CancelNumbers() override { store_.CancelNumbers(); }
  bool IsNext(const NumberingHeader& numbering) const override {
    return store_.indexed() && store_.IsNext(numbering);
  }
  void CompleteIndex() override { store_.CompleteIndex(); }

  void Apply(const Section& section) override {
    Floats decoded(batch_values_);
    const size_t needed = windowed_ ? sizeof(Mark) : row_bytes_;
    pushed_rows_ += section.count;
    if (section.form != KeyForm::kNumbered) {
      return store_.ForPush(section, needed, [&](const LocatedRows& batch) {
        tracked_.Grow(store_.size());
        ForEachBit(noisy_ ? batch.absent : 0,
                   [&](size_t i) { AddNoise(batch.keys[i], ValuesOf(batch.rows[i])); });
        Add(section, batch, decoded.data());
      });
    }
    const NumberedRows rows(section.coded_keys);
    store_.AddRows(rows);
    tracked_.Grow(store_.size());
    for (size_t i = 0; noisy_ && i < rows.added; ++i) {
      AddNoise(rows.keys[i], ValuesOf(store_.At(rows.known + i)));
    }
    store_.ForNumbered(rows.numbers, needed, [&](LocatedRows& batch) {
      for (size_t i = 0; slice_.summed_below > 0 && i < batch.count; ++i) {
        batch.keys[i] = store_.KeyAt(batch.places[i]);
      }
      Add(section, batch, decoded.data());
    });
  }

  void Read(const Section& section, char* out) const override {
    Floats exact(batch_values_);
    const size_t read_bytes = width_ * ValueBytes(section.encoding);
    const Plane plane = section.encoding == Encoding::kSquares ? Plane::kSquares : Plane::kValues;
    const bool needs_squares = window_.size > 0 || (adagrad_ && adagrad_->shrinks());
    const size_t needed = needs_squares ? row_bytes_ : squares_at_;
    store_.ForRead(section, needed, [&](const LocatedRows& batch) {
      char* values = out + batch.first * read_bytes;
      if (section.encoding != Encoding::kBfloat16) {
        return Compute(plane, batch, reinterpret_cast<float*>(values));
      }
      Compute(Plane::kValues, batch, exact.data());
      EncodeFloats(section.encoding, exact.data(), batch.count * width_, values);
    });
  }

  void CloseWindow() override {
    if (window_.size == 0) return;
    Floats values(batch_values_);
    Floats squares(batch_values_);
    const Place* places = window_.places.data<Place>();
    for (LocatedRows batch; batch.first < window_.size; batch.first += batch.count) {
      batch.count = std::min(store_.batch_rows(), window_.size - batch.first);
      std::copy_n(places + batch.first, batch.count, batch.places);
      store_.FindAddresses(batch);
      BeforeChange(batch);
      store_.PrefetchBatch({places, window_.size}, batch.first + batch.count, row_bytes_);
      for (char* row : batch.addresses()) MarkOf(row) = 0;
      auto* sums = reinterpret_cast<float*>(SumsAt(batch.first));
      GatherRows({batch.addresses(), values_at_}, width_, values.data());
      GatherRows({batch.addresses(), squares_at_}, width_, squares.data());
      adagrad_->Fold(batch.count * width_, sums, values.data(), squares.data());
      ScatterRows(values.data(), width_, {batch.addresses(), values_at_});
      ScatterRows(squares.data(), width_, {batch.addresses(), squares_at_});
      std::fill_n(sums, batch.count * width_, 0.0F);
    }
    window_.size = 0;
  }

  TableUsage Usage() const override {
    return {store_.size(), store_.bytes() + window_.places.size() + window_.sums.size()};
  }

  void StartGeneration(Generation generation) override { tracked_.StartGeneration(generation); }

  void BeginSnapshot() override {
    tracked_.BeginSnapshot();
    FreezeWindow();
  }

  void BeginDelta(Generation since) override {
    tracked_.BeginDelta(since);
    FreezeWindow();
  }

  bool ContinueSnapshot(RowCollector& collector, Bytes& out) override {
    const RowArray rows{slice_.matrix, windowed_ ? kClosedRows : kRowState,
                        store_.At(0) + values_at_, row_bytes_, store_.keys()};
    if (tracked_.ContinueSnapshot(rows, collector, out)) return true;
    if (frozen_sums_.empty()) return false;
    out.Append(frozen_sums_.front().view());
    frozen_sums_.pop_front();
    return true;
  }

  void PrepareForDelta() override {
    for (; window_.size > 0; --window_.size) {
      MarkOf(store_.At(window_.places.data<Place>()[window_.size - 1])) = 0;
      std::memset(SumsAt(window_.size - 1), 0, value_bytes_);
    }
  }

  absl::Status Restore(const RowBlock& block) override {
    const bool is_sums = block.content == kWindowSums;
    const size_t row_bytes = is_sums ? value_bytes_ : state_bytes();
    const RowBatch& rows = block.rows;
    const bool known =
        windowed_ ? is_sums || block.content == kClosedRows : block.content == kRowState;
    if (!known || rows.values.size() != rows.keys.size() * row_bytes) {
      return absl::DataLossError("a snapshot's rows do not suit matrix " + slice_.spec.name());
    }
    for (size_t i = 0; i < rows.keys.size(); ++i) {
      const ByteView row = rows.values.substr(i * row_bytes, row_bytes);
      if (!(is_sums ? IsPossible({}, row) : IsPossible(row, {}))) {
        return absl::DataLossError("impossible weights in a snapshot");
      }
      const size_t place = FindOrAdd(rows.keys, i);
      if (is_sums) MakeRoomInWindow(1);
      char* stored = store_.At(place);
      std::memcpy(
          is_sums ? Open(stored, static_cast<Place>(place), window_.size) : stored + values_at_,
          row.data(), row.size());
    }
    if (!is_sums) pushed_rows_ += rows.keys.size();
    return absl::OkStatus();
  }

  uint64_t UndoBytes() const override { return tracked_.UndoBytes(); }

  uint64_t DeltaBytes(Generation since) const override {
    return tracked_.DeltaBytes(since) + window_.size * (value_bytes_ + sizeof(Key));
  }

  uint64_t SnapshotBytes() const override {
    return std::min<uint64_t>(store_.size(), pushed_rows_) *
               (state_bytes() + (store_.indexed() ? sizeof(Key) : 1)) +
           window_.size * (value_bytes_ + sizeof(Key));
  }

  absl::Status Export(Plane plane, const RowVisitor& visit) const override {
    const size_t block_rows = RowsPerBlock(std::max(value_bytes_, sizeof(Key)));
    const size_t bytes = RowBytes(slice_.spec, plane);
    RowCollector collector;
    Bytes block;
    std::vector<Key> keys;
    for (size_t first = 0; first < store_.size(); first += block_rows) {
      block.Resize(0);
      ForRange(first, std::min(block_rows, store_.size() - first), keys,
               [&](const LocatedRows& batch) {
                 if (plane == Plane::kRowState) {
                   return GatherBytes({batch.addresses(), stamp_at_}, bytes,
                                      block.Extend(batch.count * bytes));
                 }
                 Compute(plane, batch,
                         reinterpret_cast<float*>(block.Extend(batch.count * value_bytes_)));
               });
      NJ_RETURN_IF_ERROR(visit(Collect(collector, block.view(), bytes, first, keys,
                                       noisy_ || plane == Plane::kRowState)));
    }
    return absl::OkStatus();
  }

  void Import(Plane plane, const RowBatch& rows) override {
    const size_t offset = plane == Plane::kRowState  ? stamp_at_
                          : plane == Plane::kSquares ? squares_at_
                                                     : values_at_;
    const size_t bytes = RowBytes(slice_.spec, plane);
    for (size_t i = 0; i < rows.keys.size(); ++i) {
      const size_t place = FindOrAdd(rows.keys, i);
      // The model may have no stamps, if its rows did not expire.
      if (stamped() && plane == Plane::kValues) StampOf(store_.At(place)) = age();
      std::memcpy(store_.At(place) + offset, rows.values.data() + i * bytes, bytes);
    }
    if (plane == Plane::kValues) pushed_rows_ += rows.keys.size();
  }

  // Under marks of idleness, the importer has set the rows that expired to zeros.
  void EndImport() override {
    if (!slice_.sparse || slice_.spec.expire_after() == 0) return;
    store_.DropRowsIf([&](char* row) {
      return stamped() ? HasExpired(slice_.spec, StampOf(row)) : AllZero({row, row_bytes_});
    });
    tracked_.Shrink(store_.size());
  }

  void ReadImported(std::span<const Key> keys, std::span<float> values) override {
    for (size_t i = 0; i < keys.size(); ++i) {
      std::copy_n(ValuesOf(store_.At(FindOrAdd(keys, i))), width_, &values[i * width_]);
    }
  }

 private:
  // A stamp costs a push 4 ns, which is over a tenth of the work for narrower rows.
  bool IsWorthStamps() const { return state_bytes() >= (windowed_ ? 16 : 256); }
  size_t state_bytes() const { return row_bytes_ - values_at_; }
  float* ValuesOf(char* row) const { return reinterpret_cast<float*>(row + values_at_); }
  char* SumsAt(size_t position) const { return window_.sums.data() + position * value_bytes_; }

  void BeforeChange(const LocatedRows& batch) {
    tracked_.BeforeChange({batch.places, batch.count}, batch.rows, values_at_);
  }

  void FreezeWindow() {
    frozen_sums_.clear();
    const size_t block_rows = RowsPerBlock(std::max(value_bytes_, sizeof(Key)));
    std::vector<Key> keys;
    for (size_t first = 0; first < window_.size; first += keys.size()) {
      keys.resize(std::min(block_rows, window_.size - first));
      for (size_t i = 0; i < keys.size(); ++i) {
        keys[i] = store_.KeyAt(window_.places.data<Place>()[first + i]);
      }
      const ByteView sums(SumsAt(first), keys.size() * value_bytes_);
      AppendRowBlock({{slice_.matrix, keys, sums}, kWindowSums}, frozen_sums_.emplace_back());
    }
  }

  bool stamped() const { return stamp_at_ < row_bytes_; }
  uint16_t age() const { return static_cast<uint16_t>(slice_.spec.age()); }
  uint16_t& StampOf(char* row) const { return *reinterpret_cast<uint16_t*>(row + stamp_at_); }

  void Stamp(const LocatedRows& batch) {
    for (size_t i = 0; i < batch.count; ++i) {
      if (StampOf(batch.rows[i]) == age()) continue;
      tracked_.BeforeChange(batch.places[i], ValuesOf(batch.rows[i]));
      StampOf(batch.rows[i]) = age();
    }
  }

  // For keys[i], in a loop over all of them.
  size_t FindOrAdd(std::span<const Key> keys, size_t i) {
    if (i + kPrefetchKeys < keys.size()) store_.Prefetch(keys[i + kPrefetchKeys]);
    const size_t fresh = store_.size();
    const size_t place = store_.FindOrAdd(keys[i]);
    tracked_.Grow(store_.size());
    if (noisy_ && place == fresh) AddNoise(keys[i], ValuesOf(store_.At(place)));
    return place;
  }

  void AddNoise(Key key, float* zeros) const {
    if (key < slice_.summed_below) return;
    const Key job_key = slice_.map.GlobalKey(slice_.spec, slice_.shard, key);
    DrawNoise(slice_.noise_seed, job_key, slice_.spec.init_scale(),
              std::span(zeros, width_).subspan(slice_.spec.bias_values()));
  }

  // `decoded` has room for the batch's values.
  void Add(const Section& section, const LocatedRows& batch, float* decoded) {
    if (stamped()) Stamp(batch);
    if (!windowed_) BeforeChange(batch);
    const char* pushed =
        section.values.data() + batch.first * width_ * ValueBytes(section.encoding);
    if (IsInteger(section.encoding)) {
      return AddToRows(section.encoding, pushed, width_, {batch.addresses()});
    }
    const auto* floats = reinterpret_cast<const float*>(pushed);
    if (section.encoding != Encoding::kFloat32) {
      DecodeFloats(section.encoding, pushed, batch.count * width_, decoded);
      floats = decoded;
    }
    if (windowed_) return AddToWindow(batch, floats);
    AddToRows(floats, width_, kLargestValue, {batch.addresses()});
  }

  void MakeRoomInWindow(size_t rows) {
    window_.places.GrowTo((window_.size + rows) * sizeof(Place));
    window_.sums.GrowTo((window_.size + rows) * value_bytes_);
  }

  // The row's sums, in a window of `size` rows that has room for another.
  char* Open(char* row, Place place, size_t& size) {
    const Mark old = MarkOf(row);
    window_.places.data<Place>()[size] = place;
    size += old == 0 ? 1 : 0;
    const Mark mark = old | (static_cast<Mark>(size) & -Mark{old == 0});
    MarkOf(row) = mark;
    return SumsAt(mark - 1);
  }

  void AddToWindow(const LocatedRows& batch, const float* pushed) {
    MakeRoomInWindow(batch.count);
    char* sums[kBatchRows];
    size_t size = window_.size;
    const auto add = [&](size_t begin, size_t end, float limit) {
      AddToRows(pushed + begin * width_, width_, limit, {{sums + begin, end - begin}});
    };
    size_t added = 0;
    for (size_t i = 0; i < batch.count; ++i) {
      if (slice_.summed_below == 0 || batch.keys[i] >= slice_.summed_below) [[likely]] {
        sums[i] = Open(batch.rows[i], batch.places[i], size);
        continue;
      }
      sums[i] = batch.rows[i] + values_at_;
      tracked_.BeforeChange(batch.places[i], sums[i]);
      add(std::exchange(added, i + 1), i, INFINITY);
      add(i, i + 1, kLargestValue);
    }
    add(added, batch.count, INFINITY);
    window_.size = size;
  }

  // One plane of some rows, as if the window closed now. Integers pass as pairs of floats.
  void Compute(Plane plane, const LocatedRows& batch, float* out) const {
    const bool shrinks = adagrad_ && plane == Plane::kValues && adagrad_->shrinks();
    GatherRows({batch.addresses(), plane == Plane::kSquares ? squares_at_ : values_at_},
               value_bytes_ / sizeof(float), out);
    if (noisy_ && plane != Plane::kSquares) {
      ForEachBit(batch.absent, [&](size_t i) { AddNoise(batch.keys[i], out + i * width_); });
    }
    if (window_.size > 0) FoldOpenRows(plane, batch, out);
    if (!shrinks) return;
    Floats squares(batch_values_);
    Compute(Plane::kSquares, batch, squares.data());
    for (size_t i = 0; i < batch.count; ++i) {
      if (batch.keys[i] < slice_.summed_below) continue;
      adagrad_->Shrink(width_, &squares[i * width_], out + i * width_);
    }
  }

  void FoldOpenRows(Plane plane, const LocatedRows& batch, float* out) const {
    char* rows[kBatchRows];
    char* results[kBatchRows];
    size_t count = 0;
    for (size_t i = 0; i < batch.count; ++i) {
      rows[count] = batch.rows[i];
      results[count] = reinterpret_cast<char*>(out + i * width_);
      count += MarkOf(batch.rows[i]) != 0 ? 1 : 0;
    }
    char* open_sums[kBatchRows];
    for (size_t i = 0; i < count; ++i) open_sums[i] = SumsAt(MarkOf(rows[i]) - 1);
    Floats sums(batch_values_);
    Floats values(batch_values_);
    Floats squares(batch_values_);
    GatherRows({{open_sums, count}}, width_, sums.data());
    GatherRows({{rows, count}, values_at_}, width_, values.data());
    GatherRows({{rows, count}, squares_at_}, width_, squares.data());
    adagrad_->Fold(count * width_, sums.data(), values.data(), squares.data());
    ScatterRows((plane == Plane::kSquares ? squares : values).data(), width_, {{results, count}});
  }

  // Visits the rows at consecutive places, and replaces `keys` with theirs.
  template <typename Visit>
  void ForRange(size_t first, size_t count, std::vector<Key>& keys, Visit visit) const {
    keys.clear();
    for (LocatedRows batch; batch.first < count; batch.first += batch.count) {
      batch.count = std::min(store_.batch_rows(), count - batch.first);
      for (size_t i = 0; i < batch.count; ++i) {
        batch.rows[i] = store_.At(first + batch.first + i);
        batch.keys[i] = store_.KeyAt(first + batch.first + i);
      }
      keys.insert(keys.end(), batch.keys, batch.keys + batch.count);
      visit(batch);
    }
  }

  RowBatch Collect(RowCollector& collector, ByteView block, size_t row_bytes, size_t first,
                   std::span<const Key> keys, bool keep_zeros) const {
    if (store_.indexed() && (keep_zeros || !MayHaveZeroRow(block, row_bytes))) {
      return {slice_.matrix, keys, block};
    }
    return collector.Collect(slice_.matrix, block, row_bytes, first,
                             store_.indexed() ? keys.data() : nullptr, keep_zeros);
  }

  // Either may be empty.
  bool IsPossible(ByteView state, ByteView sums) const {
    if (slice_.spec.rule() == pb::MatrixSpec::INTEGER_SUM) return true;
    if (std::ranges::any_of(AsSpan<float>(sums), [](float x) { return std::isnan(x); })) {
      return false;
    }
    state = state.substr(0, stamp_at_ - values_at_);
    const ByteView values = state.substr(0, value_bytes_);
    return std::ranges::all_of(AsSpan<float>(values), IsValue) &&
           std::ranges::all_of(AsSpan<float>(state.substr(values.size())), IsSquares);
  }

  const Slice slice_;
  const size_t width_;
  const size_t value_bytes_;
  const size_t row_bytes_;
  const bool windowed_;
  const size_t values_at_;  // These three are offsets in a row.
  const size_t squares_at_;
  const size_t stamp_at_;
  const bool noisy_;
  std::optional<Adagrad> adagrad_;

  RowStore store_;
  const size_t batch_values_;
  Window window_;
  uint64_t pushed_rows_ = 0;

  TrackedRows tracked_;
  std::deque<Bytes> frozen_sums_;  // Blocks that follow the frozen rows.
};

}  // namespace

std::unique_ptr<Table> MakeRowTable(const Slice& slice) {
  auto table = std::make_unique<RowTable>(slice);
  if (!table->has_memory()) return nullptr;
  return table;
}

}  // namespace nightjar
