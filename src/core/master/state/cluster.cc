#include "core/master/state/cluster.h"

#include <algorithm>
#include <utility>

namespace nightjar {

const pb::TaskState& TaskIn(const pb::MasterState& state, TaskIndex id) {
  return std::cmp_less(id.value(), state.tasks_size()) ? state.tasks(static_cast<int>(id))
                                                       : pb::TaskState::default_instance();
}

const pb::AttemptState& AttemptIn(const pb::MasterState& state, Slot slot) {
  const int index = static_cast<int>(slot.id);
  return slot.is_server() ? state.servers(index).attempt() : TaskIn(state, slot.id).attempt();
}

bool Contains(const Members& members, const pb::Member& member) {
  return std::find(members.begin(), members.end(), member) != members.end();
}

bool WasNeededToCommit(const pb::ShardState& shard, const pb::ReplicaDisk& disk,
                       AttemptNumber attempt) {
  pb::Member member;
  member.set_server(disk.server());
  member.set_attempt(attempt);
  return MayCommit(shard.config()) ? Contains(shard.config().in_sync(), member)
                                   : attempt == disk.withdrawn_attempt();
}

Cluster::Cluster(MasterSetup setup, StateStore& store, const Observations& observations)
    : job(std::move(setup.job)),
      description(std::move(setup.description)),
      plan(std::move(setup.plan)),
      resumed(setup.saved.has_value()),
      expected_agents(setup.agents),
      reports_per_second(setup.reports_per_second),
      continuation(std::move(setup.continuation)),
      own_agent(std::move(setup.agent)),
      saved_state(store.saved()),
      draft(store.draft()),
      observed(observations) {}

bool Cluster::StoreIsTrusted() const {
  return !resumed || std::ranges::all_of(shards, &ShardView::heard);
}

const ProcessView& Cluster::view(Slot slot) const {
  if (slot.is_server()) return servers[slot.id];
  return workers[slot.id];
}

const MachineView* Cluster::MachineOf(Slot slot) const {
  return attempt(slot).has_machine() ? &machines[attempt(slot).machine()] : nullptr;
}

std::string Cluster::HostOf(Slot slot) const {
  if (!attempt(slot).has_machine()) return "";
  return draft.machines(static_cast<int>(attempt(slot).machine())).host();
}

bool Cluster::HasWork(const MachineView& machine) const {
  return machine.workers > 0 ||
         std::ranges::any_of(machine.servers, [&](ServerId id) { return !servers[id].set_aside; });
}

bool Cluster::Responsive(const Contact& contact) const {
  return contact.connection != 0 && Silence(contact) <= clock.overdue();
}

bool Cluster::IsFresh(const Contact& contact) const {
  return contact.connection != 0 && clock.Since(contact.last_heard) <= clock.overdue();
}

bool Cluster::MayBeQueued(const MachineView& machine) const {
  if (clock.now() < machine.held_up_until) return true;
  const Moment due = machine.last_heard + machine.slack + clock.report_interval();
  return clock.now() >= due + kWitnessedLimit / 2 &&
         observed.last_call_answered < due + kWitnessedLimit / 2;
}

pb::Member Cluster::Newest(ServerId server) const {
  pb::Member member;
  member.set_server(server);
  member.set_attempt(attempt(Slot::Server(server)).number());
  return member;
}

bool Cluster::IsCurrent(const pb::Member& member) const {
  return member.server() < map.servers() &&
         attempt(Slot::Server(member.server())).number() == member.attempt();
}

const pb::ReplicaReport* Cluster::ReplicaOf(ShardId shard, ServerId server) const {
  for (const pb::ReplicaReport& replica : servers[server].report.replicas()) {
    if (replica.shard() == shard) return &replica;
  }
  return nullptr;
}

const pb::ReplicaReport* Cluster::PrimaryReport(ShardId shard) const {
  const pb::ShardConfig& current = config(shard);
  if (!current.has_primary() || !IsCurrent(current.primary())) return nullptr;
  const pb::ReplicaReport* replica = ReplicaOf(shard, current.primary().server());
  const bool leads = replica != nullptr && replica->state() == pb::ReplicaReport::PRIMARY &&
                     replica->epoch() >= current.term();
  return leads ? replica : nullptr;
}

bool Cluster::IsIdle(ShardId shard) const {
  if (PrimaryReport(shard) == nullptr || !shards[shard].calm_since) return false;
  const ServerView& primary = servers[config(shard).primary().server()];
  return primary.last_heard - shards[shard].active >= clock.overdue();
}

Route Cluster::RouteTo(Slot slot) const {
  return {view(slot).connection, slot.Process(attempt(slot).number())};
}

Route Cluster::RouteToPrimary(ShardId shard) const {
  const pb::ShardConfig& current = saved_config(shard);
  if (!current.has_primary() || !IsCurrent(current.primary())) return {};
  const Slot primary = Slot::Server(current.primary().server());
  return view(primary).greeted_on == view(primary).connection ? RouteTo(primary) : Route();
}

bool Cluster::ShareMachine(ServerId a, ServerId b) const {
  const MachineView* machine = MachineOf(Slot::Server(a));
  return a != b && machine != nullptr && machine == MachineOf(Slot::Server(b)) &&
         !machine->report.whole_cluster();
}

bool Cluster::IsWithdrawn(ShardId id, ServerId server) const {
  return std::ranges::any_of(shard(id).in_sync_disks(), [&](const pb::ReplicaDisk& disk) {
    return disk.server() == server &&
           disk.withdrawn_attempt() == attempt(Slot::Server(server)).number();
  });
}

bool Cluster::HoldsAllCommits(ShardId id, ServerId server) const {
  return Contains(config(id).in_sync(), Newest(server)) || IsWithdrawn(id, server);
}

bool Cluster::MeetsCommitBound(ShardId id, ServerId server) const {
  const pb::ReplicaReport* replica = ReplicaOf(id, server);
  return shard(id).has_commit_bound() && replica != nullptr &&
         Rank(replica->commit_limit()) >= Rank(shard(id).commit_bound());
}

bool Cluster::HasFailed(ShardId id, ServerId server) const {
  const pb::ReplicaReport* replica = ReplicaOf(id, server);
  return replica != nullptr && replica->state() == pb::ReplicaReport::FAILED;
}

bool Cluster::Usable(ShardId shard, const pb::Member& member) const {
  return IsCurrent(member) && !servers[member.server()].set_aside &&
         !HasFailed(shard, member.server());
}

const pb::ReplicaReport* Cluster::ReportInEpoch(ShardId shard) const {
  const pb::ReplicaReport* report = PrimaryReport(shard);
  return report != nullptr && report->epoch() == config(shard).epoch() ? report : nullptr;
}

uint32_t Cluster::OthersInSync(ServerId server, ShardId shard, Moment heard_since) const {
  return std::ranges::count_if(config(shard).in_sync(), [&](const pb::Member& member) {
    const ServerView& other = servers[member.server()];
    return member.server() != server && Usable(shard, member) && Responsive(other) &&
           !IsWithdrawn(shard, member.server()) && other.last_heard >= heard_since;
  });
}

uint32_t Cluster::ReplicasWithout(ServerId server, ShardId shard, Moment heard_since) const {
  const pb::Member member = Newest(server);
  const bool counted_on = Contains(config(shard).in_sync(), member) && Usable(shard, member);
  return counted_on ? OthersInSync(server, shard, heard_since) : job.replicas();
}

uint32_t Cluster::ReplicasWithout(ServerId server, Moment heard_since) const {
  uint32_t fewest = job.replicas();
  for (const ShardId shard : map.ShardsOf(server)) {
    fewest = std::min(fewest, ReplicasWithout(server, shard, heard_since));
  }
  return fewest;
}

bool CanSpare(const Cluster& cluster, ServerId server) {
  return std::ranges::all_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    return std::ranges::count_if(cluster.config(shard).in_sync(), [&](const pb::Member& member) {
             return member.server() != server && cluster.IsCurrent(member);
           }) >= 2;
  });
}

