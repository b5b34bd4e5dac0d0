#include "master/recovery.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "master/status.h"

namespace nightjar {
namespace {

constexpr Duration kAbsentDiskGrace = 8s;
constexpr Duration kGoneForGood = 300s;

// The report of a copy that has read its disk and refuses every earlier primary.
const pb::CopyReport* SettledCopy(const Cluster& cluster, ShardId shard, ServerId server) {
  const pb::CopyReport* copy = cluster.CopyOf(shard, server);
  const bool settled = copy != nullptr && cluster.Responsive(cluster.servers[server]) &&
                       copy->state() != pb::CopyReport::LOADING &&
                       copy->state() != pb::CopyReport::FAILED &&
                       copy->epoch() >= cluster.shard(shard).down_epoch();
  return settled ? copy : nullptr;
}

bool AtHome(const Cluster& cluster, const pb::Holder& holder) {
  return cluster.MachineOf(Slot::Server(holder.server())) == &cluster.machines[holder.machine()];
}

// What the copy lacks of all that is known to have been committed.
std::optional<std::string> FindShortfall(const Cluster& cluster, const pb::CopyReport& copy) {
  std::vector<const pb::TaskMark*> marks(cluster.workers.size(), &pb::TaskMark::default_instance());
  for (const pb::TaskMark& mark : copy.marks()) {
    if (mark.task() < marks.size()) marks[mark.task()] = &mark;
  }
  for (TaskIndex id = 0; id < marks.size(); ++id) {
    const pb::TaskState& task = cluster.task(id);
    const pb::AttemptState& attempt = task.attempt();
    const AttemptNumber fenced = attempt.needs_fence() ? attempt.shown() : attempt.number();
    if (marks[id]->steps() < std::max(task.steps(), cluster.shards[copy.shard()].witnessed[id]) ||
        std::max(marks[id]->attempt(), 1U) < fenced || (task.retired() && !marks[id]->retired())) {
      return absl::StrCat("all saved steps of task ", id);
    }
  }
  const uint64_t committed = cluster.shard(copy.shard()).committed();
  if (copy.last().index() < committed) return absl::StrCat("its log through entry ", committed);
  return std::nullopt;
}

// A copy that is in sync alone can commit nothing, so what it holds bounds all that ever was.
// This sees every configuration before the next replaces it, so no ceiling outlives a second copy.
void UpdateCeiling(Cluster& cluster, ShardId shard) {
  pb::ShardState& state = cluster.shard(shard);
  if (state.config().in_sync_size() >= 2) {
    state.set_shared_term(state.config().term());
    return state.clear_ceiling();
  }
  const pb::CopyReport* copy = cluster.PrimaryReport(shard);
  if (state.has_ceiling() || copy == nullptr || copy->epoch() != state.config().epoch()) return;
  const uint64_t opening_entry = copy->last().term() > state.shared_term() ? 1 : 0;
  state.set_ceiling(copy->serving() ? copy->committed() : copy->last().index() - opening_entry);
  cluster.store.SaveSoon();
}

std::pair<uint64_t, uint64_t> Rank(const pb::CopyReport& copy) {
  return {copy.last().term(), copy.last().index()};
}

// A disk that was rolled back, or lost its last entries, looks like a whole one. It needs no other
// to vouch for it only if nothing can have been committed beyond its end.
bool ProvenWhole(const Cluster& cluster, const pb::CopyReport& copy) {
  const pb::ShardState& state = cluster.shard(copy.shard());
  return (state.has_ceiling() && Rank(copy) >= std::pair(state.shared_term(), state.ceiling())) ||
         std::cmp_equal(std::ranges::count_if(copy.marks(), &pb::TaskMark::retired),
                        cluster.workers.size());
}

// What has become of the disks that held everything committed.
struct Census {
  int with_data = 0;
  int coming = 0;  // Its machine is here, and it has not been read yet.
  std::vector<std::string> absent;
  Duration absent_for = Duration::max();  // The shortest silence of those disks' machines.
  std::string failure;  // Why one of them, on a machine that reports, cannot be read.

