// Logistic weights at 8 bytes each.
//
// A row outside the open window has the slot (unshrunk, squares). The first push in a window moves
// that to a list and leaves (sum, kOpen | place in the list), which the sign of squares tells
// apart. So a push touches one random cache line, and closing a window walks only the list.

#include <atomic>
#include <numeric>

#include "base/time_spent.h"
#include "base/vectorize.h"
#include "core/table/arithmetic.h"
#include "core/table/frozen_view.h"
#include "core/table/push_queue.h"
#include "core/table/table.h"
#include "core/table/window_queue.h"

namespace nightjar {
namespace {

using Slot = uint64_t;
using Half [[gnu::may_alias]] = uint32_t;
constexpr uint32_t kOpen = uint32_t{1} << 31;
constexpr size_t kBlockRows = RowsPerBlock(sizeof(Slot));
constexpr size_t kBatch = 256;  // Keys that go through the vector arithmetic together.
// Fewer than are prefetched, so that the memory stays busy during the arithmetic.
constexpr size_t kFoldBatch = 64;
constexpr size_t kWidestVector = 16;       // In floats.
constexpr size_t kMostRowsForASum = 2048;  // Sparser sums are queued like any push.

float LowFloat(Slot slot) { return std::bit_cast<float>(static_cast<uint32_t>(slot)); }
float HighFloat(Slot slot) { return std::bit_cast<float>(static_cast<uint32_t>(slot >> 32)); }
size_t PlaceInList(Slot slot) { return (slot >> 32) & ~kOpen; }
// All ones or all zeros. Masks replace branches, as no predictor can guess which rows are open.
uint64_t OpenMask(Slot slot) { return static_cast<uint64_t>(static_cast<int64_t>(slot) >> 63); }

Slot MakeSlot(float low, uint32_t high) {
  return std::bit_cast<uint32_t>(low) | (Slot{high} << 32);
}
Slot MakeSlot(float low, float high) { return MakeSlot(low, std::bit_cast<uint32_t>(high)); }

template <typename Use>
void WithGradients(const Section& section, Use use) {
  if (section.encoding == Encoding::kFloat32) {
    use([values = AsSpan<float>(section.values)](size_t i) { return values[i]; });
  } else {
    use([values = AsSpan<uint16_t>(section.values)](size_t i) { return FromBfloat16(values[i]); });
  }
}

struct PackedBatch {
  alignas(64) float sums[kBatch];
  alignas(64) float values[kBatch];
  alignas(64) float squares[kBatch];
};

NJ_VECTORIZED uint32_t LowestRow(std::span<const uint32_t> rows) {
  uint32_t lowest = UINT32_MAX;
  for (const uint32_t row : rows) lowest = std::min(lowest, row);
  return lowest;
}

NJ_VECTORIZED void SplitSlots(size_t count, const Slot* __restrict slots,
                              PackedBatch& __restrict batch) {
  for (size_t i = 0; i < count; ++i) {
    batch.values[i] = LowFloat(slots[i]);
    batch.squares[i] = HighFloat(slots[i]);
  }
}

// Folds a sum into each slot, or adds it if the slot is open. Returns how many were never touched.
template <bool kShrinks>
NJ_VECTORIZED uint32_t FoldSlots(const Adagrad rule, size_t count, const float* __restrict sums,
                                 Slot* __restrict slots) {
  auto* const halves = reinterpret_cast<Half*>(slots);
  uint32_t untouched = 0;
  for (size_t i = 0; i < count; ++i) {
    const uint32_t low = halves[2 * i];
    const uint32_t high = halves[2 * i + 1];
    auto value = std::bit_cast<float>(low);
    auto squares = std::bit_cast<float>(high);
    const float added = value + sums[i];
    rule.FoldOne<kShrinks>(sums[i], value, squares);
    const bool open = (high & kOpen) != 0;
    halves[2 * i] = std::bit_cast<uint32_t>(open ? added : value);
    halves[2 * i + 1] = open ? high : std::bit_cast<uint32_t>(squares);
    untouched += (low | high) == 0 ? 1 : 0;
  }
  return untouched;
}

class PackedTable final : public Table {
 public:
  PackedTable(const Slice& slice, Slot* slots)
      : slots_(slots),
        rows_(slice.rows),
        summed_below_(slice.summed_below),
        matrix_(slice.matrix),
        rule_(slice.spec),
        queue_(slice.rows),
        windows_(slice.most_queued, RegionsOf(slice.map, slice.spec)) {}

