// A shard's primary writes its parts of save points and of the model. If no machine of the shard
// can use --out, as when they came up before their share, one of its servers tries another machine.
#pragma once

#include "core/master/judgement/preference.h"

namespace nightjar {

// Nothing if some machine of the shard may have --out, or if no other is left to try.
std::optional<Move> MoveTowardsOut(const Arrangement& arrangement, ServerChooser& chooser,
                                   ShardId shard);

// Some replica other than the primary may yet be able to write to --out.
bool AnotherMachineMayExport(const Cluster& cluster, ShardId shard);

}  // namespace nightjar
