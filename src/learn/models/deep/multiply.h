// Products of matrices, in each arithmetic that the processor has.
#pragma once

#include <vector>

#include "learn/models/deep/grid.h"

namespace nightjar {

enum class Turned : bool { kNo, kYes };  // Whether a factor is the transpose of the given matrix.

// One side of a product, in the form that a Multiplier wants. It keeps its memory for the next.
struct Factor {
  GridView given;  // A left factor may still point into it.
  Turned turned = Turned::kNo;
  Grid packed;

  size_t rows() const { return turned == Turned::kYes ? given.columns : given.rows; }
  size_t columns() const { return turned == Turned::kYes ? given.rows : given.columns; }
};

struct Multiplier {
  const char* name;
  void (*pack_left)(Factor& factor);
  void (*pack_right)(Factor& factor);
  // Puts left × right in `out`, or adds it. The rest of the blocks that it reaches may get zeros.
  // A row of the product does not depend on the other rows.
  void (*multiply)(const Factor& left, const Factor& right, Grid& out, bool adds);

  void SetLeft(Factor& factor, GridView matrix, Turned turned = Turned::kNo) const {
    factor.given = matrix;
    factor.turned = turned;
    pack_left(factor);
  }
  void SetRight(Factor& factor, GridView matrix, Turned turned = Turned::kNo) const {
    factor.given = matrix;
    factor.turned = turned;
    pack_right(factor);
  }
};

// In float32, on the processor's widest vectors.
extern const Multiplier kFloatMultiplier;

// All that this processor has, and the fastest last. All but kFloatMultiplier round their
// factors to bfloat16, and sum in float32.
const std::vector<const Multiplier*>& Multipliers();

}  // namespace nightjar
