// Whether the machines could hold a job's tables on another number of servers, and when the tables
// need that. journal/resize.md has the reasons.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

// ShapeForResize, on the machines that report and stay.
pb::JobShape ShapeOnServers(const Cluster& cluster, uint32_t servers);

// Whether the machines that report have room for the tables, as measured, on this many servers.
bool HasRoomOnServers(const Cluster& cluster, uint32_t servers);

// Whether every disk could keep the job's replicas while those of the resized job write their first
// snapshots. This errs towards no.
bool HasDiskForBoth(const Cluster& cluster, uint32_t servers);

// More servers, if the tables are about to outgrow every placement of the present ones, and the
// machines could hold much larger tables on that many. Otherwise 0.
uint32_t ServersForGrowth(const Cluster& cluster);

}  // namespace nightjar
