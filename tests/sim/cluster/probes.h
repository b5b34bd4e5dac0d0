// Rare paths. A batch of seeds proves little about one that none of them reached.
#pragma once

#include <array>
#include <bitset>

#include "core/protocol/control.pb.h"

namespace nightjar::sim {

enum class Probe {
  kStepRedone,
  kZombiePushed,
  kSupersededRefusal,
  kNotPrimaryRefusal,
  kReadParked,
  kReadDeferred,
  kCommitBlocked,
  kEmptyStep,
  kSeekingStep,
  kIdAdmitted,
  kResumedInSpan,
  kSlowStepRedone,
  kRedoCrossedSpans,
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
  kMasterDeposed,
  kPartExportedAgain,
  kPublishedAgain,
  kStoppedWithReason,
  kShardStranded,
  kBackupDropped,  // Only where replicas are spread.
  kCount,
};

constexpr std::array<const char*, static_cast<size_t>(Probe::kCount)> kProbeNames = {
    "a half-pushed step was redone",
    "a superseded worker pushed",
    "a worker was refused as superseded",
    "a worker was refused by a former primary",
    "a read waited at the bound",
    "a read was too large to park",
    "a worker had too many unsaved steps",
    "a worker ticked with nothing to read",
    "a worker ticked while it sought its place in a split",
    "an id earned a row in an embedding table",
    "a worker resumed inside a span",
    "a half-pushed slow step was redone",
    "the steps to redo crossed a span's end",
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
    "a master found itself deposed",
    "a part was exported twice",
    "a model was published twice",
    "a job stopped or waited after losing saved state",
    "a job failed because a shard's second disk was destroyed",
    "a stalled backup was named",
};

class Probes {
 public:
  void Hit(Probe probe, bool reached = true) {
    if (reached) reached_.set(static_cast<size_t>(probe));
  }
  // Notes the paths that a delivered message gives away.
  void See(const pb::Control& message);
  bool Reached(size_t probe) const { return reached_[probe]; }

 private:
  std::bitset<kProbeNames.size()> reached_;
};

}  // namespace nightjar::sim
