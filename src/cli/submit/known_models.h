// Answers the gate's questions about the kinds of model, which the gate's own layer cannot see.
#pragma once

#include "learn/models/model_kind.h"
#include "registry/gate/gate.h"

namespace nightjar {

inline constexpr KnownModels kKnownModels = {
    .score_type = [](const pb::JobSpec& job) { return KindOf(job.model()).traits().score; },
    .accepts = [](const pb::JobSpec& job) { return KindOf(job.model()).Accepts(job); }};

}  // namespace nightjar
