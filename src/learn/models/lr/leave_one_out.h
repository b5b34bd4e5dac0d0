// Scores rows that a click model has trained on as if it had not. See journal/level.md.
#pragma once

#include "learn/models/design_matrix.h"

namespace nightjar {

// What the servers hold for one place of a design matrix.
struct LearntWeight {
  float value;
  float squares;  // AdaGrad's sum of squared gradients.
  MatrixId matrix;
  float gradient_scale = 1;  // What its gradients were multiplied by before they were pushed.
};

// Takes out of each row's margin what the row did to `weights`, itself and through the rows that
// followed. `design` holds the rows of `sample`, which must be enough to stand for the night.
void LeaveOneOut(const pb::JobSpec& job, const DesignMatrix& design,
                 std::span<const LearntWeight> weights, const Rows& sample,
                 std::span<float> margins);

}  // namespace nightjar