  std::string Awaited() const {
    return absl::StrCat("the disk of ", absl::StrJoin(absent, " or "),
                        failure.empty() ? "" : " (" + failure + ")");
  }
};

Census CountHolders(const Cluster& cluster, ShardId shard) {
  Census census;
  for (const pb::Holder& holder : cluster.shard(shard).holders()) {
    const MachineView& machine = cluster.machines[holder.machine()];
    const pb::CopyReport* copy = SettledCopy(cluster, shard, holder.server());
    if (AtHome(cluster, holder) && copy != nullptr) {
      // An empty log is a lost disk, unless no worker has yet been let in. So is a short one.
      const bool lost =
          (copy->last().index() == 0 && cluster.draft.opened()) || FindShortfall(cluster, *copy);
      census.with_data += lost ? 0 : 1;
    } else if (cluster.Responsive(machine) && !machine.HasDisk(holder.server())) {
      continue;
    } else if (AtHome(cluster, holder) && cluster.Responsive(machine) &&
               cluster.attempt(Slot::Server(holder.server())).crashes() == 0) {
      ++census.coming;
    } else {
      if (census.failure.empty() && cluster.Responsive(machine)) {
        census.failure = LastFailure(cluster, Slot::Server(holder.server()));
      }
      census.absent_for = std::min(census.absent_for, cluster.clock.Since(machine.last_heard));
      census.absent.push_back(
          absl::StrCat("server ", holder.server(), " on ",
                       cluster.draft.machines(static_cast<int>(holder.machine())).host()));
    }
  }
  return census;
}

std::optional<ServerId> LongestLog(const Cluster& cluster, ShardId shard) {
  std::optional<ServerId> best;
  std::pair<uint64_t, uint64_t> longest;
  for (const ServerId server : cluster.map.ServersOf(shard)) {
    const pb::CopyReport* copy = SettledCopy(cluster, shard, server);
    if (copy == nullptr) continue;
    if (!best || Rank(*copy) > longest) {
      best = server;
      longest = Rank(*copy);
    }
  }
  return best;
}

bool WitnessesHeard(const Cluster& cluster, ShardId shard) {
  return std::ranges::all_of(cluster.workers, [&](const WorkerView& worker) {
    return !cluster.Responsive(worker) || worker.last_heard > cluster.shards[shard].down_since;
  });
}

// A shard that yields cannot be heard before the one that it yields to has recovered.
bool OtherShardsHeard(const Cluster& cluster) {
  const auto heard = [](const ShardView& view) { return view.heard || view.yields; };
  return cluster.StoreIsTrusted() || std::ranges::all_of(cluster.shards, heard);
}

bool AnyMemberReports(const Cluster& cluster, ShardId shard) {
  const Members& in_sync = cluster.config(shard).in_sync();
  return std::any_of(in_sync.begin(), in_sync.end(), [&](const pb::Member& member) {
    return cluster.IsCurrent(member) && cluster.Responsive(cluster.servers[member.server()]);
  });
}

void ChooseLeader(Cluster& cluster, ShardId shard, const Census& census) {
  ShardView& view = cluster.shards[shard];
  const std::optional<ServerId> best = LongestLog(cluster, shard);
  view.recovered.reset();
  if (!best || census.coming > 0) {
    view.obstacle = census.coming > 0 || census.absent.empty()
                        ? "its copies are reading their disks"
                        : "it waits for " + census.Awaited();
    return;
  }
  const Moment candidate_since = std::max(view.down_since, cluster.servers[*best].first_heard);
  const bool grace_over = cluster.clock.Since(candidate_since) >= kAbsentDiskGrace;
  const pb::CopyReport& candidate = *cluster.CopyOf(shard, *best);
  const auto shortfall = FindShortfall(cluster, candidate);
  // An absent disk may hold acknowledged steps that nobody else remembers, and no wait disproves
  // that. Two disks check each other. Until workers are let in, there are no steps.
  const bool enough_disks = census.with_data >= (cluster.draft.opened() ? 2 : 1);
  const bool waited = grace_over || census.absent_for >= kAbsentDiskGrace;
  const bool vouched =
      census.absent.empty() || (enough_disks && waited) || ProvenWhole(cluster, candidate);
  if (!shortfall && vouched) {
    view.heard = true;
    view.obstacle = "its copies are being compared";
    const int holders = cluster.shard(shard).holders_size();
    const bool witnesses_matter = census.with_data < holders;
    // It cannot wait for ever for the other shards: their disks may need these servers to move.
    if (grace_over ||
        (OtherShardsHeard(cluster) && (!witnesses_matter || WitnessesHeard(cluster, shard)))) {
      view.recovered = best;
    }
    return;
  }
  const std::string lack = shortfall      ? "no copy at hand has " + *shortfall
                           : enough_disks ? "another copy may be newer"
                                          : "one disk alone may be out of date";
  if (census.absent.empty()) {
    return cluster.Fail(absl::StrCat("all copies of shard ", shard, " are gone: ", lack));
  }
  view.obstacle = absl::StrCat(lack, ", so it waits for ", census.Awaited());
}

bool AtHand(const Cluster& cluster, const pb::Holder& holder) {
  const MachineView& machine = cluster.machines[holder.machine()];
  return cluster.Responsive(machine) && machine.HasDisk(holder.server());
}

// The two disks cannot be read at once: they need one server in two places, or peers in one.
bool Compete(const Cluster& cluster, const pb::Holder& a, const pb::Holder& b) {
  const bool clash = a.machine() != b.machine()
                         ? a.server() == b.server()
                         : cluster.map.ArePeers(a.server(), b.server()) &&
                               !cluster.machines[a.machine()].report.whole_cluster();
  return clash && AtHand(cluster, a) && AtHand(cluster, b);
}

// Shards that each held one disk and waited for a second would wait for ever, so they take turns.
bool MustYield(const Cluster& cluster, ShardId shard) {
  const auto turn = [&](ShardId id) { return std::pair(cluster.shards[id].down_since, id); };
  for (ShardId other = 0; other < cluster.shards.size(); ++other) {
    if (cluster.config(other).has_primary() || turn(other) >= turn(shard)) continue;
    for (const pb::Holder& mine : cluster.shard(shard).holders()) {
      for (const pb::Holder& theirs : cluster.shard(other).holders()) {
        if (Compete(cluster, mine, theirs)) return true;
      }
    }
  }
  return false;
}

int DisksAtHand(const Cluster& cluster, ShardId shard) {
  const auto at_hand = [&](const pb::Holder& holder) { return AtHand(cluster, holder); };
  return static_cast<int>(std::ranges::count_if(cluster.shard(shard).holders(), at_hand));
}

void GiveUp(Cluster& cluster, ShardId shard) {
  const Census census = CountHolders(cluster, shard);
  const std::string limit = absl::StrCat(Seconds(kGoneForGood), " s");
  if (DisksAtHand(cluster, shard) == 0 || census.absent.empty()) {
    return cluster.Fail(
        absl::StrCat("all copies of shard ", shard, " are gone: none came back within ", limit));
  }
  cluster.Fail(absl::StrCat("shard ", shard, " has no disk that is known to be up to date, after ",
                            limit, " of waiting for ", census.Awaited()));
}

// Whether the disks at hand could lead the shard without its silent copies.
bool EnoughDisksAreBack(const Cluster& cluster, ShardId shard) {
  const pb::ShardState& state = cluster.shard(shard);
  const auto is_back = [&](const pb::Holder& holder) {
    return cluster.Responsive(cluster.machines[holder.machine()]);
  };
  const auto restarted = [&](const pb::Holder& holder) {
    return is_back(holder) && !Contains(state.config().in_sync(), cluster.Newest(holder.server()));
  };
  const bool one_may_do = state.has_ceiling() || !cluster.draft.opened() ||
                          std::ranges::all_of(cluster.draft.tasks(), &pb::TaskState::done) ||
                          std::ranges::all_of(state.holders(), is_back);
  return std::ranges::any_of(state.holders(), restarted) &&
         (one_may_do || DisksAtHand(cluster, shard) >= 2);
}

}  // namespace

void ReviewRecovery(Cluster& cluster, ShardId shard) {
  UpdateCeiling(cluster, shard);
  ShardView& view = cluster.shards[shard];
  view.yields = !cluster.config(shard).has_primary() && MustYield(cluster, shard);
  bool present = cluster.shard(shard).holders().empty() || AnyMemberReports(cluster, shard);
  if (!cluster.config(shard).has_primary()) {
    const Census census = CountHolders(cluster, shard);
    ChooseLeader(cluster, shard, census);
    present |= census.coming > 0;
  }
  if (present) view.last_present = cluster.clock.now();
  if (cluster.clock.Since(view.last_present) >= kGoneForGood) GiveUp(cluster, shard);
}

bool AnotherHolderIsBack(const Cluster& cluster, ServerId server) {
  for (const ShardId shard : cluster.map.ShardsOf(server)) {
    const Members& in_sync = cluster.config(shard).in_sync();
    if (!Contains(in_sync, cluster.Newest(server)) || AnyMemberReports(cluster, shard)) continue;
    if (cluster.shard(shard).holders().empty() || EnoughDisksAreBack(cluster, shard)) return true;
  }
  return false;
}

}  // namespace nightjar