  void Prefetch(const Section& section) const override {
    const auto rows = AsSpan<uint32_t>(section.keys);
    for (const uint32_t row : rows.first(std::min(rows.size(), kPrefetchKeys))) {
      PrefetchFar(slots_ + row);
    }
  }

  void Apply(const Section& section) override {
    const auto rows = AsSpan<uint32_t>(section.keys);
    WithGradients(section, [&](auto gradient_at) {
      Push(
          rows.size(), rows.size(), [rows](size_t i) { return rows[i]; }, gradient_at);
    });
  }

  void Defer(const Section& section) override {
    const auto rows = AsSpan<uint32_t>(section.keys);
    // The bias is pushed to in every step, and queued windows have no such rows.
    if (queue_.empty() && HighestRow(rows) < summed_below_) return Apply(section);
    ReplayWindows();
    WithGradients(section, [&](auto gradient_at) {
      for (size_t next = 0; (next = queue_.Add(rows, next, gradient_at)) < rows.size();) Settle();
    });
  }

  void ApplyLast(const Section& section) override {
    FoldAtOnce(AsSpan<uint32_t>(section.keys), section.encoding, section.values);
  }

  void DeferLast(const Section& section) override {
    // Few rows, or rows that are queued too, are cheaper to visit together with other pushes.
    if (section.count < rows_ / kMostRowsForASum || queue_.size() > section.count / 4) {
      return Defer(section);
    }
    ReplayPushes();
    const bool whole_window = open_ == 0 && section.form == KeyForm::kPacked &&
                              section.encoding == Encoding::kBfloat16 &&
                              LowestRow(AsSpan<uint32_t>(section.keys)) >= summed_below_;
    if (!whole_window) {
      ReplayWindows();
      return ApplyLast(section);
    }
    windows_.Add(section);
    if (windows_.full()) StartReplay();
  }

  void SetOffload(Offload offload) override { offload_ = offload; }

  void Settle() override {
    ReplayWindows();
    ReplayPushes();
  }

  void CloseWindow() override {
    if (queue_.empty()) return FoldOpenRows();
    queue_.EndWindow();
    if (queue_.ripe()) Settle();
  }

  void Read(const Section& section, char* out) const override {
    PackedBatch batch;
    for (auto rows = AsSpan<uint32_t>(section.keys); !rows.empty();) {
      const size_t count = Compute(rows, batch);
      Shrink(rows.first(count), batch);
      const bool squares = section.encoding == Encoding::kSquares;
      EncodeFloats(section.encoding, squares ? batch.squares : batch.values, count, out);
      out += count * ValueBytes(section.encoding);
      rows = rows.subspan(count);
    }
  }

  TableUsage Usage() const override { return {rows_, rows_ * sizeof(uint64_t)}; }

  void BeginSnapshot() override {
    frozen_ = FrozenView(rows_, sizeof(Slot));
    for (size_t row = 0; row < summed_below_; ++row) frozen_.BeforeChange(row, slots_ + row);
    frozen_sums_.assign(rows_ / kBlockRows + 1, {});
    const uint32_t* rows = open_rows();
    for (size_t i = 0; i < open_; ++i) {
      if (i + kPrefetchKeys < open_) PrefetchFar(slots_ + rows[i + kPrefetchKeys]);
      frozen_sums_[rows[i] / kBlockRows].push_back({rows[i], LowFloat(slots_[rows[i]])});
    }
  }

