#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// --model mf.
const ModelKind& FactorizationKind();

// Gives a warm start the epochs and the penalty that a series' first job of `rows` would have.
void MakeFirstJobOfRatings(uint64_t rows, pb::JobSpec& job);

}  // namespace nightjar
