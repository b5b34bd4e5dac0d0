#include "core/table/snapshot_upgrade.h"

#include "core/table/arithmetic.h"
#include "core/table/matrix_spec.h"

namespace nightjar {

// In release 0.1.0, an unpacked AdaGrad row held its values, squares and open window's sums. Today
// the sums are in a block of their own, which has only the rows that the window has touched.
absl::Status UpgradeSnapshotBlock(const pb::MatrixSpec& matrix, const RowBlock& stored,
                                  const BlockVisitor& restore) {
  const RowBatch& rows = stored.rows;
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

}  // namespace nightjar