  bool ContinueSnapshot(RowCollector& collector, Bytes& out) override {
    if (frozen_.done()) return false;
    std::vector<RowGradient> sums = std::move(frozen_sums_[frozen_.first() / kBlockRows]);
    AppendFrozenSlots(collector, out);
    if (!sums.empty()) AppendSums(std::move(sums), out);
    return true;
  }

  absl::Status Restore(const RowBlock& block) override {
    const bool restored = block.content == kRowState
                              ? RestoreSlots(block.rows)
                              : block.content == kWindowSums && RestoreSums(block.rows);
    return restored ? absl::OkStatus() : absl::DataLossError("impossible weights in a snapshot");
  }

  // These rows have no stamps, which would cost each push a second cache line. So a delta holds all
  // of them that are not zeros.
  void PrepareForDelta() override {
    std::fill_n(slots_, rows_, 0);
    touched_ = open_ = 0;
  }

  uint64_t UndoBytes() const override { return frozen_.kept_bytes(); }

  uint64_t SnapshotBytes() const override {
    return std::min(touched_.load(), rows_) * (sizeof(Slot) + 1) + open_ * (sizeof(float) + 1);
  }

  absl::Status Export(Plane plane, const RowVisitor& visit) const override {
    const size_t block_rows = std::min<size_t>(kBlockRows, rows_);
    std::vector<float> values(block_rows);
    RowCollector collector;
    for (size_t first = 0; first < rows_; first += block_rows) {
      const auto block = std::span(values).first(std::min<size_t>(block_rows, rows_ - first));
      if (AllZero(AsBytes<Slot>({slots_ + first, block.size()}))) continue;
      for (size_t i = 0; i < block.size(); i += kBatch) {
        ReadPlane(plane, first + i, block.subspan(i, std::min(kBatch, block.size() - i)));
      }
      NJ_RETURN_IF_ERROR(
          visit(collector.Collect(matrix_, AsBytes<float>(block), sizeof(float), first)));
    }
    return absl::OkStatus();
  }

  void Import(Plane plane, const RowBatch& rows) override {
    NJ_CHECK(open_ == 0);
    const auto values = AsSpan<float>(rows.values);
    size_t fresh = 0;
    for (size_t i = 0; i < values.size(); ++i) {
      Slot& slot = slots_[rows.keys[i]];
      fresh += slot == 0 ? 1 : 0;
      slot = plane == Plane::kSquares ? MakeSlot(LowFloat(slot), values[i])
                                      : MakeSlot(values[i], HighFloat(slot));
    }
    touched_ += fresh;
  }

  void ReadImported(std::span<const Key> keys, std::span<float> values) override {
    for (size_t i = 0; i < keys.size(); ++i) values[i] = LowFloat(slots_[keys[i]]);
  }

 private:
  uint32_t* open_rows() const { return open_rows_.data<uint32_t>(); }

  void ReplayPushes() {
    if (queue_.empty()) return;
    const RowGradient* primed = nullptr;
    const auto push = [&](std::span<const RowGradient> pushes, size_t count) {
      for (size_t i = 0; pushes.data() != primed && i < std::min(pushes.size(), kPrefetchKeys); ++i)
        PrefetchFar(slots_ + pushes[i].row);
      primed = pushes.data() + count;
      Push(
          count, pushes.size(), [pushes](size_t i) { return pushes[i].row; },
          [pushes](size_t i) { return pushes[i].gradient; });
    };
    queue_.Replay(open_ > 0, push, [this] { FoldOpenRows(); });
  }

  void Replay(WindowQueue& windows) {
    windows.Replay([this](std::span<const uint32_t> rows, std::span<const uint16_t> sums) {
      FoldAtOnce(rows, Encoding::kBfloat16, AsBytes(sums));
    });
  }

  void ReplayWindows() {
    if (replaying_.valid()) replaying_.get();
    if (!windows_.empty()) Replay(windows_);
  }

