// When the master gives a lost shard up, so that a continuation can take over from the job.
//
// Giving up discards acknowledged updates, although their disks may yet return. So the master waits
// for longer than any pause that the job must survive, and for as long as a continuation would have
// no room. docs/reference/continuations.md has the rules, and journal/continuations.md the reasons.
#pragma once

#include "core/master/state/state_editor.h"

namespace nightjar {

// The job's machines that do not report, in order, without those that had left it before the shard
// went down. Every machine that the shard waits for is among them. If they were most of the
// machines, those that have come back stay listed.
std::vector<MachineId> MachinesSilentWith(const Cluster& cluster, ShardId shard);

// How long the shard's machines may stay silent before a continuation takes over.
Duration PatienceWithLostShard(const Cluster& cluster, ShardId shard);

// Whether a continuation may take over from the job.
bool MayGiveUp(const Cluster& cluster);

// Fails the job, whose shard has lost its updates. A job that may be continued waits instead while
// the continuation would have no room, or storage does not answer for its save point.
void GiveUp(StateEditor& state, const std::string& cause);

// Ends the job, whose newest save point resizes it, so that a continuation starts from that.
void YieldToResizedJob(StateEditor& state, const std::string& cause, bool keeps_replicas);

// Fails the job. If it has never opened, and the job from before its resize has kept its replicas,
// that one goes on.
void FailOrFallBack(StateEditor& state, const std::string& cause);

// Gives up if the save point that the job starts from is damaged, so that a continuation starts
// from the one before. Returns false from then on, and the job must do nothing else.
bool ReviewBase(StateEditor& state);

// For status: a clause that says what a continuation still waits for, if anything.
std::string DescribeDelay(const Cluster& cluster);
// For status: a sentence that says what happens if the shard's machines stay away.
std::string DescribeOutlook(const Cluster& cluster, ShardId shard);

}  // namespace nightjar
