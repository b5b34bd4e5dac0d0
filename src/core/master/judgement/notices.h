// How long a shard has left when all its machines have notice, and whether a copy to another
// machine will be done by then. See journal/notices.md.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

// When the last of the shard's in-sync replicas will go. Nothing if one of them is on a machine
// without notice, or if none reports.
std::optional<Moment> EndOfNotice(const Cluster& cluster, ShardId shard);

// One of the shard's in-sync replicas is on a machine that reports, and has no notice.
bool HasReplicaThatStays(const Cluster& cluster, ShardId shard);

// Of the machines that report and can run a master, the one whose notice ends last. Null if one of
// them has no notice.
const MachineView* LastMachineForMasters(const Cluster& cluster);

// How much longer the server needs to catch up, at its pace so far. Nothing if it is being sent
// nothing, or if it is too early to tell.
std::optional<Duration> TimeToCatchUp(const Cluster& cluster, ServerId server);

// A shard of the server has only replicas with notice, and they will clearly go before it has
// caught up.
bool CopyOutlastsNotice(const Cluster& cluster, ServerId server);

// The bytes a second at which the machine has lately taken a copy that would outlast a notice.
// Nothing if it has taken none.
std::optional<double> PaceOfLateCopy(const Cluster& cluster, const MachineView& machine);
// No late copy there has been slower than that.
inline bool MayCopyAt(const Cluster& cluster, const MachineView& machine, double pace) {
  return PaceOfLateCopy(cluster, machine).value_or(pace) >= pace;
}

}  // namespace nightjar
