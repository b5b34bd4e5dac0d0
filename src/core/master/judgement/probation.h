// Which slow servers their shards do without for now. See core/replica/probation.h.
//
// A server's shards share its link and its disk, and every step needs every shard. So a server is
// put on probation in all its shards, and stays there until it carries the job in all of them.
#pragma once

#include "core/master/judgement/pace.h"
#include "core/master/judgement/replacement.h"
#include "core/master/state/cluster.h"

namespace nightjar {

// In any of its shards.
bool IsOnProbation(const Cluster& cluster, ServerId server);
// The laggard is a server that would soon be put on probation, so its successor starts there.
bool IsNearProbation(const Cluster& cluster, const Laggard& laggard);
// There are grounds for probation, but one of the server's shards cannot do without it.
bool IsTooSlowButNeeded(const Cluster& cluster, ServerId server);
// Each of the server's shards would keep two replicas in sync without it, and not too many of the
// job's shards would then have only two.
bool MayGoOnProbation(const Cluster& cluster, ServerId server);
// Why `member` is to be on probation in the shard's next configuration, if it is, given the
// replicas that would otherwise be in sync there.
std::optional<std::string> GroundsForProbation(const Cluster& cluster, ShardId shard,
                                               const pb::Member& member, const Members& in_sync);
// Moves a server whose probation does not end, or whose shards stand still for a second slow
// server.
std::optional<Decision> MoveAfterProbation(const Cluster& cluster, ServerId server);

}  // namespace nightjar
