// What follows from a matrix's settings.
#pragma once

#include "base/status.h"
#include "core/protocol/shard_map.h"

namespace nightjar {

constexpr int kMaxMatrices = 1 << 16;  // Frames and files number them in 16 bits.

constexpr uint32_t kMaxMinCount = 127;  // A push has 7 bits for a key's count.

// What can be exported about a row. The first three are `width` floats, or integers under
// INTEGER_SUM, or bfloat16 if the matrix says so. Only tables look into the others.
enum class Plane : uint8_t {
  kValues = 0,    // What a read returns.
  kUnshrunk = 1,  // AdaGrad with L1 only: the values before L1 pulls them towards zero.
  kSquares = 2,   // AdaGrad only: the sum of squared window gradients.
  kRowState = 3,  // The row's stamp, after an embedding's sums of squares.
  // How often the ids without a row have occurred. Its keys are not ids, but ShardMap deals them
  // like ids.
  kCounts = 4,
};

// Whether a dense table holds it: see dense_table.cc.
inline bool UsesAdam(const pb::MatrixSpec& matrix) {
  return matrix.rule() == pb::MatrixSpec::WINDOW_ADAM || matrix.rule() == pb::MatrixSpec::SHAMPOO;
}

// Whether pushes are gradients, which are summed over a window.
inline bool TakesGradients(const pb::MatrixSpec& matrix) {
  return matrix.rule() == pb::MatrixSpec::WINDOW_ADAGRAD || UsesAdam(matrix);
}

// Adam's state has no plane, so a warm start begins it afresh.
bool HasPlane(const pb::MatrixSpec& matrix, Plane plane);

// Of one plane of one row.
size_t RowBytes(const pb::MatrixSpec& matrix, Plane plane = Plane::kValues);

// Of one row in a server's memory, optimizer state included. A sparse row's key comes on top.
size_t HeldRowBytes(const pb::MatrixSpec& matrix);
size_t BytesBeforeStamp(const pb::MatrixSpec& matrix);  // All of them, if it has no stamp.

// The most that a sparse matrix's expected rows and ids take, in one replica of all shards.
uint64_t ExpectedBytes(const pb::MatrixSpec& matrix);

// Whether each row notes the matrix's age at its last push. The tables of lr and fm have no room
// for that, and no age: they expire by the marks of idleness.h.
inline bool HasStamps(const pb::MatrixSpec& matrix) {
  return IsEmbedding(matrix) || matrix.age() > 0;
}
inline bool MarksIdleness(const pb::MatrixSpec& matrix) {
  return matrix.expire_after() > 0 && !HasStamps(matrix);
}

// Whether a warm start drops a row that was last pushed to when the matrix had this age.
bool HasExpired(const pb::MatrixSpec& matrix, uint16_t pushed_at);

// Whether these are logistic weights, which are held at 8 bytes each.
bool IsPacked(const pb::MatrixSpec& matrix);

// Whether Weights::Number looks its keys up, and adds rows for them.
bool NumbersItsRows(const pb::MatrixSpec& matrix);

// How much of a window a step of this many rows fills. In lockstep a window must hold the steps of
// exactly one clock, so each counts as whole, however short it is. Otherwise a swing in one clock
// and the swing back in the next would cancel in AdaGrad's sum, and go on undamped. See
// journal/bugs/mf-windows-drift-from-clocks.md.
inline uint32_t RowsInWindow(const pb::JobShape& job, uint32_t step_rows) {
  return job.window_is_a_clock() ? job.step_rows() : step_rows;
}

// How many steps' gradients make one whole update of a dense table. Steps are counted, since a
// custom worker's may have any number of rows, or none.
uint64_t StepsInDenseWindow(const pb::JobShape& job);

// Cuts the matrices that UsesAdam into bands, and spreads those evenly over the shards.
void DealBands(uint32_t shards, google::protobuf::RepeatedPtrField<pb::MatrixSpec>& matrices);
// Only the second half, for matrices that have their bands.
void SpreadBands(uint32_t shards, google::protobuf::RepeatedPtrField<pb::MatrixSpec>& matrices);

// Refuses shapes and learning settings that no shard could hold or compute with.
absl::Status CheckMatrices(const pb::JobShape& job);

}  // namespace nightjar
