// The matrices of a warm start. Hashed weights cannot be told apart by column, so each matrix of
// the parent keeps its place, and each column that the parent knows keeps its matrix.
#pragma once

#include "base/status.h"
#include "learn/models/model_choices.h"

namespace nightjar {

// Gives a job without [[matrix]] tables `count` copies of `prototype`, and deals new columns in
// turn. `previous` may be null.
void DealColumns(const pb::JobSpec* previous, uint32_t count, const pb::MatrixSpec& prototype,
                 pb::JobSpec& job);

// Puts the matrices of the user's tables in the parent's order, with new ones last. One whose table
// has gone stays without columns, as a copy of `prototype`.
void OrderAsParent(const pb::JobSpec& previous, const ModelChoices& options,
                   const pb::MatrixSpec& prototype, pb::JobSpec& job);

// Gives each matrix that starts as noise its seed. An inherited one keeps its parent's noise, since
// the rows that were only read are not stored. `previous` may be null.
absl::Status SettleNoise(const pb::JobSpec* previous, pb::JobSpec& job);

// Records the matrices of the columns that tonight's input lacks.
void NoteMatricesOfAbsent(const pb::JobSpec& previous, pb::InputSpec& input);

}  // namespace nightjar
