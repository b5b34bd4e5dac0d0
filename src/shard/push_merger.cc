#include "shard/push_merger.h"

#include "shard/packed_sums.h"
#include "weights/matrix_spec.h"

namespace nightjar {
namespace {

constexpr size_t kRun = 256;
constexpr uint64_t kMostHints = 1 << 18;

uint32_t HashOf(uint32_t matrix, uint32_t row) { return row * 0x9e3779b1 + matrix * 0x85ebca6b; }

}  // namespace

PushMerger::PushMerger(const pb::JobSpec& job) : job_(job) {
  uint64_t rows = 0;
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    // A window that counts steps instead of rows would count the sums as an extra step.
    const bool allowed = IsPacked(matrix) && job.window_rows() > 0;
    sums_.push_back({allowed});
    if (allowed) rows += matrix.rows();
  }
  hints_.resize(std::bit_ceil(std::clamp<uint64_t>(rows, 2, kMostHints)));
  hint_shift_ = 32 - std::countr_zero(hints_.size());
}

bool PushMerger::Take(const Section& section) {
  if (!sums_[section.matrix].allowed || section.encoding != Encoding::kBfloat16) return false;
  const auto rows = AsSpan<uint32_t>(section.keys);
  const auto prefetch = [&](size_t first) {
    for (size_t i = first; i < std::min(first + kRun, rows.size()); ++i) {
      PrefetchFar(&hints_[HashOf(section.matrix, rows[i]) >> hint_shift_]);
    }
  };
  prefetch(0);
  for (size_t done = 0; done < rows.size(); done += kRun) {
    prefetch(done + kRun);
    AddRun(section.matrix, rows.subspan(done, std::min(kRun, rows.size() - done)),
           AsSpan<uint16_t>(section.values).data() + done);
  }
  return true;
}

// Split into three loops without data-dependent branches or chained loads, so that the processor
// can overlap the cache misses.
void PushMerger::AddRun(uint32_t matrix, std::span<const uint32_t> rows,
                        const uint16_t* gradients) {
  Sums& sums = sums_[matrix];
  const uint32_t known = sums.size;
  sums.items.GrowTo((known + rows.size()) * sizeof(RowGradient));
  auto* const items = sums.items.data<RowGradient>();
  std::memset(static_cast<void*>(items + known), 0, rows.size() * sizeof(RowGradient));
  const auto hint = [matrix, hints = hints_.data(), shift = hint_shift_](
                        uint32_t row) -> uint32_t& { return hints[HashOf(matrix, row) >> shift]; };
  uint32_t places[kRun];
  for (size_t i = 0; i < rows.size(); ++i) {
    places[i] = std::min(hint(rows[i]), known);
    PrefetchFar(items + places[i]);
  }
  uint32_t size = known;
  for (size_t i = 0; i < rows.size(); ++i) {
    const uint32_t found = uint32_t{places[i] < known} & uint32_t{items[places[i]].row == rows[i]};
    places[i] = size ^ ((size ^ places[i]) & -found);
    size += 1 - found;
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    hint(rows[i]) = places[i];
    items[places[i]].row = rows[i];
    items[places[i]].gradient += FromBfloat16(gradients[i]);
  }
  sums.size = size;
  rows_ += size - known;
}

void PushMerger::MoveTo(Bytes& out) {
  for (size_t matrix = 0; matrix < sums_.size(); ++matrix) {
    const uint32_t count = std::exchange(sums_[matrix].size, 0);
    if (count == 0) continue;
    PackSums(job_, static_cast<uint16_t>(matrix), {sums_[matrix].items.data<RowGradient>(), count},
             out);
  }
  rows_ = 0;
}

}  // namespace nightjar
