// The weights of a network: rows under Adam, all present from the start.
//
// It has no open window. The primary adds the workers' gradients up (dense_window.h), and each
// section that reaches this table is one update.

#include <numeric>

#include "core/table/adam.h"
#include "core/table/noise.h"
#include "core/table/table.h"
#include "core/table/tracked_rows.h"

namespace nightjar {
namespace {

constexpr uint8_t kAdamRows = 30;  // RowBlock::content in snapshots.

class DenseTable final : public Table {
 public:
  explicit DenseTable(const Slice& slice)
      : slice_(slice),
        width_(slice.spec.width()),
        state_bytes_(Adam::StateValues(width_) * sizeof(float)),
        adam_(slice.spec),
        states_(slice.rows * state_bytes_),
        tracked_(state_bytes_) {}

  bool Fill() {
    if (states_.data() == nullptr) return false;
    states_.TouchIfLarge();
    rows_.resize(slice_.rows);
    std::iota(rows_.begin(), rows_.end(), 0);
    tracked_.Grow(rows_.size());
    if (slice_.spec.init_scale() == 0) return true;
    const Noise noise(slice_.spec, slice_.noise_seed);
    for (const Key row : rows_) {
      noise.Fill(slice_.map.GlobalKey(slice_.spec, slice_.shard, row), {StateOf(row), width_});
    }
    return true;
  }

  void Prefetch(const Section& /*section*/) const override {}

  void Apply(const Section& section) override {
    const auto lacking = static_cast<float>(std::min<uint64_t>(section.clock, slice_.window_steps));
    const float share = 1 - lacking / static_cast<float>(slice_.window_steps);
    std::vector<float> sums(width_);
    const char* pushed = section.values.data();
    for (const uint32_t row : AsSpan<uint32_t>(section.keys).first(section.count)) {
      DecodeFloats(section.encoding, pushed, width_, sums.data());
      pushed += width_ * ValueBytes(section.encoding);
      tracked_.BeforeChange(row, StateOf(row));
      adam_.Fold(sums.data(), share, StateOf(row));
    }
  }

  void Read(const Section& section, char* out) const override {
    for (const uint32_t row : AsSpan<uint32_t>(section.keys).first(section.count)) {
      EncodeFloats(section.encoding, StateOf(row), width_, out);
      out += width_ * ValueBytes(section.encoding);
    }
  }

  void CloseWindow() override {}
  void SetJobRows(uint64_t rows) override { adam_.SetJobRows(rows); }
  TableUsage Usage() const override {
    return {rows_.size(), rows_.size() * (state_bytes_ + sizeof(Key))};
  }

  void BeginSnapshot() override { tracked_.BeginSnapshot(); }
  // With the keys, rows of zeros are stored too. Left out, they would come back as noise.
  bool ContinueSnapshot(RowCollector& collector, Bytes& out) override {
    return tracked_.ContinueSnapshot(
        {slice_.matrix, kAdamRows, states_.data(), state_bytes_, rows_.data()}, collector, out);
  }
  uint64_t SnapshotBytes() const override { return rows_.size() * (state_bytes_ + 1); }
  uint64_t UndoBytes() const override { return tracked_.UndoBytes(); }
  void StartGeneration(Generation generation) override { tracked_.StartGeneration(generation); }
  void BeginDelta(Generation since) override { tracked_.BeginDelta(since); }
  uint64_t DeltaBytes(Generation since) const override { return tracked_.DeltaBytes(since); }
  void PrepareForDelta() override {}

  absl::Status Restore(const RowBlock& block) override {
    const RowBatch& rows = block.rows;
    if (block.content != kAdamRows || rows.values.size() != rows.keys.size() * state_bytes_) {
      return absl::DataLossError("a snapshot's rows do not suit matrix " + slice_.spec.name());
    }
    for (size_t i = 0; i < rows.keys.size(); ++i) {
      if (!Adam::IsPossible(AsSpan<float>(rows.values.substr(i * state_bytes_, state_bytes_)))) {
        return absl::DataLossError("impossible weights in a snapshot");
      }
    }
    Overwrite(rows, state_bytes_);
    return absl::OkStatus();
  }

  absl::Status Export(Plane /*plane*/, const RowVisitor& visit) const override {
    const size_t block_rows = RowsPerBlock(std::max(RowBytes(slice_.spec), sizeof(Key)));
    RowCollector collector;
    std::vector<float> values;
    for (size_t first = 0; first < rows_.size(); first += block_rows) {
      const auto rows = std::span(rows_).subspan(first, std::min(block_rows, rows_.size() - first));
      values.resize(rows.size() * width_);
      CopyValues(rows, values);
      NJ_RETURN_IF_ERROR(
          visit(collector.Collect(slice_.matrix, AsBytes<float>(values), RowBytes(slice_.spec),
                                  first, rows.data(), slice_.spec.init_scale() > 0)));
    }
    return absl::OkStatus();
  }

  void Import(Plane /*plane*/, const RowBatch& rows) override {
    Overwrite(rows, RowBytes(slice_.spec));
  }
  void ReadImported(std::span<const Key> keys, std::span<float> values) override {
    CopyValues(keys, values);
  }

 private:
  float* StateOf(Key row) const { return states_.data<float>() + row * Adam::StateValues(width_); }

  void CopyValues(std::span<const Key> rows, std::span<float> values) const {
    for (size_t i = 0; i < rows.size(); ++i)
      std::copy_n(StateOf(rows[i]), width_, &values[i * width_]);
  }

  // Sets the first `bytes` of each row's state.
  void Overwrite(const RowBatch& rows, size_t bytes) {
    for (size_t i = 0; i < rows.keys.size(); ++i) {
      std::memcpy(StateOf(rows.keys[i]), rows.values.data() + i * bytes, bytes);
    }
  }

  const Slice slice_;
  const size_t width_;
  const size_t state_bytes_;
  Adam adam_;
  ZeroedMemory states_;
  std::vector<Key> rows_;  // 0, 1, 2...
  TrackedRows tracked_;
};

}  // namespace

std::unique_ptr<Table> MakeDenseTable(const Slice& slice) {
  auto table = std::make_unique<DenseTable>(slice);
  if (!table->Fill()) return nullptr;
  return table;
}

}  // namespace nightjar
