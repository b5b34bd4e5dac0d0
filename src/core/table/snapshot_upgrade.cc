#include "core/table/snapshot_upgrade.h"

#include "core/table/arithmetic.h"
#include "core/table/id_counts.h"
#include "core/table/matrix_spec.h"
#include "core/table/position_order.h"

namespace nightjar {
namespace {

constexpr uint8_t kWholeCountLines = 21;

// Release 0.4.0 stored each line of counts whole. Today the lines' lengths in words come first.
absl::Status RestoreWholeCountLines(const RowBatch& lines, const BlockVisitor& restore) {
  Bytes values;
  values.AppendPadded(std::string(lines.keys.size(), kCacheLine / sizeof(uint32_t)));
  values.Append(lines.values);
  return restore({{lines.matrix, lines.keys, values.view()}, kCountLines});
}

}  // namespace

// In release 0.1.0, an unpacked AdaGrad row held its values, squares and open window's sums. Today
// the sums are in a block of their own, which has only the rows that the window has touched.
absl::Status UpgradeSnapshotBlock(const pb::MatrixSpec& matrix, const RowBlock& stored,
                                  const BlockVisitor& restore) {
  const RowBatch& rows = stored.rows;
  if (stored.content == kWholeCountLines) return RestoreWholeCountLines(rows, restore);
  const size_t sums_bytes = matrix.width() * sizeof(float);
  const size_t row_bytes = 3 * sums_bytes;
  if (stored.content != kRowState || matrix.rule() != pb::MatrixSpec::WINDOW_ADAGRAD ||
      IsPacked(matrix) || rows.values.size() != rows.keys.size() * row_bytes) {
    return restore(stored);
  }
  Bytes closed, open;
  std::vector<Key> open_keys;
  for (size_t i = 0; i < rows.keys.size(); ++i) {
    const ByteView row = rows.values.substr(i * row_bytes, row_bytes);
    const ByteView sums = row.substr(row_bytes - sums_bytes);
    closed.Append(row.substr(0, row_bytes - sums_bytes));
    if (AllZero(sums)) continue;
    open.Append(sums);
    open_keys.push_back(rows.keys[i]);
  }
  NJ_RETURN_IF_ERROR(restore({{rows.matrix, rows.keys, closed.view()}, kClosedRows}));
  return restore({{rows.matrix, open_keys, open.view()}, kWindowSums});
}

// Release 0.4.0 exported 14 entries in a row. The hash of the row's key, slot first, spelt the bits
// that its ids' hashes share, their page's depth, and the matrix's age. An entry held further bits,
// a 1 that ends them, and the count.
RowBatch UpgradeExportedCounts(const RowBatch& stored, std::vector<Key>& keys, Bytes& values) {
  constexpr size_t kInRow = 14;
  constexpr uint32_t kCount = 127;
  constexpr int kMostSharedBits = 40;
  if (stored.values.size() != stored.keys.size() * kInRow * sizeof(uint32_t)) return stored;
  struct Counted {
    uint64_t position;
    uint32_t value;
  };
  std::vector<Counted> all;
  for (size_t row = 0; row < stored.keys.size(); ++row) {
    const uint64_t label = std::rotr(Mix64(stored.keys[row]), kSlotBits);
    const int depth = std::min<int>(static_cast<uint8_t>(label >> 16), kMostSharedBits);
    const int shared = std::max<int>(depth, kSlotBits);
    for (const uint32_t entry : AsSpan<uint32_t>(stored.values).subspan(row * kInRow, kInRow)) {
      if ((entry & kCount) == 0) continue;
      const uint64_t hash =
          (label & ~(UINT64_MAX >> shared)) | uint64_t{entry & ~kCount} << 32 >> shared;
      const int known = std::min(shared + 31 - std::countr_zero(entry & ~kCount),
                                 depth + IdCounts::kExportedEntryBits);
      const uint64_t end = uint64_t{1} << (63 - known);
      all.push_back({(hash & -end) | end,
                     (entry & kCount) + IdCounts::FadesOf(hash, static_cast<uint16_t>(label))});
    }
  }
  // Of entries that now look alike, the highest stays.
  std::ranges::sort(all, {}, [](Counted each) { return std::pair(each.position, ~each.value); });
  keys.clear();
  values.Resize(0);
  for (const auto& [position, value] : all) {
    const Key key = KeyAtPosition(position);
    if (!keys.empty() && keys.back() == key) continue;
    keys.push_back(key);
    *values.Extend(1) = static_cast<char>(value);
  }
  return {stored.matrix, keys, values.view()};
}

}  // namespace nightjar
