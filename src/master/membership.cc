#include "master/membership.h"

#include <algorithm>
#include <tuple>

#include "master/placement.h"

namespace nightjar {
namespace {

bool Usable(const Cluster& cluster, ShardId shard, const pb::Member& member) {
  if (!cluster.IsCurrent(member)) return false;
  const pb::CopyReport* copy = cluster.CopyOf(shard, member.server());
  return copy == nullptr || copy->state() != pb::CopyReport::FAILED;
}

bool SameMembers(const Members& a, const Members& b) {
  return std::equal(a.begin(), a.end(), b.begin(), b.end());
}

// What the primary reports counts only in the epoch in which it said so.
const pb::CopyReport* ReportInEpoch(const Cluster& cluster, ShardId shard) {
  const pb::CopyReport* report = cluster.PrimaryReport(shard);
  return report != nullptr && report->epoch() == cluster.config(shard).epoch() ? report : nullptr;
}

// Sorts the newest attempts into those in sync and those that must join, in the order of copies.
pb::ShardConfig NextMembers(const Cluster& cluster, ShardId shard) {
  const pb::ShardConfig& config = cluster.config(shard);
  const pb::CopyReport* report = ReportInEpoch(cluster, shard);
  const std::optional<ServerId>& recovered = cluster.shards[shard].recovered;
  pb::ShardConfig next;
  for (const ServerId server : cluster.map.ServersOf(shard)) {
    const pb::Member member = cluster.Newest(server);
    if (!Usable(cluster, shard, member)) continue;
    const bool caught_up = report != nullptr && Contains(config.joining(), member) &&
                           Contains(report->caught_up(), member);
    const bool in_sync =
        Contains(config.in_sync(), member) || caught_up || recovered == member.server();
    *(in_sync ? next.add_in_sync() : next.add_joining()) = member;
  }
  return next;
}

// Reasons not to let a copy lead, gravest first.
struct Doubts {
  bool silent;
  bool draining;
  bool in_trouble;
  auto rank() const { return std::tuple(silent, draining, in_trouble); }
};

Doubts DoubtsAbout(const Cluster& cluster, const pb::Member& member) {
  const MachineView* machine = cluster.MachineOf(Slot::Server(member.server()));
  return {!cluster.Responsive(cluster.servers[member.server()]),
          machine == nullptr || machine->report.draining(),
          machine != nullptr && InTrouble(cluster, *machine)};
}

const pb::Member& ChoosePrimary(const Cluster& cluster, ShardId shard, const Members& in_sync) {
  const pb::ShardConfig& config = cluster.config(shard);
  const pb::Member& best =
      *std::min_element(in_sync.begin(), in_sync.end(), [&](const auto& a, const auto& b) {
        return DoubtsAbout(cluster, a).rank() < DoubtsAbout(cluster, b).rank();
      });
  if (!config.has_primary() || !Contains(in_sync, config.primary())) return best;

  // A primary that is still in sync hands over only when all is well.
  const pb::CopyReport* report = ReportInEpoch(cluster, shard);
  const pb::CopyReport* heir = cluster.CopyOf(shard, best.server());
  const bool ready = report != nullptr && report->serving() && heir != nullptr &&
                     heir->state() == pb::CopyReport::BACKUP && Contains(config.in_sync(), best) &&
                     !DoubtsAbout(cluster, best).silent && !DoubtsAbout(cluster, best).draining;
  const bool draining = DoubtsAbout(cluster, config.primary()).draining;
  const bool preferred = !DoubtsAbout(cluster, best).in_trouble &&
                         best.server() == cluster.map.PreferredPrimary(shard) &&
                         cluster.draft.summary().state() != pb::JobStatus::EXPORTING;
  return ready && (draining || preferred) ? best : config.primary();
}

// Commits wait for a joiner only in the epoch in which it came close, so a new epoch frees them.
bool JoinerHoldsCommits(const Cluster& cluster, ShardId shard) {
  const pb::CopyReport* report = ReportInEpoch(cluster, shard);
  const pb::ShardConfig& config = cluster.config(shard);
  if (report == nullptr || config.in_sync_size() < 2) return false;
  const Duration waited = std::min(Millis(report->commit_wait_ms()),
                                   cluster.clock.Since(cluster.shards[shard].changed));
  return waited >= cluster.clock.overdue() &&
         std::any_of(report->lagging().begin(), report->lagging().end(),
                     [&](const pb::Member& member) { return Contains(config.joining(), member); });
}

// A set can commit only once every member's address is known.
void RememberHolders(Cluster& cluster, ShardId shard) {
  const Members& in_sync = cluster.config(shard).in_sync();
  const auto reachable = [&](const pb::Member& member) {
    return !cluster.server(member.server()).address().empty();
  };
  if (in_sync.size() < 2 || !std::all_of(in_sync.begin(), in_sync.end(), reachable)) return;
  auto& holders = *cluster.shard(shard).mutable_holders();
  holders.Clear();
  for (const pb::Member& member : in_sync) {
    pb::Holder& holder = *holders.Add();
    holder.set_server(member.server());
    holder.set_machine(cluster.attempt(Slot::Server(member.server())).machine());
  }
}

void Install(Cluster& cluster, ShardId shard, pb::ShardConfig next, bool new_primary) {
  pb::ShardState& state = cluster.shard(shard);
  ShardView& view = cluster.shards[shard];
  next.set_shard(shard);
  next.set_epoch(state.config().epoch() + 1);
  next.set_term(new_primary && next.has_primary() ? next.epoch() : state.config().term());
  if (new_primary) view.calm_since.reset();
  if (new_primary && !next.has_primary()) {
    state.set_down_epoch(next.epoch());
    view.down_since = cluster.clock.now();
  }
  view.changed = cluster.clock.now();
  view.recovered.reset();
  *state.mutable_config() = std::move(next);
  cluster.store.SaveSoon();
}

}  // namespace

void ReviewShard(Cluster& cluster, ShardId shard) {
  const pb::ShardConfig& config = cluster.config(shard);
  pb::ShardConfig next = NextMembers(cluster, shard);
  if (!next.in_sync().empty()) {
    // Leaving the shard to silent copies would gain nothing, and would disqualify the others'
    // disks. An outdated store would reuse epochs, so a resumed job also hears a survivor's first.
    const auto reports = [&](const pb::Member& member) {
      return cluster.Responsive(cluster.servers[member.server()]);
    };
    if (std::none_of(next.in_sync().begin(), next.in_sync().end(), reports) ||
        (cluster.resumed && !cluster.shards[shard].heard)) {
      if (SameMembers(next.in_sync(), config.in_sync())) RememberHolders(cluster, shard);
      return;
    }
    *next.mutable_primary() = ChoosePrimary(cluster, shard, next.in_sync());
  }
  const bool new_primary = !(next.primary() == config.primary());
  if (new_primary || !SameMembers(next.in_sync(), config.in_sync()) ||
      !SameMembers(next.joining(), config.joining()) || JoinerHoldsCommits(cluster, shard)) {
    Install(cluster, shard, std::move(next), new_primary);
  }
  RememberHolders(cluster, shard);
}

uint32_t CopiesWithout(const Cluster& cluster, ServerId server, ShardId shard) {
  uint32_t others = 0;
  bool counted_on = false;
  for (const pb::Member& member : cluster.config(shard).in_sync()) {
    if (!Usable(cluster, shard, member)) continue;
    if (member.server() == server) {
      counted_on = true;
    } else if (cluster.Responsive(cluster.servers[member.server()])) {
      ++others;
    }
  }
  return counted_on ? others : cluster.job.replicas();
}

uint32_t CopiesWithout(const Cluster& cluster, ServerId server) {
  uint32_t fewest = cluster.job.replicas();
  for (const ShardId shard : cluster.map.ShardsOf(server)) {
    fewest = std::min(fewest, CopiesWithout(cluster, server, shard));
  }
  return fewest;
}

}  // namespace nightjar
