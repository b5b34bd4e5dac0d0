// How hard it is for a server to keep up on a virtual machine whose host gives time to others.
// See journal/leads-follow-steal.md.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

// The work of a server that leads a second shard, as a multiple of its usual work.
constexpr double kTwoLeads = 1.5;
// A server with one lead begins to hold up the job once its threads get under 0.4 of their time.
constexpr double kMostStrain = 2.5;

// The share of the time that the machine lately got when it wanted to run. 1 if that is not known.
double ShareOfItsTime(const MachineView& machine);

// The server's work if it led `more_leads` further shards, over its machine's share. That is 1 with
// one lead on a machine that loses no time.
double Strain(const Cluster& cluster, ServerId server, int more_leads = 0);

inline bool IsStrained(const Cluster& cluster, ServerId server) {
  return Strain(cluster, server) > kMostStrain;
}

}  // namespace nightjar