  // Nobody reads a table that queues, so its work can be offloaded while the server answers
  // workers. Until ReplayWindows, that work owns every row but the plain sums.
  void StartReplay() {
    if (!frozen_.done()) return ReplayWindows();  // A snapshot reads them.
    if (replaying_.valid()) replaying_.get();
    replaying_ = offload_([this, windows = std::make_shared<WindowQueue>(windows_.Take())] {
      const Spending spending(Activity::kApplying);
      Replay(*windows);
    });
  }

  // Rows from `count` up to `known` are only asked for.
  template <typename RowAt, typename GradientAt>
  void Push(size_t count, size_t known, RowAt row_at, GradientAt gradient_at) {
    NJ_CHECK(open_ + count < kOpen);
    open_rows_.GrowTo((open_ + count) * sizeof(uint32_t));
    before_window_.GrowTo((open_ + count) * sizeof(Slot));
    // Locals, as the compiler must assume that the stores below change the members.
    Slot* const slots = slots_;
    Slot* const before = before_window_.data<Slot>();
    uint32_t* const listed = open_rows();
    const uint64_t summed_below = summed_below_;
    size_t open = open_;
    for (size_t i = 0; i < count; ++i) {
      if (i + kPrefetchKeys < known) PrefetchFar(slots + row_at(i + kPrefetchKeys));
      const uint32_t row = row_at(i);
      const Slot slot = slots[row];
      if (row < summed_below) [[unlikely]] {
        slots[row] = MakeSlot(Saturate(LowFloat(slot) + gradient_at(i)), 0U);
        continue;
      }
      const uint64_t was_open = OpenMask(slot);
      const Slot opened = (slot & was_open) | ((Slot{kOpen | open} << 32) & ~was_open);
      slots[row] = MakeSlot(LowFloat(opened) + gradient_at(i), static_cast<uint32_t>(opened >> 32));
      before[open] = slot;
      listed[open] = row;
      open += was_open + 1;
    }
    open_ = open;
  }

  // Copies the slots of the first `count` rows, and asks for the memory of later ones.
  void Gather(std::span<const uint32_t> rows, size_t count, Slot* __restrict copies) const {
    const Slot* const slots = slots_;
    const size_t followed = std::min(count, rows.size() - std::min(rows.size(), kPrefetchKeys));
#pragma GCC unroll 8
    for (size_t i = 0; i < followed; ++i) {
      PrefetchFar(slots + rows[i + kPrefetchKeys]);
      copies[i] = slots[rows[i]];
    }
    for (size_t i = followed; i < count; ++i) copies[i] = slots[rows[i]];
  }

  // Takes in a window's last pushes to the first of `rows`, which differ. Rows that it has pushed
  // to before stay open.
  void FoldAtOnce(std::span<const uint32_t> rows, Encoding encoding, ByteView sums) {
    const size_t value_bytes = ValueBytes(encoding);
    const size_t end = sums.size() / value_bytes;
    const bool has_plain_sums = summed_below_ > 0 && LowestRow(rows.first(end)) < summed_below_;
    PackedBatch batch;
    size_t fresh = 0;
    for (size_t first = 0; first < end; first += kFoldBatch) {
      const size_t count = std::min(kFoldBatch, end - first);
      DecodeFloats(encoding, &sums[first * value_bytes], count, batch.sums);
      fresh += FoldBatch(rows.subspan(first), count, has_plain_sums, batch);
    }
    touched_ += fresh;
  }

  // Returns how many of the rows were never touched.
  size_t FoldBatch(std::span<const uint32_t> rows, size_t count, bool has_plain_sums,
                   PackedBatch& batch) {
    alignas(64) Slot copies[kBatch];
    Gather(rows, count, copies);
    for (size_t i = 0; !frozen_.done() && i < count; ++i) {
      if (OpenMask(copies[i]) == 0) frozen_.BeforeChange(rows[i], copies + i);
    }
    // Padding spares the last few rows a scalar loop, which would take as long as all the others.
    const size_t padded = (count + kWidestVector - 1) / kWidestVector * kWidestVector;
    std::fill(copies + count, copies + padded, MakeSlot(0, 1.0F));
    std::fill(batch.sums + count, batch.sums + padded, 0);
    const size_t fresh = rule_.shrinks() ? FoldSlots<true>(rule_, padded, batch.sums, copies)
                                         : FoldSlots<false>(rule_, padded, batch.sums, copies);
    Slot* const slots = slots_;
    if (has_plain_sums) {
      for (size_t i = 0; i < count; ++i) {
        if (rows[i] >= summed_below_) continue;
        copies[i] = MakeSlot(Saturate(LowFloat(slots[rows[i]]) + batch.sums[i]), 0U);
      }
    }
#pragma GCC unroll 8
    for (size_t i = 0; i < count; ++i) slots[rows[i]] = copies[i];
    return fresh;
  }

