// How many weights a model that hashes its features gets, on its first night and on later ones.
#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

uint64_t DefaultWeights(const ModelRequest& request, uint32_t replicas);

// Sets when the rows of a model's first matrix expire: as the user or the parent says.
void SetExpiry(const ModelRequest& request, pb::MatrixSpec& matrix);

// The last step in shaping a job's hashed matrices. Sets when their weights expire, and on a warm
// start grows those that are too small.
void RenewTable(const ModelRequest& request, pb::JobSpec& job);

// Gives the matrices whose rows have stamps their day and their age: see MatrixSpec.
void SettleAges(const ModelRequest& request, pb::JobSpec& job);

}  // namespace nightjar