bool IsLeftOut(const Cluster& cluster, ServerId server) {
  const auto is_withdrawn = [&](ShardId shard) { return cluster.IsWithdrawn(shard, server); };
  return cluster.servers[server].set_aside ||
         std::ranges::any_of(cluster.map.ShardsOf(server), is_withdrawn);
}

bool AnyMemberReports(const Cluster& cluster, ShardId shard) {
  const Members& in_sync = cluster.config(shard).in_sync();
  return std::any_of(in_sync.begin(), in_sync.end(), [&](const pb::Member& member) {
    return cluster.Usable(shard, member) && cluster.Responsive(cluster.servers[member.server()]);
  });
}

// Two are as many as a commit needs. A third may have a slow disk, and can get its state from them.
bool NeedsBase(const Cluster& cluster, ShardId shard) {
  const auto has_snapshot = [&](const pb::Member& member) {
    const pb::ReplicaReport* replica = cluster.ReplicaOf(shard, member.server());
    return replica != nullptr && replica->has_last() && !replica->needs_base();
  };
  return std::ranges::count_if(cluster.config(shard).in_sync(), has_snapshot) < 2;
}

bool LacksOut(const Cluster& cluster, ServerId server) {
  const MachineView* machine = cluster.MachineOf(Slot::Server(server));
  return machine != nullptr && std::ranges::any_of(machine->servers, [&](ServerId id) {
           return cluster.servers[id].report.lacks_out();
         });
}