  void FoldOpenRows() {
    const uint32_t* rows = open_rows();
    const Slot* before = before_window_.data<Slot>();
    if (!frozen_.done()) {
      for (size_t i = 0; i < open_; ++i) frozen_.BeforeChange(rows[i], before + i);
    }
    PackedBatch batch;
    for (size_t first = 0; first < open_; first += kBatch) {
      const size_t count = std::min(kBatch, open_ - first);
      for (size_t i = 0; i < count; ++i) {
        PrefetchFar(slots_ + rows[std::min(first + i + kPrefetchKeys, open_ - 1)]);
        batch.sums[i] = LowFloat(slots_[rows[first + i]]);
        batch.values[i] = LowFloat(before[first + i]);
        batch.squares[i] = HighFloat(before[first + i]);
      }
      rule_.Fold(count, batch.sums, batch.values, batch.squares);
      for (size_t i = 0; i < count; ++i) {
        slots_[rows[first + i]] = MakeSlot(batch.values[i], batch.squares[i]);
      }
    }
    touched_ += std::count(before, before + open_, 0);
    open_ = 0;
  }

  // Where a row's state as of the last closed window is.
  const Slot* Closed(const Slot* slot) const {
    const auto own = reinterpret_cast<uintptr_t>(slot);
    const uintptr_t listed =
        reinterpret_cast<uintptr_t>(before_window_.data()) + PlaceInList(*slot) * sizeof(Slot);
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return reinterpret_cast<const Slot*>(own ^ ((own ^ listed) & OpenMask(*slot)));
  }

  // Gives the first rows' state as if the window closed now, and says how many it took.
  size_t Compute(std::span<const uint32_t> rows, PackedBatch& batch) const {
    const size_t count = std::min(rows.size(), kBatch);
    if (open_ == 0) {
      alignas(64) Slot copies[kBatch];
      Gather(rows, count, copies);
      SplitSlots(count, copies, batch);
      return count;
    }
    const Slot* closed[kBatch];
    for (size_t i = 0; i < count; ++i) {
      if (i + kPrefetchKeys < rows.size()) PrefetchFar(slots_ + rows[i + kPrefetchKeys]);
      const Slot* slot = slots_ + rows[i];
      closed[i] = Closed(slot);
      PrefetchFar(closed[i]);
      batch.sums[i] = LowFloat(*slot & OpenMask(*slot));
    }
    for (size_t i = 0; i < count; ++i) {
      batch.values[i] = LowFloat(*closed[i]);
      batch.squares[i] = HighFloat(*closed[i]);
    }
    rule_.Fold(count, batch.sums, batch.values, batch.squares);
    return count;
  }

  void Shrink(std::span<const uint32_t> rows, PackedBatch& batch) const {
    if (!rule_.shrinks()) return;
    rule_.Shrink(rows.size(), batch.squares, batch.values);
    for (size_t i = 0; summed_below_ > 0 && i < rows.size(); ++i) {
      if (rows[i] < summed_below_) batch.values[i] = LowFloat(slots_[rows[i]]);
    }
  }

