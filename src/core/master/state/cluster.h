// A constant view of all that the master knows: what it has decided, and what it has heard.
#pragma once

#include <absl/functional/function_ref.h>

#include "core/master/state/observations.h"
#include "core/master/state/state_store.h"
#include "core/protocol/control.h"
#include "core/protocol/shard_map.h"
#include "core/protocol/worker_range.h"

namespace nightjar {

// An empty task, at attempt 0, if the state is from before it was numbered.
const pb::TaskState& TaskIn(const pb::MasterState& state, TaskIndex id);
const pb::AttemptState& AttemptIn(const pb::MasterState& state, Slot slot);
inline bool IsHomeless(const pb::AttemptState& attempt) {
  return !attempt.has_machine() && !attempt.vacant();
}
inline bool MayLaunch(const pb::AttemptState& attempt) {
  return attempt.has_machine() && !attempt.needs_fence();
}

using Members = google::protobuf::RepeatedPtrField<pb::Member>;
bool Contains(const Members& members, const pb::Member& member);

inline std::pair<uint64_t, uint64_t> Rank(const pb::LogPosition& position) {
  return {position.term(), position.index()};
}
inline bool MayCommit(const pb::ShardConfig& config) {
  return config.in_sync_size() >= 2 && !config.on_hold();
}

// The shard has committed nothing without that attempt of the disk's server.
bool WasNeededToCommit(const pb::ShardState& shard, const pb::ReplicaDisk& disk,
                       AttemptNumber attempt);

// Why an attempt is to end.
struct Verdict {
  pb::Replacement::Cause cause;
  std::string detail;
  bool certain = false;  // The process is known to be gone.
  Duration stalled{};    // For how long it reported without getting anywhere, if that is the cause.
  std::optional<ServerId> cut_from;  // The server that it could not reach.
  bool in_export = false;            // That is where it stalled.
  bool never_ran = false;            // Its machine could not start the program.
  bool out_of_memory = false;
  bool timed_out = false;   // By a custom worker's limits: see judgement/step_timeout.h.
  bool cuts_start = false;  // Likewise, but by comparison with other starts.
  bool may_return = false;  // Its machine may only be paused, or cut off.
};

// Nothing can be changed through it. StateEditor has the transitions.
struct Cluster {
  Cluster(MasterSetup setup, StateStore& store, const Observations& observations);

  const pb::MasterState& saved() const { return *saved_state; }
  bool ending() const { return HasEnded(draft.summary().state()); }
  pb::JobStatus::State phase() const { return draft.summary().state(); }
  // Every shard has shown that it is no newer than the store. Until then, nothing is decided that
  // a newer store might have decided differently.
  bool StoreIsTrusted() const;

  const pb::TaskState& task(TaskIndex id) const { return draft.tasks(static_cast<int>(id)); }
  const pb::ServerState& server(ServerId id) const { return draft.servers(static_cast<int>(id)); }
  const pb::ShardState& shard(ShardId id) const { return draft.shards(static_cast<int>(id)); }
  const pb::ShardConfig& config(ShardId id) const { return shard(id).config(); }
  const pb::TaskState& saved_task(TaskIndex id) const { return TaskIn(saved(), id); }
  const pb::ShardConfig& saved_config(ShardId id) const {
    return saved().shards(static_cast<int>(id)).config();
  }
  const pb::AttemptState& attempt(Slot slot) const { return AttemptIn(draft, slot); }
  const ProcessView& view(Slot slot) const;
  const MachineView* MachineOf(Slot slot) const;
  std::string HostOf(Slot slot) const;

  // Some attempt is placed there, and has not been set aside.
  bool HasWork(const MachineView& machine) const;
  // The time since its last report, less what its interval excuses.
  Duration Silence(const Contact& contact) const {
    return clock.Since(contact.last_heard) - contact.slack;
  }
  // Its reports are arriving on time.
  bool Responsive(const Contact& contact) const;
  // Its last report also says how it is now. If reports are seldom, that is so only for a moment.
  bool IsFresh(const Contact& contact) const;
  // A queue may have built up at the master since the machine last reported. So its next report
  // is known to be missing only once a later call to another has been answered, and no
  // frame of its own is under way.
  bool MayBeQueued(const MachineView& machine) const;
  pb::Member Newest(ServerId server) const;
  // Two different servers do, and it is not a local cluster's only one.
  bool ShareMachine(ServerId a, ServerId b) const;
  // The server's newest attempt is kept out of the shard: see ReplicaDisk.withdrawn_attempt.
  bool IsWithdrawn(ShardId id, ServerId server) const;
  // The server's newest attempt is in sync or withdrawn, so nothing was committed without it.
  bool HoldsAllCommits(ShardId id, ServerId server) const;
  // By the server's last report, the shard's commit bound proves its disk.
  bool MeetsCommitBound(ShardId id, ServerId server) const;
  bool HasFailed(ShardId id, ServerId server) const;
  // The disk was copied from its server's newest attempt: see ReplicaDisk.stopped_attempt.
  bool ShowsStop(const pb::ReplicaDisk& disk) const {
    return disk.stopped_attempt() == attempt(Slot::Server(disk.server())).number();
  }
  // This attempt is the server's newest.
  bool IsCurrent(const pb::Member& member) const;
  // From the newest attempt of that server, or null.
  const pb::ReplicaReport* ReplicaOf(ShardId shard, ServerId server) const;
  // From the shard's primary, provided that it knows of its term; else null.
  const pb::ReplicaReport* PrimaryReport(ShardId shard) const;
  // Its primary could commit, and has lately had neither steps nor reads.
  bool IsIdle(ShardId shard) const;
  Route RouteTo(Slot slot) const;
  // To the saved primary, once it has had the placement. Until then its `agent` is 0.
  Route RouteToPrimary(ShardId shard) const;
  // The attempt is the newest, is not set aside, and its replica of the shard has not failed.
  bool Usable(ShardId shard, const pb::Member& member) const;
  // The primary's report, if it was made in the shard's current epoch; else null.
  const pb::ReplicaReport* ReportInEpoch(ShardId shard) const;
  // The shard's in-sync replicas on other servers, counting only those that report on time, and
  // have done so since `heard_since`.
  uint32_t OthersInSync(ServerId server, ShardId shard, Moment heard_since = {}) const;
  // The same if the shard counts on this server. Otherwise the job's number of replicas.
  uint32_t ReplicasWithout(ServerId server, ShardId shard, Moment heard_since = {}) const;
  // The fewest over all its shards.
  uint32_t ReplicasWithout(ServerId server, Moment heard_since = {}) const;