bool RestsOnLastReplica(const Cluster& cluster) {
  const auto reports = [&](const pb::Member& member) {
    return cluster.IsCurrent(member) && cluster.Responsive(cluster.servers[member.server()]);
  };
  return cluster.saved().opened() &&
         std::ranges::any_of(cluster.saved().shards(), [&](const pb::ShardState& shard) {
           return !shard.has_commit_bound() &&
                  std::ranges::count_if(shard.config().in_sync(), reports) == 1;
         });
}

bool AtHome(const Cluster& cluster, const pb::ReplicaDisk& disk) {
  return cluster.MachineOf(Slot::Server(disk.server())) == &cluster.machines[disk.machine()];
}

bool AtHand(const Cluster& cluster, const pb::ReplicaDisk& disk) {
  const MachineView& machine = cluster.machines[disk.machine()];
  return cluster.Responsive(machine) && machine.HasDisk(disk.server());
}

int CountDistinctDisks(const Cluster& cluster, ShardId shard,
                       absl::FunctionRef<bool(const pb::ReplicaDisk&)> passes) {
  const auto& disks = cluster.shard(shard).in_sync_disks();
  int count = 0;
  for (auto disk = disks.begin(); disk != disks.end(); ++disk) {
    const auto is_counted_twin = [&](const pb::ReplicaDisk& earlier) {
      return earlier.server() == disk->server() && passes(earlier);
    };
    if (passes(*disk) && std::none_of(disks.begin(), disk, is_counted_twin)) ++count;
  }
  return count;
}

bool AnyTwin(const Cluster& cluster, ShardId shard, const pb::ReplicaDisk& disk,
             absl::FunctionRef<bool(const pb::ReplicaDisk&)> passes) {
  return std::ranges::any_of(cluster.shard(shard).in_sync_disks(), [&](const auto& other) {
    return other.server() == disk.server() && other.machine() != disk.machine() && passes(other);
  });
}

int DisksAtHand(const Cluster& cluster, ShardId shard) {
  const auto at_hand = [&](const pb::ReplicaDisk& disk) { return AtHand(cluster, disk); };
  return CountDistinctDisks(cluster, shard, at_hand);
}

}  // namespace nightjar
