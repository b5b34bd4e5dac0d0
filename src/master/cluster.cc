#include "master/cluster.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

namespace nightjar {
namespace {

// Reports that come faster than usual make no machine more punctual.
Duration ReportInterval(const pb::JobSpec& job) {
  return std::max<Duration>(Millis(job.report_interval_ms()), 500ms);
}

}  // namespace

std::string Slot::Name() const { return absl::StrCat(is_server() ? "server " : "task ", id); }

pb::ProcessId Slot::Process(AttemptNumber attempt) const {
  pb::ProcessId process;
  process.set_role(role);
  process.set_id(id);
  process.set_attempt(attempt);
  return process;
}

void CpuUse::Observe(Moment now, double cpu_seconds) {
  constexpr double kMemorySeconds = 10;
  const double used = cpu_seconds - std::exchange(total_cpu_seconds_, cpu_seconds);
  const std::optional<Moment> before = std::exchange(observed_, now);
  if (!before) return;
  const double elapsed = Seconds(now - *before);
  const double kept = kMemorySeconds / (kMemorySeconds + elapsed);
  cpu_seconds_ = (cpu_seconds_ + used) * kept;
  seconds_ = (seconds_ + elapsed) * kept;
}

std::optional<double> CpuUse::cores() const {
  return measured() && cpu_seconds_ > 0 ? std::optional(cpu_seconds_ / seconds_) : std::nullopt;
}

bool MachineView::HasDisk(ServerId server) const {
  const auto& disks = report.server_disks();
  return std::find(disks.begin(), disks.end(), server) != disks.end();
}

const pb::AttemptState& AttemptIn(const pb::MasterState& state, Slot slot) {
  const int index = static_cast<int>(slot.id);
  return slot.is_server() ? state.servers(index).attempt() : state.tasks(index).attempt();
}

bool Contains(const Members& members, const pb::Member& member) {
  return std::find(members.begin(), members.end(), member) != members.end();
}

Cluster::Cluster(MasterSetup setup, pb::MasterState state, Network& network, MasterHost& host)
    : job(std::move(setup.job)),
      plan(std::move(setup.plan)),
      resumed(setup.saved.has_value()),
      network(network),
      store(std::move(state), host),
      draft(store.draft()),
      clock(ReportInterval(job)),
      machines(static_cast<size_t>(draft.machines_size())),
      workers(job.workers()),
      servers(job.servers()),
      shards(map.shards()) {
  for (ServerId id = 0; id < job.servers(); ++id) slots.push_back(Slot::Server(id));
  for (TaskIndex id = 0; id < job.workers(); ++id) slots.push_back(Slot::Worker(id));
  for (const Slot slot : slots) {
    if (!attempt(slot).has_machine()) continue;
    MachineView& machine = machines[attempt(slot).machine()];
    if (slot.is_server()) machine.servers.push_back(slot.id);
    if (!slot.is_server()) ++machine.workers;
  }
  for (ShardView& shard : shards) shard.witnessed.resize(job.workers());
}

void Cluster::End(pb::JobStatus::State state, const std::string& explanation) {
  if (ending() || draft.publishing()) return;
  summary().set_state(state);
  summary().set_explanation(explanation);
  store.SaveSoon();
}

void Cluster::FailOutdated(const std::string& evidence) {
  if (ending() || draft.publishing()) return;
  draft.set_outdated(true);
  Fail(absl::StrCat("the store is older than the servers' state (", evidence,
                    "); restore the newest store, or start a new job"));
}

bool Cluster::StoreIsTrusted() const {
  return !resumed || std::ranges::all_of(shards, &ShardView::heard);
}

pb::AttemptState& Cluster::attempt(Slot slot) {
  return *(slot.is_server() ? server(slot.id).mutable_attempt() : task(slot.id).mutable_attempt());
}

ProcessView& Cluster::view(Slot slot) {
  if (slot.is_server()) return servers[slot.id];
  return workers[slot.id];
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

bool Cluster::Responsive(const Contact& contact) const {
  return contact.connection != 0 && clock.Since(contact.last_heard) <= clock.overdue();
}

pb::Member Cluster::Newest(ServerId server) const {
  pb::Member member;
  member.set_server(server);
  member.set_attempt(attempt(Slot::Server(server)).number());
  return member;
}

bool Cluster::IsCurrent(const pb::Member& member) const {
  return member.server() < job.servers() &&
         attempt(Slot::Server(member.server())).number() == member.attempt();
}

const pb::CopyReport* Cluster::CopyOf(ShardId shard, ServerId server) const {
  for (const pb::CopyReport& copy : servers[server].report.copies()) {
    if (copy.shard() == shard) return &copy;
  }
  return nullptr;
}

const pb::CopyReport* Cluster::PrimaryReport(ShardId shard) const {
  const pb::ShardConfig& current = config(shard);
  if (!current.has_primary() || !IsCurrent(current.primary())) return nullptr;
  const pb::CopyReport* copy = CopyOf(shard, current.primary().server());
  const bool leads = copy != nullptr && copy->state() == pb::CopyReport::PRIMARY &&
                     copy->epoch() >= current.term();
  return leads ? copy : nullptr;
}

ConnectionId Cluster::PrimaryConnection(ShardId shard) const {
  const pb::ShardConfig& current = saved_config(shard);
  if (!current.has_primary() || !IsCurrent(current.primary())) return 0;
  const ServerView& primary = servers[current.primary().server()];
  return primary.greeted_on == primary.connection ? primary.connection : 0;
}

}  // namespace nightjar