  void ReadPlane(Plane plane, size_t first, std::span<float> out) const {
    PackedBatch batch;
    const Slot* const slots = slots_ + first;
    SplitSlots(out.size(), slots, batch);
    if (open_ > 0) {
      std::fill_n(batch.sums, out.size(), 0);
      for (size_t i = 0; i < out.size(); ++i) {
        if (OpenMask(slots[i]) == 0) continue;
        batch.sums[i] = LowFloat(slots[i]);
        batch.values[i] = LowFloat(*Closed(slots + i));
        batch.squares[i] = HighFloat(*Closed(slots + i));
      }
      rule_.Fold(out.size(), batch.sums, batch.values, batch.squares);
    }
    if (plane == Plane::kValues && rule_.shrinks()) {
      uint32_t rows[kBatch];
      std::iota(rows, rows + out.size(), first);
      Shrink({rows, out.size()}, batch);
    }
    std::copy_n(plane == Plane::kSquares ? batch.squares : batch.values, out.size(), out.begin());
  }

  void AppendFrozenSlots(RowCollector& collector, Bytes& out) {
    const size_t first = frozen_.first();
    Bytes block(AsBytes<Slot>({slots_ + first, frozen_.count()}));
    auto* copies = reinterpret_cast<Slot*>(block.data());
    for (size_t i = 0, count = frozen_.count(); i < count; ++i) copies[i] = *Closed(copies + i);
    frozen_.RewindBlock(block.data());
    if (AllZero(block.view())) return;
    AppendRowBlock({collector.Collect(matrix_, block.view(), sizeof(Slot), first), kRowState}, out);
  }

  // Sorted, because the order of the open list depends on which pushes were deferred.
  void AppendSums(std::vector<RowGradient> sums, Bytes& out) const {
    std::ranges::sort(sums, {}, &RowGradient::row);
    std::vector<Key> keys(sums.size());
    std::vector<float> values(sums.size());
    std::ranges::transform(sums, keys.begin(), &RowGradient::row);
    std::ranges::transform(sums, values.begin(), &RowGradient::gradient);
    AppendRowBlock({{matrix_, keys, AsBytes<float>(values)}, kWindowSums}, out);
  }

  bool RestoreSlots(const RowBatch& rows) {
    if (rows.values.size() != rows.keys.size() * sizeof(Slot)) return false;
    const auto slots = AsSpan<Slot>(rows.values);
    for (size_t i = 0; i < slots.size(); ++i) {
      if (!IsValue(LowFloat(slots[i])) || !IsSquares(HighFloat(slots[i]))) return false;
      if (OpenMask(slots_[rows.keys[i]]) != 0) return false;
      slots_[rows.keys[i]] = slots[i];
    }
    touched_ += slots.size();
    return true;
  }

  bool RestoreSums(const RowBatch& rows) {
    const auto sums = AsSpan<float>(rows.values);
    if (sums.size() != rows.keys.size()) return false;
    for (size_t i = 0; i < sums.size(); ++i) {
      const auto row = static_cast<uint32_t>(rows.keys[i]);
      if (row < summed_below_ || OpenMask(slots_[row]) != 0 || std::isnan(sums[i])) return false;
      Push(
          1, 1, [&](size_t) { return row; }, [&](size_t) { return sums[i]; });
    }
    return true;
  }

  Slot* const slots_;
  const uint64_t rows_;
  const uint64_t summed_below_;
  const MatrixId matrix_;
  const Adagrad rule_;
  // At most one of these two holds anything, and the second only while no row is open.
  PushQueue queue_;
  WindowQueue windows_;

  size_t open_ = 0;  // The length of the next two.
  ZeroedMemory open_rows_;
  ZeroedMemory before_window_;
  std::atomic<uint64_t> touched_ = 0;  // Roughly.

  // A snapshot: the closed state, and the window that was open when it began.
  FrozenView frozen_;
  std::vector<std::vector<RowGradient>> frozen_sums_;  // For each block.

  Offload offload_ = RunWhenAwaited;
  std::future<void> replaying_;  // Last, so that it ends before what it uses.
};

}  // namespace

std::unique_ptr<Table> MakePackedTable(const Slice& slice, uint64_t* slots) {
  return std::make_unique<PackedTable>(slice, slots);
}

}  // namespace nightjar
