#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// --model deep.
const ModelKind& DeepKind();

inline constexpr char kEmbeddingsName[] = "embeddings";  // Of its one table.

// The width of a new series' embeddings, unless the user names one.
uint32_t DefaultEmbeddingWidth(const pb::InputSpec& input);

// The min_count and the expected size of the job's last matrix, which embeds the ids of `sample`.
void PlanAdmission(const ModelRequest& request, const Rows& sample, std::optional<uint32_t> named,
                   pb::JobSpec& job);

float DefaultLayerRate(pb::MatrixSpec::Rule rule);
// The rule, the rate and its schedule, for a layer or a PyTorch module's parameter.
void SetLayerOptimizer(const ModelRequest& request, const pb::JobSpec& job, pb::MatrixSpec& matrix);

// How many rows may be between a read of the network and the update that they make.
uint64_t NetworkRowsInFlight(const ModelRequest& request, const pb::JobSpec& job);

// What a row's embeddings take in a reply, if no other row has its ids.
uint64_t PulledBytesOfRow(const ModelRequest& request);

}  // namespace nightjar
