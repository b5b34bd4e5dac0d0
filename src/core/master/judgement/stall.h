// Reads from the reports what each process is busy with, and for how long that has shown no
// progress.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

struct Stall {
  enum Activity {
    kStarting,
    kReading,
    kStep,
    kScoring,
    kComparing,
    kLoading,
    kSync,
    kFollowing,
    kExport,
    kActivities
  };
  Activity activity;
  Duration lasted;
};

// For a worker that has yet to report. While it waits to be started, or
// shares a core, the progress of its neighbours' starts is its own.
Moment StartCountsFrom(const Cluster& cluster, TaskIndex id);

// What this attempt is doing by itself, and for how long it has been at it.
std::optional<Stall> StallOf(const Cluster& cluster, Slot slot);

// Its disk has lately finished a write, though slowly.
bool WritesSlowly(const ServerView& server, Duration lately = kOneFault);
// It has lately finished no slow write, and none is overdue.
bool HasQuickDisk(const ServerView& server);

// The server's export had already stalled when another was last cut off as hung, and still does.
bool OutlastsCutExport(const Cluster& cluster, ServerId server);

// The shard's export would end sooner at a replica that is free. Either it waits behind one that
// outlasts a cut, or it does so itself although the export that was cut off has been redone.
bool ExportShouldMove(const Cluster& cluster, ShardId shard);

// For a verdict, as in "it had received no input".
const char* Describe(Stall::Activity activity);

}  // namespace nightjar
