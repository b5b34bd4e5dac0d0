#include "core/master/safety/recovery.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "core/master/reporting/status.h"
#include "core/master/safety/ending.h"
#include "core/master/safety/giving_up.h"

namespace nightjar {
namespace {

// The replica's report, once it has read its disk and refuses every earlier primary. Else null.
const pb::ReplicaReport* SettledReplica(const Cluster& cluster, ShardId shard, ServerId server) {
  const pb::ReplicaReport* replica = cluster.ReplicaOf(shard, server);
  const bool settled = replica != nullptr && cluster.Responsive(cluster.servers[server]) &&
                       replica->state() != pb::ReplicaReport::LOADING &&
                       replica->state() != pb::ReplicaReport::FAILED &&
                       replica->epoch() >= cluster.shard(shard).down_epoch();
  return settled ? replica : nullptr;
}

// A failed read may pass, so the disk is given a moment before the others go on without it.
bool StaysUnreadable(const Cluster& cluster, ShardId shard, ServerId server) {
  const pb::ReplicaReport* replica = cluster.ReplicaOf(shard, server);
  return replica != nullptr && replica->unreadable() &&
         replica->epoch() >= cluster.shard(shard).down_epoch() &&
         cluster.Responsive(cluster.servers[server]) &&
         cluster.clock.Since(cluster.servers[server].first_heard) >= kAbsentDiskGrace;
}

// Names something that the store or a worker knows to be committed, and that the replica lacks.
std::optional<std::string> FindShortfall(const Cluster& cluster, const pb::ReplicaReport& replica) {
  if (auto lack = FindLackOfTasks(cluster.job, cluster.draft, replica.marks(),
                                  cluster.shards[replica.shard()].witnessed)) {
    return lack;
  }
  const uint64_t committed = cluster.shard(replica.shard()).commit_index();
  if (replica.last().index() < committed) return absl::StrCat("its log through entry ", committed);
  return std::nullopt;
}

// A disk that was rolled back, or lost its last entries, looks like a whole one. So it is trusted
// without a second disk only if nothing can have been committed beyond its end.
bool ProvenWhole(const Cluster& cluster, const pb::ReplicaReport& replica) {
  const pb::ShardState& state = cluster.shard(replica.shard());
  return (state.has_commit_bound() && Rank(replica.last()) >= Rank(state.commit_bound())) ||
         std::cmp_equal(std::ranges::count_if(replica.marks(), &pb::TaskMark::retired),
                        cluster.workers.size());
}

// A withdrawn server has run ever since it was in sync, so its memory holds all that was committed,
// whatever has happened to its disk. It may lead the shard itself. Its log cannot prove another
// replica whole, since an earlier primary may yet commit more with its help.
std::optional<ServerId> WithdrawnReplica(const Cluster& cluster, ShardId shard) {
  for (const ServerId server : cluster.map.ServersOf(shard)) {
    if (cluster.IsWithdrawn(shard, server) && SettledReplica(cluster, shard, server)) return server;
  }
  return std::nullopt;
}

// What has become of the disks of the shard's last in-sync set, which held everything committed.
struct Census {
  int with_data = 0;         // Disks that have been read, and are not known to lack anything.
  int coming = 0;            // Disks whose servers are reading them, or are about to.
  int stuck = 0;             // Disks on machines that report, which no server can read for now.
  bool has_arrival = false;  // The machine of such a disk has only just come back.
  std::string unreadable;    // The error of a disk whose server runs, but cannot read it.
  std::vector<std::string> absent;        // The other disks that have not been read, by name.
  Duration absent_for = Duration::max();  // The shortest silence of those disks' machines.
  std::string failure;  // Why the server of such a disk keeps failing, if its machine reports.
  std::optional<Duration> away_for;  // The shortest silence of the machines that do not report.

  // Whether only a silent machine, if any, could save the shard. A disk that is full or cannot be
  // read is not lost: the user may mend it, and a continuation would delete it.
  bool IsLost() const { return coming == 0 && (away_for ? NeedsSilentMachine() : stuck == 0); }
  bool NeedsSilentMachine() const { return away_for && with_data + coming + stuck < 2; }

