// Rare paths. A batch of seeds proves little about one that none of them reached.
#pragma once

#include <array>
#include <bitset>
#include <map>
#include <set>

#include "core/protocol/control.pb.h"

namespace nightjar::sim {

enum class Probe {
  kTaskJoinedLate,  // Those before kStepRedone are only for elastic jobs.
  kHoldsDiffered,
  kJoinerReplaced,
  kJoinerDropped,
  kSplitsReturned,
  kLeaverRedidStep,
  kLeaverResumedInSpan,
  kStepRedone,
  kZombiePushed,
  kSupersededRefusal,
  kNotPrimaryRefusal,
  kReadParked,
  kReplyStoodIn,
  kReadDeferred,
  kCommitBlocked,
  kEmptyStep,
  kSeekingStep,
  kIdAdmitted,
  kIdsNumbered,
  kIdsNumberedAfterDelta,
  kResumedInSpan,
  kSlowStepRedone,
  kRedoCrossedSpans,
  kSavePointMade,
  kUnevenSavePoint,
  kSavePointInSpan,
  kCutDropped,
  kPartOutlastedLead,
  kSnapshotTaken,
  kSnapshotRestored,
  kSnapshotStreamed,
  kDeltaTaken,
  kDeltaRestored,
  kDeltasChained,
  kCheckpointWanted,
  kDeltaStreamed,
  kJoinerCaughtUp,
  kShardDown,
  kCopyFailed,
  kCrashInDiskWork,
  kServerMoved,
  kServerCameBack,
  kServerOutgrewMachine,
  kMasterDeposed,
  kPartExportedAgain,
  kPublishedAgain,
  kStoppedWithReason,
  kShardStranded,
  kBackupDropped,   // Only where replicas are spread.
  kJobsSideBySide,  // From here on, only with two jobs.
  kJobSuspended,
  kSchedulerLost,
  kSettledDespiteDamage,  // From here on, only with lasting damage.
  kNoWorkingPlacement,
  kContinued,  // From here on, mostly where rings are lost.
  kContinuedAgain,
  kContinuedInExport,
  kContinuedFromSavePoint,
  kLostWhileLoading,
  kMissingSavePointSkipped,
  kDamagedBaseGivenUp,
  kStruckInSwap,
  kChainSpent,
  kResizedUp,  // From here on, only where jobs are resized.
  kResizedDown,
  kResizedAgain,
  kResizedInSpan,
  kResizedAfterLoss,
  kResizeDropped,
  kSpoiltPartFound,
  kFellBack,
  kResizeUndone,
  kContinuedAfterResize,
  kCount,
};

constexpr std::array<const char*, static_cast<size_t>(Probe::kCount)> kProbeNames = {
    "a task joined after training had begun",
    "two shards held a new task at different clocks",
    "a task's attempt was replaced while the task joined",
    "a task was retired before it had joined",
    "a leaving task gave splits back",
    "a leaving task redid a half-pushed step",
    "a leaving task resumed inside a span",
    "a half-pushed step was redone",
    "a superseded worker pushed",
    "a worker was refused as superseded",
    "a worker was refused by a former primary",
    "a read waited at the bound",
    "an earlier reply stood in for a late one",
    "a read was too large to park",
    "a worker had too many unsaved steps",
    "a worker ticked with nothing to read",
    "a worker ticked while it sought its place in a split",
    "an id earned a row in an embedding table",
    "the log named rows of an embedding table by number",
    "it did so to a replica that had restored a delta",
    "a worker resumed inside a span",
    "a half-pushed slow step was redone",
    "the steps to redo crossed a span's end",
    "a save point was made",
    "one part of a save point lacked a step of another",
    "a save point was cut inside a span",
    "a cut was dropped",
    "a save point has a part whose maker had handed over its lead",
    "a snapshot was taken",
    "a snapshot was restored",
    "a snapshot was streamed to a copy",
    "a delta was taken",
    "a delta was restored",
    "a delta was restored over another",
    "a copy was asked for a checkpoint of its log",
    "a delta was streamed to a copy that kept its disk",
    "a joiner caught up",
    "a shard had no primary",
    "a copy's disk failed",
    "a server died inside disk work",
    "a server moved to another machine",
    "a server left all its shards, and was back in sync as the same process",
    "a server left a machine that it was outgrowing",
    "a master found itself deposed",
    "a part was exported twice",
    "a model was published twice",
    "a job stopped or waited after losing saved state",
    "a job failed because a shard's second disk was destroyed",
    "a stalled backup was named",
    "two jobs trained side by side",
    "a job was suspended for the other",
    "the scheduler was killed or paused",
    "a damaged job trained for 30 s without a replacement",
    "damage left no working placement",
    "a continuation took over",
    "a continuation was continued",
    "a job gave up during its export",
    "a continuation started from a save point",
    "a ring was lost while a continuation loaded its save point",
    "a save point that lacked a file was passed over",
    "a continuation gave up its damaged save point",
    "a master was killed or paused as it started a continuation",
    "a job lost a shard after the last continuation",
    "a job got more servers",
    "a job got fewer servers",
    "a resized job was resized again",
    "a job was resized inside a span",
    "a continuation made the resize that was asked of its predecessor",
    "a try at a resize was dropped",
    "a part of a resize could not be read back",
    "a resized job could not load, and the old one went on",
    "damage to a save point undid a resize",
    "a resized job lost a ring, and kept its number of servers",
};

class Probes {
 public:
  void Hit(Probe probe, bool reached = true) {
    if (reached) reached_.set(static_cast<size_t>(probe));
  }
  // Notes the paths that a delivered message gives away.
  void See(const pb::Control& message);
  void SeeNamedSavePoint(uint32_t number);
  bool Reached(size_t probe) const { return reached_[probe]; }

 private:
  std::bitset<kProbeNames.size()> reached_;
  std::set<std::pair<uint32_t, uint32_t>> left_out_;  // Servers and attempts.
  std::map<uint32_t, uint64_t> held_at_;              // By task: the first answer.
  // By cut and shard: whether a backup was the first to report the part as done.
  std::map<std::pair<uint32_t, uint32_t>, bool> done_by_backup_;
};

}  // namespace nightjar::sim
