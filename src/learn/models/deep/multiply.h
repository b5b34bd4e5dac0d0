// Products of matrices, in each arithmetic that the processor has.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "learn/models/deep/grid.h"
#include "learn/models/deep/strip_sums.h"

namespace nightjar {

enum class Turned : bool { kNo, kYes };  // Whether a factor is the transpose of the given matrix.

// A matrix whose rows lie anywhere.
struct ListedRows {
  std::span<const float* const> rows;
  size_t columns = 0;
};

// One side of a product, in the form that a Multiplier wants. It keeps its memory for the next.
struct Factor {
  size_t places = 0;  // The rows of a left factor, or the columns of a right one.
  size_t depth = 0;
  size_t room = 0;  // The depth that `packed` is laid out for.
  Turned turned = Turned::kNo;
  GridView given;  // A left factor may still point into it.
  Grid packed;
  PlainVector<float> scales;  // By stretch and place, if `packed` has bytes.
  // The rest is kByteMultiplier's. A stretch is a part of the depth with scales of its own.
  std::vector<size_t> stretches;    // Their words.
  PlainVector<int32_t> first_sums;  // As `scales`.
  Grid unturned;
  size_t packings = 0;
};

// A factor whose depth is up to `room` rows of input, which it gets a few at a time. A turned one
// is a left factor. Setting its depth to 0 empties it.
inline Factor EmptyPile(size_t room, Turned turned) { return {.room = room, .turned = turned}; }

// What becomes of a product's values on either side of a ReLU.
enum class Relu : uint8_t {
  kNone,
  kForward,   // Negative ones become 0.
  kBackward,  // One becomes 0 unless the value that it replaces is positive.
};

struct Multiplier {
  const char* name;
  // A column is cheaper in FoldedColumns once it has this many rows for each distinct id.
  float rows_worth_folding;
  void (*pack_right)(ListedRows matrix, Turned turned, Factor& right);
  // Also adds the rows to `pile`, if there is one, where they may take whole blocks.
  void (*pack_left)(GridView matrix, Factor& left, Factor* pile);
  // Sets `out` to start + left × right, and may write the rest of the blocks that it reaches.
  // `start` has whole blocks too. It may be empty, or `out`, or one row with a step of 0.
  // A row of the product does not depend on the other rows.
  void (*multiply)(const Factor& left, const Factor& right, GridView start, Grid& out);
  // A faster one that rounds each place of a factor to 8 bits, which is how embeddings' gradients
  // are pushed anyway. It takes only turned right factors, and its piles are this one's.
  const Multiplier* coarse = nullptr;
  StripWords folded_words = StripWords::kFloats;  // In which FoldedColumns adds.
  // As `multiply`, for factors that are no piles, with a start only on the way forward. Without it,
  // a ReLU takes a pass of its own.
  void (*multiply_through)(const Factor& left, const Factor& right, GridView start, Relu relu,
                           Grid& out) = nullptr;
};

// In float32, on the processor's widest vectors.
extern const Multiplier kFloatMultiplier;
// In bytes, with AVX2 or VNNI. Weights and piled slopes are dithered, and so right on average.
extern const Multiplier kByteMultiplier;

// All that this processor has, and the fastest last. AMX's rounds its factors to bfloat16, and sums
// in float32.
const std::vector<const Multiplier*>& Multipliers();

// out = start + left × right, where the matrices lie. All but `left` have room for whole vectors.
struct FloatProduct {
  size_t rows = 0;
  size_t depth = 0;
  size_t columns = 0;
  const float* left = nullptr;
  size_t left_row_step = 1;
  size_t left_depth_step = 1;
  const float* right = nullptr;
  size_t right_step = 0;
  const float* start = nullptr;  // Null for zeros.
  size_t start_step = 0;
  float* out = nullptr;
  size_t out_step = 0;
  // If set, each word of both factors is two halves, as in a strip, and `depth` counts words. The
  // sums must fit 32 bits, and are multiplied by this. It needs what kByteMultiplier needs.
  std::optional<float> scale_of_halves;
};
void MultiplyFloats(const FloatProduct& product);

// Writes the transpose of `matrix`, whose rows are then `step` apart.
void TransposeFloats(ListedRows matrix, float* out, size_t step);

}  // namespace nightjar
