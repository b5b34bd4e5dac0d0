#include "core/master/judgement/suspects.h"

#include <algorithm>

#include "core/master/judgement/placement.h"

namespace nightjar {
namespace {

// Machines are often lost together, so the search widens for as long as it finds more.
constexpr double kRollCallsPerLoss = 4;
// So many idle machines are wanted alive, and at most so many are called in a tick.
constexpr size_t kSparesCalled = 4;

// What the servers say of a task.
struct Missed {
  std::optional<Duration> longest;
  bool pulse_stopped = false;
};

std::vector<Missed> MissedTasks(const Cluster& cluster) {
  std::vector<Missed> missed(cluster.workers.size());
  for (const ServerView& server : cluster.servers) {
    if (!cluster.Responsive(server)) continue;
    for (const pb::Silence& silence : server.report.silent_tasks()) {
      if (silence.id() >= missed.size()) continue;
      Missed& task = missed[silence.id()];
      task.longest = std::max(task.longest, std::optional(Millis(silence.ms())));
      task.pulse_stopped |= silence.pulse_stopped();
    }
  }
  return missed;
}

// The stronger the doubt, the more of the allowance it may use. Some tasks always look late, and
// must leave calls for those whose pulse stops next.
enum class Doubt { kGeneral, kNamed, kPulseStopped };
double AllowanceNeeded(Doubt doubt) {
  return doubt == Doubt::kPulseStopped
             ? 1
             : kRollCallsPerSecond * (doubt == Doubt::kNamed ? 0.25 : 0.5);
}

// No server would miss it, yet what the master last heard calls for a sequel.
bool IsAwaited(const Cluster& cluster, TaskIndex id) {
  const WorkerView& worker = cluster.workers[id];
  return !worker.report.joined() || cluster.task(id).attempt().stalls() > 0 ||
         worker.sent.scoring ||
         (worker.seen && worker.seen->state() == pb::ProcessReport::STOPPED) ||
         Millis(worker.report.unaided_ms()) >= kStallLimit / 2;
}

// At the servers' interval its report would be due by now, and it has not been asked yet.
bool IsWorthAsking(const Cluster& cluster, const Contact& contact) {
  const Duration usual = cluster.clock.report_interval();
  return cluster.clock.Since(contact.last_heard) >= usual && cluster.Silence(contact) < usual;
}

// A peer has stopped hearing it, and the master has not heard it either.
std::optional<ServerId> MissedServer(const Cluster& cluster) {
  for (const ServerView& witness : cluster.servers) {
    if (!cluster.Responsive(witness)) continue;
    for (const pb::Silence& silence : witness.report.silent_servers()) {
      const ServerId id = silence.id();
      if (id < cluster.servers.size() && !silence.first_contact() &&
          cluster.attempt(Slot::Server(id)).number() == silence.attempt() &&
          !cluster.IsFresh(cluster.servers[id])) {
        return id;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<MachineId> Suspects::ChooseControl() {
  const auto in_doubt = [&](Slot slot) {
    const MachineView* machine = cluster_.MachineOf(slot);
    return machine != nullptr &&
           (cluster_.MayBeQueued(*machine) || cluster_.Silence(cluster_.view(slot)) >= kRunning);
  };
  if (cluster_.clock.Since(control_chosen_) < kWitnessedLimit / 2 ||
      std::ranges::none_of(cluster_.slots, in_doubt)) {
    return std::nullopt;
  }
  control_chosen_ = cluster_.clock.now();
  // Best is one that has just reported, and whose answer queues with those of other machines.
  for (const bool picky : {true, false}) {
    for (size_t tried = 0; tried < cluster_.machines.size(); ++tried) {
      control_ = (control_ + 1) % cluster_.machines.size();
      const MachineView& machine = cluster_.machines[control_];
      if (picky ? cluster_.IsFresh(machine) && !machine.hosts_master : cluster_.Responsive(machine))
        return control_;
    }
  }
  return std::nullopt;
}

void Suspects::ChooseLinkEnds(std::set<MachineId>& chosen) {
  std::erase_if(link_ends_called_, [&](const auto& call) {
    return cluster_.machines[call.first].call_answered + 1ms > call.second ||
           cluster_.clock.Since(call.second) >= kWitnessedLimit;
  });
  for (const MachineId id : std::exchange(link_ends_, {})) {
    const MachineView& machine = cluster_.machines[id];
    if (machine.connection == 0 || link_ends_called_.contains(id)) continue;
    // Every worker may be missing the same server.
    if (machine.servers.empty()) {
      if (allowance_ < AllowanceNeeded(Doubt::kNamed)) continue;
      --allowance_;
    }
    link_ends_called_[id] = cluster_.clock.now();
    chosen.insert(id);
  }
}

void Suspects::ChooseSpares(std::set<MachineId>& chosen) const {
  const std::optional<ServerId> missed = MissedServer(cluster_);
  if (!missed) return;
  size_t alive = 0;
  std::vector<std::pair<Duration, MachineId>> unasked;
  for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
    const MachineView& machine = cluster_.machines[id];
    if (machine.load() > 0 || !Accepts(cluster_, machine, Slot::Server(*missed))) continue;
    const Duration unheard = cluster_.clock.Since(machine.last_heard);
    if (unheard < kWitnessedLimit) {
      ++alive;
    } else if (IsWorthAsking(cluster_, machine)) {
      unasked.emplace_back(unheard, id);
    }
  }
  if (alive >= kSparesCalled) return;
  std::ranges::sort(unasked);
  unasked.resize(std::min(unasked.size(), kSparesCalled));
  for (const auto& [unheard, id] : unasked) chosen.insert(id);
}

std::vector<MachineId> Suspects::ChooseForHeadCount() {
  if (head_counted_ && cluster_.clock.Since(*head_counted_) < kStallLimit) return {};
  const auto is_overdue = [&](const MachineView& machine) {
    return cluster_.HasWork(machine) && machine.connection != 0 && !cluster_.Responsive(machine);
  };
  if (std::ranges::count_if(cluster_.machines, is_overdue) < 2) return {};
  head_counted_ = cluster_.clock.now();
  std::vector<MachineId> chosen;
  for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
    const MachineView& machine = cluster_.machines[id];
    // The master's own agent skips the queue, so its answer would make queued reports seem missing.
    if (machine.hosts_master) continue;
    // Those that report seldom are too many to ask at once, and are left to Choose.
    if (machine.load() > 0 && cluster_.Responsive(machine) &&
        machine.slack < cluster_.clock.report_interval()) {
      chosen.push_back(id);
    }
  }
  return chosen;
}

std::set<MachineId> Suspects::Choose() {
  const Duration elapsed = cluster_.clock.Since(chosen_);
  if (elapsed < kTick) return {};
  chosen_ = cluster_.clock.now();
  const double room = std::max(kRollCallsPerSecond - allowance_, 0.0);
  const uint32_t lost = cluster_.draft.summary().replaced_by_cause(pb::Replacement::MACHINE_LOST);
  allowance_ += std::min(kRollCallsPerSecond * Seconds(elapsed), room) +
                kRollCallsPerLoss * (lost - std::exchange(lost_, lost).value_or(lost));

  // When the job stands still nobody falls behind, and any worker may be the cause.
  bool standstill = false;
  for (ShardId shard = 0; shard < cluster_.shards.size(); ++shard) {
    standstill |= cluster_.IsIdle(shard);
  }
  const auto missed = MissedTasks(cluster_);
  std::vector<std::tuple<Doubt, Duration, MachineId>> doubts;
  for (TaskIndex id = 0; id < cluster_.workers.size(); ++id) {
    const Slot slot = Slot::Worker(id);
    const MachineView* machine = cluster_.MachineOf(slot);
    if (machine == nullptr || machine->connection == 0) continue;
    const ProcessView& view = cluster_.view(slot);
    if (!IsWorthAsking(cluster_, *machine) && !IsWorthAsking(cluster_, view)) continue;
    const auto witnessed = missed[id].longest;
    const bool named = witnessed || IsAwaited(cluster_, id);
    const bool in_doubt = standstill || view.last_heard < cluster_.observed.last_machine_loss;
    if (!named && (!in_doubt || cluster_.task(id).done())) continue;
    const Duration unheard = cluster_.clock.Since(view.last_heard);
    const Doubt doubt = missed[id].pulse_stopped ? Doubt::kPulseStopped
                        : named                  ? Doubt::kNamed
                                                 : Doubt::kGeneral;
    doubts.emplace_back(doubt, std::min(unheard, witnessed.value_or(unheard)),
                        cluster_.attempt(slot).machine());
  }
  std::ranges::sort(doubts, std::greater());
  std::set<MachineId> chosen;
  ChooseLinkEnds(chosen);
  for (const auto& [doubt, unheard, machine] : doubts) {
    if (allowance_ < AllowanceNeeded(doubt)) break;
    if (chosen.insert(machine).second) --allowance_;
  }
  if (const auto control = ChooseControl()) chosen.insert(*control);
  ChooseSpares(chosen);
  return chosen;
}

}  // namespace nightjar
