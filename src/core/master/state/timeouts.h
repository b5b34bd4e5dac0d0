// How long the master waits before it gives up on something, all derived from one promise.
// docs/reference/liveness.md explains the rule that uses them.
#pragma once

#include "base/time.h"

namespace nightjar {

// Once failures stop, every task advances within this time.
constexpr Duration kPromise = 30s;
// One fault may stall the job for this long, from its start to the successor's first step. So two
// verdicts in a row, and an election before them, still keep the promise.
constexpr Duration kOneFault = kPromise / 3;

// A process that reports, and gets nowhere.

// Where its peers, or its own past, show that it should have finished. The other half of the
// fault's time is for a late report, the fence and the launch.
constexpr Duration kStallLimit = kOneFault / 2;
// Where nothing shows that, or nobody is waiting for it yet: all that is left after another fault.
constexpr Duration kUnprovenStallLimit = kPromise - kOneFault - kStallLimit;
// Once a task has stood still for this long, over whatever faults, only the first limit is left.
constexpr Duration kSeriesLimit = kPromise - kOneFault;
// A worker that does not even compute has this long, whatever one earlier step has taken.
constexpr Duration kIdleLimit = kPromise - kOneFault;
// A write is overdue after so long, and the server's agent is asked to make one like it.
constexpr Duration kOverdueWrite = kStallLimit / 2;
// If that gets through, so should the server's. A disk that wakes from a pause has a backlog.
constexpr Duration kDiskBacklog = kOneFault / 5;
// A process that stays slower than its peers for this long is moved.
constexpr Duration kSlowLimit = kOneFault * 3 / 5;

// Speeds are sampled and moves are planned this often. A machine gets healthy work only once it has
// reported steadily for as long.
constexpr Duration kSurveyInterval = kOneFault / 10;

// A process that does not report. The less the evidence, the longer the wait.

// Its agent sees it stopped, or both have hung up.
constexpr Duration kWitnessedLimit = kOneFault / 20;
// The rest are added to the listening clock's patience.
constexpr Duration kUncorroborated =
    kOneFault / 4;                                // Its agent is silent too; no server misses it.
constexpr Duration kRunning = kOneFault * 2 / 5;  // Its agent sees it run. Twice, if not missed.
constexpr Duration kStartUp = kOneFault;          // It has never reported.
constexpr Duration kMassSilence =
    kPromise * 2 / 5;  // Most machines are silent: the fault may be ours.
// The first packets between two machines can take seconds.
constexpr Duration kNewLink = kOneFault * 3 / 5;
constexpr Duration kFirstContact = kNewLink / 4;  // With a new master.
constexpr Duration kFirstContactPerMachine = 10ms;

// What a busy cluster adds to any of the above.

constexpr Duration kMostLateness = kPromise / 10;  // Of reports. It counts twice.
constexpr Duration kMostCrowding = kPromise * 2 / 5;
constexpr Duration kCrowdingPerProcess = kMostCrowding / 30;  // For each extra process per core.

// A shard that is down to its last replicas.

constexpr Duration kLastReplicaLimit = kOneFault;         // Until a silent or hung one goes.
constexpr Duration kAbsentDiskGrace = kOneFault * 4 / 5;  // Until two disks do without the third.
constexpr Duration kGoneForGood = 10 * kPromise;          // Until the job fails.
// Until a continuation takes over, if that costs little. Machines may pause for 40 s.
constexpr Duration kLongerThanAPause = 2 * kPromise;

// A master that may itself be the fault.

// It hears too few machines to go on. A handover restarts the timing of every verdict, so the
// master first gets the time for two of its own.
constexpr Duration kLongestStranding = 2 * kOneFault;
// A step that it hears of this long after it last heard a shard shows that the shard serves.
constexpr Duration kLatestReportOfStep = kOneFault / 5;
// A verdict on a link needs the master to listen for this long without a break.
constexpr Duration kTimeForVerdict = kOneFault * 3 / 10;
constexpr Duration kLongestDistraction = kOneFault * 6 / 5;  // It has had no such stretch.

// How long new attempts avoid a machine.

constexpr Duration kFirstBackoff = kPromise / 2;  // After a failure there: see Health.
constexpr Duration kLongestBackoff = 10 * kPromise;
constexpr Duration kTroubleLasts = 4 * kFirstBackoff;
constexpr Duration kSlownessLasts = 10 * kPromise;

}  // namespace nightjar