  std::string Awaited() const {
    return absl::StrCat("the disk of ", absl::StrJoin(absent, " or "),
                        failure.empty() ? "" : " (" + failure + ")");
  }
};

// The disk has been read, and is not known to lack anything.
bool HasData(const Cluster& cluster, ShardId shard, const pb::ReplicaDisk& disk) {
  const pb::ReplicaReport* replica = SettledReplica(cluster, shard, disk.server());
  // An empty log is a lost disk, unless no worker has yet been let in. So is a short one.
  return AtHome(cluster, disk) && replica != nullptr &&
         (replica->last().index() > 0 || !cluster.draft.opened()) &&
         !FindShortfall(cluster, *replica);
}

// Takes a disk off the shard's list if it is short or unreadable and has a twin at hand. Its server
// then moves to the twin, which the shard waits for as it would have for this disk.
void ForgetBadDisksWithTwins(StateEditor& state, ShardId shard) {
  const Cluster& cluster = state.view();
  const auto at_hand = [&](const pb::ReplicaDisk& disk) { return AtHand(cluster, disk); };
  for (int place = cluster.shard(shard).in_sync_disks_size() - 1; place >= 0; --place) {
    const pb::ReplicaDisk& disk = cluster.shard(shard).in_sync_disks(place);
    if (!AtHome(cluster, disk) || !AnyTwin(cluster, shard, disk, at_hand)) continue;
    const bool is_bad = SettledReplica(cluster, shard, disk.server()) != nullptr
                            ? !HasData(cluster, shard, disk)
                            : StaysUnreadable(cluster, shard, disk.server());
    if (is_bad) state.ForgetDisk(shard, place);
  }
}

// A server that has failed or fallen silent may be kept for the sake of another shard. It will then
// not read this shard's disk.
bool WillReadDisk(const Cluster& cluster, ShardId shard, ServerId id) {
  const ServerView& server = cluster.servers[id];
  // While the shard names a primary, even a silent one, a replica that cannot load waits for that
  // primary's snapshot, and never fails.
  if (const pb::ReplicaReport* replica = cluster.ReplicaOf(shard, id);
      replica != nullptr && cluster.config(shard).has_primary() &&
      (!replica->error().empty() || cluster.clock.Since(server.first_heard) >= kGoneForGood)) {
    return false;
  }
  return cluster.attempt(Slot::Server(id)).crashes() == 0 && !cluster.HasFailed(shard, id) &&
         !(server.heard && cluster.clock.Since(server.last_heard) >= kLastReplicaLimit);
}

// A server runs in one place, so at most one of its twins counts as having data.
Census CountDisks(const Cluster& cluster, ShardId shard) {
  const auto has_data = [&](const pb::ReplicaDisk& disk) { return HasData(cluster, shard, disk); };
  Census census;
  for (const pb::ReplicaDisk& disk : cluster.shard(shard).in_sync_disks()) {
    if (AnyTwin(cluster, shard, disk, has_data)) continue;
    const MachineView& machine = cluster.machines[disk.machine()];
    if (AtHome(cluster, disk) && SettledReplica(cluster, shard, disk.server()) != nullptr) {
      census.with_data += has_data(disk) ? 1 : 0;
    } else if (AtHome(cluster, disk) && StaysUnreadable(cluster, shard, disk.server())) {
      ++census.stuck;
      census.unreadable = cluster.ReplicaOf(shard, disk.server())->error();
    } else if (cluster.Responsive(machine) && !machine.HasDisk(disk.server())) {
      continue;
    } else if (AtHome(cluster, disk) && cluster.Responsive(machine) &&
               WillReadDisk(cluster, shard, disk.server())) {
      ++census.coming;
    } else {
      if (census.failure.empty() && cluster.Responsive(machine)) {
        census.failure = LastFailure(cluster, Slot::Server(disk.server()));
      }
      const Duration silence = cluster.clock.Since(machine.last_heard);
      census.absent_for = std::min(census.absent_for, silence);
      if (cluster.Responsive(machine)) {
        ++census.stuck;
        census.has_arrival |= cluster.clock.Since(machine.steady_since) < kAbsentDiskGrace;
      } else {
        census.away_for = std::min(census.away_for.value_or(silence), silence);
      }
      census.absent.push_back(
          absl::StrCat("server ", disk.server(), " on ",
                       cluster.draft.machines(static_cast<int>(disk.machine())).host()));
    }
  }
  return census;
}

std::optional<ServerId> LongestLog(const Cluster& cluster, ShardId shard) {
  std::optional<ServerId> best;
  std::pair<uint64_t, uint64_t> longest;
  for (const ServerId server : cluster.map.ServersOf(shard)) {
    const pb::ReplicaReport* replica = SettledReplica(cluster, shard, server);
    if (replica == nullptr) continue;
    if (!best || Rank(replica->last()) > longest) {
      best = server;
      longest = Rank(replica->last());
    }
  }
  return best;
}

bool WitnessesHeard(const Cluster& cluster, ShardId shard) {
  return std::ranges::all_of(cluster.workers, [&](const WorkerView& worker) {
    return !cluster.Responsive(worker) || worker.last_heard > cluster.shards[shard].down_since;
  });
}

// Two down shards may need the same server on different machines. The second cannot read its
// disks until the first recovers, so do not wait for its report.
bool OtherShardsHeard(const Cluster& cluster) {
  const auto heard = [](const ShardView& view) { return view.heard || view.yields; };
  return cluster.StoreIsTrusted() || std::ranges::all_of(cluster.shards, heard);
}

// Returns whether a replica is proven to hold everything committed, so that it will lead.
bool ChooseLeader(StateEditor& state, ShardId shard, const Census& census) {
  const Cluster& cluster = state.view();
  const ShardView& view = cluster.shards[shard];
  const auto wait = [&](std::string why) {
    state.SetRecovery(shard, {std::move(why), {}});
    return false;
  };
  const auto awaited = [&] {
    return census.Awaited() + (census.IsLost() ? ". " + DescribeOutlook(cluster, shard) : "");
  };
  const std::optional<ServerId> withdrawn = WithdrawnReplica(cluster, shard);
  const std::optional<ServerId> best = withdrawn ? withdrawn : LongestLog(cluster, shard);
  if (!best && census.coming == 0 && !census.unreadable.empty()) return wait(census.unreadable);
  if (!best || census.coming > 0) {
    return wait(census.coming > 0 || census.absent.empty() ? "its copies are reading their disks"
                                                           : "it waits for " + awaited());
  }
  const Moment known_since = std::max(view.down_since, cluster.servers[*best].first_heard);
  const bool grace_over = cluster.clock.Since(known_since) >= kAbsentDiskGrace;
  const pb::ReplicaReport& replica = *cluster.ReplicaOf(shard, *best);
  const auto shortfall = FindShortfall(cluster, replica);
  // An absent disk may hold acknowledged steps that nobody else remembers, and no wait disproves
  // that. Two disks check each other. Until workers are let in, there are no steps.
  const bool enough_disks = census.with_data >= (cluster.draft.opened() ? 2 : 1);
  const bool waited = grace_over || census.absent_for >= kAbsentDiskGrace;
  const bool vouched = census.absent.empty() || (enough_disks && waited) ||
                       ProvenWhole(cluster, replica) || withdrawn;
  if (!shortfall && vouched) {
    NJ_CHECK(replica.epoch() >= cluster.shard(shard).down_epoch());
    NJ_CHECK(replica.last().index() >= cluster.shard(shard).commit_index());
    state.NoteShardHeard(shard);
    const int disks = cluster.shard(shard).in_sync_disks_size();
    const bool witnesses_matter = census.with_data < disks;
    // The wait for the other shards has an end, as their disks may need these servers to move.
    const bool ready = grace_over || (OtherShardsHeard(cluster) &&
                                      (!witnesses_matter || WitnessesHeard(cluster, shard)));
    state.SetRecovery(shard, {"its copies are being compared", ready ? best : std::nullopt});
    return true;
  }
  const std::string lack = shortfall      ? "no copy at hand has " + *shortfall
                           : enough_disks ? "another copy may be newer"
                                          : "one disk alone may be out of date";
  if (!census.absent.empty()) return wait(absl::StrCat(lack, ", so it waits for ", awaited()));
  if (!census.unreadable.empty()) return wait(absl::StrCat(lack, ": ", census.unreadable));
  // Every disk is back and none qualifies, so no wait can help.
  GiveUp(state, absl::StrCat("all copies of shard ", shard, " are gone: ", lack));
  return wait(absl::StrCat(lack, ", and a continuation takes over", DescribeDelay(cluster)));
}

// The two disks cannot be read at once: they need one server in two places, or peers in one.
bool Compete(const Cluster& cluster, const pb::ReplicaDisk& a, const pb::ReplicaDisk& b) {
  const bool clash = a.machine() != b.machine()
                         ? a.server() == b.server()
                         : cluster.map.ArePeers(a.server(), b.server()) &&
                               !cluster.map.PeersMayShare(a.server()) &&
                               !cluster.machines[a.machine()].report.whole_cluster();
  return clash && AtHand(cluster, a) && AtHand(cluster, b);
}

// Two down shards could each hold one disk that the other needs, and wait for ever. So the one that
// went down later lets the other recover first.
bool MustYield(const Cluster& cluster, ShardId shard) {
  const auto turn = [&](ShardId id) { return std::pair(cluster.shards[id].down_since, id); };
  for (ShardId other = 0; other < cluster.shards.size(); ++other) {
    if (cluster.config(other).has_primary() || turn(other) >= turn(shard)) continue;
    for (const pb::ReplicaDisk& mine : cluster.shard(shard).in_sync_disks()) {
      for (const pb::ReplicaDisk& theirs : cluster.shard(other).in_sync_disks()) {
        if (Compete(cluster, mine, theirs)) return true;
      }
    }
  }
  return false;
}

std::string DescribeLoss(const Cluster& cluster, ShardId shard, const Census& census,
                         Duration waited) {
  const std::string limit = absl::StrCat(Seconds(waited), " s");
  if (!census.unreadable.empty()) {
    return absl::StrCat("shard ", shard, " has no readable copy that is up to date, after ", limit,
                        ": ", census.unreadable);
  }
  if (DisksAtHand(cluster, shard) == 0 || census.absent.empty()) {
    return absl::StrCat("all copies of shard ", shard, " are gone: none came back within ", limit);
  }
  return absl::StrCat("shard ", shard, " has no disk that is known to be up to date, after ", limit,
                      " of waiting for ", census.Awaited());
}

bool SomeShardNeedsSilentMachine(const Cluster& cluster) {
  for (ShardId shard = 0; shard < cluster.shards.size(); ++shard) {
    if (!AnyMemberReports(cluster, shard) && CountDisks(cluster, shard).NeedsSilentMachine()) {
      return true;
    }
  }
  return false;
}

// For a shard of which no replica is at hand that could lead it.
void EndWaitIfDue(StateEditor& state, ShardId shard) {
  const Cluster& cluster = state.view();
  const Census census = CountDisks(cluster, shard);
  // The wait may have been over for long, for want of room. A disk that returns is still read.
  if (census.coming > 0) return state.NoteShardPresent(shard);
  const Duration waited = cluster.clock.Since(cluster.shards[shard].last_present);
  // Each awaited machine gets the whole time, also one that fell silent after the others. For
  // machines that this master has never heard, the wait of the masters before it counts too.
  const bool heard_one = census.away_for && *census.away_for < cluster.clock.now();
  const Duration all_away_for = heard_one ? std::min(waited, *census.away_for) : waited;
  // A new master has yet to hear most machines, so it adds none to the silent ones.
  const auto& known = cluster.shard(shard).silent_machines();
  state.NoteShardAwaited(shard, census.has_arrival ? Duration{} : all_away_for,
                         cluster.clock.now() < kStallLimit
                             ? std::vector<MachineId>(known.begin(), known.end())
                             : MachinesSilentWith(cluster, shard));
  if (census.has_arrival) return;
  // This master may be the deaf one, so it first lets another machine have a turn. And however long
  // its predecessors have waited, it listens for a while itself.
  if (census.away_for && !cluster.observed.has_shown_doubt) return;
  // A disk that is back may prove whole, but is compared only once the silent replicas have been
  // given up. That verdict takes time, however short the user's wait is.
  const bool awaits_verdict =
      cluster.config(shard).has_primary() && EnoughDisksAreBack(cluster, shard);
  const Duration for_verdict = awaits_verdict ? kPromise : Duration{};
  if (cluster.clock.now() < kOneFault + for_verdict) return;
  if (MayGiveUp(cluster) && census.IsLost()) {
    const Duration patience = PatienceWithLostShard(cluster, shard);
    if (all_away_for < patience + for_verdict) return;
    return GiveUp(state, DescribeLoss(cluster, shard, census, patience));
  }
  const Duration limit = std::max(kGoneForGood, cluster.continuation.after.value_or(kGoneForGood));
  if (waited < limit) return;
  // This shard's disks may be unread only because their servers are kept on silent machines, as the
  // last replicas of another shard. That shard's wait ends in a continuation.
  if (MayGiveUp(cluster) && SomeShardNeedsSilentMachine(cluster)) return;
  const std::string cause = DescribeLoss(cluster, shard, census, limit);
  census.IsLost() ? GiveUp(state, cause) : state.Fail(cause);
}

}  // namespace

std::optional<std::string> FindLackOfTasks(
    const pb::JobShape& job, const pb::MasterState& state,
    const google::protobuf::RepeatedPtrField<pb::TaskMark>& ledger,
    std::span<const uint64_t> witnessed) {
  std::vector<const pb::TaskMark*> marks(state.tasks_size(), &pb::TaskMark::default_instance());
  for (const pb::TaskMark& mark : ledger) {
    if (mark.task() < marks.size()) marks[mark.task()] = &mark;
  }
  for (TaskIndex id = 0; id < marks.size(); ++id) {
    const pb::TaskState& task = TaskIn(state, id);
    const pb::AttemptState& attempt = task.attempt();
    const AttemptNumber fenced = attempt.needs_fence() ? attempt.shown() : attempt.number();
    if (marks[id]->steps() < std::max(task.steps(), witnessed.empty() ? 0 : witnessed[id]) ||
        std::max(marks[id]->attempt(), 1U) < fenced || (task.retired() && !marks[id]->retired())) {
      return absl::StrCat("all saved steps of task ", id);
    }
    const bool is_numbered = id < LeastWorkers(job) || marks[id]->attempt() > 0;
    if (IsBefore(is_numbered ? marks[id]->stage() : pb::NUMBERED, StageCommitted(task))) {
      return absl::StrCat("the first clocks of task ", id);
    }
  }
  return std::nullopt;
}

// Every commit needs each replica that is in sync or withdrawn. So any of them bounds the commits
// with its report, provided that it can have helped with none since.
void UpdateCommitBound(StateEditor& state, ShardId shard) {
  const Cluster& cluster = state.view();
  const pb::ShardConfig& config = cluster.config(shard);
  const pb::ReplicaReport* lone =
      config.in_sync_size() == 1 ? cluster.ReportInEpoch(shard) : nullptr;
  for (const ServerId server : cluster.map.ServersOf(shard)) {
    const pb::ReplicaReport* replica = cluster.ReplicaOf(shard, server);
    if (replica == nullptr || !replica->has_commit_limit()) continue;
    // This replica refuses the primaries of earlier terms, and this term's has committed nothing.
    const bool is_in_barren_term =
        lone != nullptr && !lone->serving() && replica->epoch() >= config.term();
    if ((replica == lone || is_in_barren_term || cluster.HasFailed(shard, server)) &&
        cluster.HoldsAllCommits(shard, server)) {
      state.LowerCommitBound(shard, replica->commit_limit());
    }
  }
  // A dead server cannot report its last synced entry. Its agent keeps that position, and the next
  // attempt reports it.
  for (const pb::ReplicaDisk& disk : cluster.shard(shard).in_sync_disks()) {
    const pb::ReplicaReport* heir = cluster.ReplicaOf(shard, disk.server());
    if (heir == nullptr || !heir->has_predecessor()) continue;
    if (WasNeededToCommit(cluster.shard(shard), disk, heir->predecessor().attempt())) {
      state.LowerCommitBound(shard, heir->predecessor().position());
    }
  }
}

void ReviewRecovery(StateEditor& state, ShardId shard) {
  const Cluster& cluster = state.view();
  state.SetYields(shard, !cluster.config(shard).has_primary() && MustYield(cluster, shard));
  bool present = cluster.shard(shard).in_sync_disks().empty() || AnyMemberReports(cluster, shard);
  if (!cluster.config(shard).has_primary()) {
    ForgetBadDisksWithTwins(state, shard);
    present |= ChooseLeader(state, shard, CountDisks(cluster, shard));
  }
  present ? state.NoteShardPresent(shard) : EndWaitIfDue(state, shard);
}

}  // namespace nightjar