  const pb::JobShape job;
  const ShardMap map{job};
  const std::string description;
  const WorkPlan plan;
  const bool resumed;
  const uint32_t expected_agents;
  const uint32_t reports_per_second;
  const ContinuationPolicy continuation;
  const std::string own_agent;
  const SavedState saved_state;
  const pb::MasterState& draft;
  const Observations& observed;
  const ListeningClock& clock = observed.clock;
  const std::vector<Slot>& slots = observed.slots;
  const std::vector<MachineView>& machines = observed.machines;
  const std::vector<WorkerView>& workers = observed.workers;
  const std::vector<ServerView>& servers = observed.servers;
  const std::vector<ShardView>& shards = observed.shards;
};

inline uint64_t GrantCount(const pb::TaskState& task) {
  return task.first_sequence() + static_cast<uint64_t>(task.splits_size());
}

// How far the shards have been told to take the task's join, and how far all are known to have.
inline pb::JoinStage StageOrdered(const pb::TaskState& task) {
  return task.stage() == pb::ALIGNING ? pb::JOINED : task.stage();
}
inline pb::JoinStage StageCommitted(const pb::TaskState& task) {
  if (task.stage() == pb::JOINED) return pb::JOINED;
  return task.stage() == pb::ALIGNING ? pb::HELD : pb::NUMBERED;
}
inline bool HasLeft(const pb::TaskState& task) { return task.leaving() && task.done(); }
// Over all epochs.
inline uint64_t SplitsOfJob(const Cluster& cluster) {
  return cluster.plan.splits.size() * std::max(cluster.job.epochs(), 1U);
}
inline uint64_t UngrantedSplits(const Cluster& cluster) {
  return SplitsOfJob(cluster) - cluster.draft.next_split() + cluster.draft.returned_splits_size();
}

// Each of the server's shards has two other replicas in sync, and so commits without it.
bool CanSpare(const Cluster& cluster, ServerId server);
// The server is set aside or withdrawn, so its peers no longer expect to hear from it.
bool IsLeftOut(const Cluster& cluster, ServerId server);
// Whether any in-sync replica of the shard reports on time, and has not failed.
bool AnyMemberReports(const Cluster& cluster, ShardId shard);

// Too few in-sync replicas are known to have a snapshot of their own, in place of JobShape.base.
bool NeedsBase(const Cluster& cluster, ShardId shard);
// Some server on the same machine has lately been unable to use --out.
bool LacksOut(const Cluster& cluster, ServerId server);

// Some shard has just one replica that reports, and no saved bound by which its disk would do.
bool RestsOnLastReplica(const Cluster& cluster);
// The disk's server is placed on its machine.
bool AtHome(const Cluster& cluster, const pb::ReplicaDisk& disk);
// The disk's machine reports, and still has the files.
bool AtHand(const Cluster& cluster, const pb::ReplicaDisk& disk);
// How many of the shard's in-sync disks pass the test. Twins count as one, since one is a copy of
// the other, whatever that lacked.
int CountDistinctDisks(const Cluster& cluster, ShardId shard,
                       absl::FunctionRef<bool(const pb::ReplicaDisk&)> passes);
// Whether the shard lists a twin of this disk that passes the test.
bool AnyTwin(const Cluster& cluster, ShardId shard, const pb::ReplicaDisk& disk,
             absl::FunctionRef<bool(const pb::ReplicaDisk&)> passes);
// How many of the shard's in-sync disks are at hand.
int DisksAtHand(const Cluster& cluster, ShardId shard);

// For a job that has made some progress.
inline double RowsLeft(const pb::JobStatus& summary) {
  return static_cast<double>(summary.rows_trained()) * (1 / summary.progress() - 1);
}

}  // namespace nightjar
