#include "core/master/judgement/liveness.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <csignal>

#include "core/master/judgement/median.h"
#include "core/master/safety/ending.h"
#include "core/master/state/program.h"

namespace nightjar {
namespace {

constexpr size_t kMachinesPerOutlier = 16;

bool IsPreemption(const pb::ProcessReport& process) {
  if (process.out_of_memory()) return false;
  // A shell reports its child's signal as 128 plus its number.
  const int signal = process.signal() != 0 ? process.signal() : process.exit_code() - 128;
  return signal == SIGKILL || signal == SIGTERM || signal == SIGHUP || signal == SIGINT;
}

// The agent made no process, or got a shell's code for a program that is missing or may not run.
bool CouldNotRun(const pb::ProcessReport& process) {
  return process.pid() == 0 || process.exit_code() == 126 || process.exit_code() == 127;
}

// The words are those of FailOutOfMemory.
bool RanOutOfMemory(const pb::ProcessReport& process) {
  return process.out_of_memory() || absl::StrContains(process.last_words(), "out of memory");
}

std::string DescribeExit(const pb::ProcessReport& process) {
  if (process.out_of_memory()) return "out of memory: the kernel killed it";
  std::string text = process.signal() != 0
                         ? absl::StrFormat("ended by signal %d", process.signal())
                         : absl::StrFormat("exited with code %d", process.exit_code());
  const auto words = absl::StripAsciiWhitespace(process.last_words());
  if (!IsPreemption(process) && !words.empty()) absl::StrAppendFormat(&text, ": %s", words);
  return text;
}

// A joiner holds nobody back, unless its shard cannot commit without it.
bool CommitsAwait(const Cluster& cluster, ServerId server) {
  return std::ranges::any_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    const Members& in_sync = cluster.config(shard).in_sync();
    const pb::ReplicaReport* report = cluster.PrimaryReport(shard);
    return in_sync.size() < 2 ||
           (Contains(in_sync, cluster.Newest(server)) &&
            (report == nullptr || Contains(report->lagging(), cluster.Newest(server))));
  });
}

// Its attempt stopped while the job was suspended, and a twin of its files is at hand. The master
// has then no cause to doubt its own hearing, however many such servers are silent.
bool HasStandIn(const Cluster& cluster, ServerId server) {
  const auto at_hand = [&](const pb::ReplicaDisk& disk) { return AtHand(cluster, disk); };
  return std::ranges::any_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    return std::ranges::any_of(cluster.shard(shard).in_sync_disks(), [&](const auto& disk) {
      return disk.server() == server && cluster.ShowsStop(disk) &&
             (at_hand(disk) || AnyTwin(cluster, shard, disk, at_hand));
    });
  });
}

// None of the server's shards has ever been able to commit, and none has a replica that reports. No
// peer will miss such a server, so a master that doubted its own hearing would wait for ever.
bool HasNothingToLose(const Cluster& cluster, ServerId server) {
  return std::ranges::all_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    return cluster.shard(shard).in_sync_disks().empty() && !AnyMemberReports(cluster, shard);
  });
}

// The task tries the other machines, which a deploy may not have reached. Then it fails the job.
std::optional<Verdict> JudgeProgram(const Cluster& cluster, Slot slot) {
  if (slot.is_server()) return std::nullopt;
  const auto file = ChangedProgramFile(cluster.draft, cluster.workers[slot.id].report);
  if (!file) return std::nullopt;
  return Verdict{.cause = pb::Replacement::CRASHED,
                 .detail = absl::StrCat("its program is another version than the job's ('", *file,
                                        "' differs). Put the job's version back to resume it, or "
                                        "start over with --fresh"),
                 .never_ran = true};
}

}  // namespace

void Liveness::Survey() {
  missed_tasks_.assign(cluster_.workers.size(), {});
  missed_servers_.assign(cluster_.servers.size(), {});
  // A server that was itself out of touch is no witness to that time.
  const auto gather = [&](const ServerView& witness, const auto& silences, pb::ProcessId::Role role,
                          std::vector<Duration>& missed) {
    for (const pb::Silence& silence : silences) {
      const Slot slot{role, silence.id()};
      if (slot.id >= missed.size() || cluster_.attempt(slot).number() != silence.attempt())
        continue;
      // A hint is not enough against one whose first packets to a new master may just be slow.
      if (silence.early() && !cluster_.view(slot).heard) continue;
      const Moment began = cluster_.clock.Before(witness.last_heard, Millis(silence.ms()));
      Duration length = witness.last_heard - std::max(began, witness.steady_since);
      // A peer speaks up as soon as it misses a server. The verdict need not wait for it to repeat
      // that.
      if (slot.is_server() && cluster_.view(slot).heard)
        length += cluster_.clock.Since(witness.last_heard);
      missed[slot.id] = std::max(missed[slot.id], length);
    }
  };
  size_t silent_servers = 0;
  for (ServerId id = 0; id < cluster_.servers.size(); ++id) {
    const ServerView& server = cluster_.servers[id];
    if (!cluster_.Responsive(server)) {
      if (IsLeftOut(cluster_, id) || HasStandIn(cluster_, id)) continue;
      // Its shard has lost a member, so it is not training on unheard, and no peer is left to miss
      // it.
      if (AnotherDiskIsBack(cluster_, id)) continue;
      if (HasNothingToLose(cluster_, id)) continue;
      // One that never started says nothing about the master's hearing.
      silent_servers += cluster_.draft.servers(static_cast<int>(id)).address().empty() ? 0 : 1;
      continue;
    }
    gather(server, server.report.silent_tasks(), pb::ProcessId::WORKER, missed_tasks_);
    gather(server, server.report.silent_servers(), pb::ProcessId::SERVER, missed_servers_);
  }
  if (2 * silent_servers > cluster_.servers.size()) deaf_until_ = cluster_.clock.now();

  nobody_trains_ = true;
  for (ShardId id = 0; id < cluster_.shards.size() && nobody_trains_; ++id) {
    const pb::ReplicaReport* replica = cluster_.PrimaryReport(id);
    nobody_trains_ = replica != nullptr && replica->serving() && replica->parked_reads() == 0 &&
                     cluster_.clock.Since(std::max(cluster_.shards[id].active, deaf_until_)) >
                         cluster_.clock.overdue();
  }
  SurveyMachines();
  progress_.Survey();
}

void Liveness::SurveyMachines() {
  int balance = 0;
  std::vector<Moment> steady;
  std::vector<Duration> late;
  for (const MachineView& machine : cluster_.machines) {
    if (!cluster_.HasWork(machine)) continue;
    steady.push_back(cluster_.Responsive(machine) ? machine.steady_since : cluster_.clock.now());
    // A machine that has rebooted came late for that reason, and shows no queue of others.
    if (!cluster_.resumed || !machine.has_new_agent)
      last_arrival_ = std::max(last_arrival_, machine.first_heard);
    const auto has_stand_in = [&](ServerId id) { return HasStandIn(cluster_, id); };
    balance +=
        cluster_.Responsive(machine) || std::ranges::any_of(machine.servers, has_stand_in) ? 1 : -1;
    const Duration lateness = machine.lateness.At(cluster_.clock.now());
    if (lateness > Duration{}) late.push_back(lateness);
  }
  most_machines_silent_ = balance < 0;
  most_steady_since_ = steady.empty() ? Moment{} : Median(steady);

  // One late machine among many says nothing about the rest. Two show what can happen to any.
  std::ranges::sort(late, std::greater());
  const auto ranked = [&](size_t rank) { return rank < late.size() ? late[rank] : Duration{}; };
  common_allowance_ = std::max(ranked(1), 2 * ranked(steady.size() / kMachinesPerOutlier));
}

// For a silence that the agent shares. A process that is often busy has no bearing on that.
Duration Liveness::PatienceWith(Slot slot) const {
  const Duration own = cluster_.MachineOf(slot)->lateness.At(cluster_.clock.now());
  return cluster_.clock.least_patience() + std::max(2 * own, common_allowance_);
}

std::optional<Verdict> Liveness::Judge(Slot slot) const {
  if (!cluster_.attempt(slot).has_machine()) return std::nullopt;
  if (!slot.is_server() && cluster_.workers[slot.id].report.may_be_local()) {
    return Verdict{pb::Replacement::CRASHED, cluster_.workers[slot.id].report.failure()};
  }
  if (auto verdict = JudgeProgram(cluster_, slot)) return verdict;
  if (auto verdict = JudgeExit(slot)) return verdict;
  const ProcessView& view = cluster_.view(slot);
  const MachineView& machine = *cluster_.MachineOf(slot);
  // A throttled process is often seen stopped, and still reports.
  if (view.seen && view.seen->state() == pb::ProcessReport::STOPPED && !cluster_.Responsive(view) &&
      machine.last_heard - std::max(view.seen_since, view.last_heard) >= kWitnessedLimit / 2 &&
      cluster_.clock.Since(view.seen_since) >= kWitnessedLimit) {
    return Verdict{pb::Replacement::STOPPED, "its process is stopped"};
  }
  if (auto verdict = JudgeSilence(slot)) return verdict;
  const bool awaited = slot.is_server() ? CommitsAwait(cluster_, slot.id)
                                        : nobody_trains_ || missed_tasks_[slot.id] > Duration{};
  return progress_.Judge(slot, awaited);
}

std::optional<Verdict> Liveness::JudgeExit(Slot slot) const {
  const ProcessView& view = cluster_.view(slot);
  const pb::AttemptState& attempt = cluster_.attempt(slot);
  const MachineView& machine = *cluster_.MachineOf(slot);
  if (view.seen && view.seen->state() == pb::ProcessReport::EXITED) {
    const bool preempted = IsPreemption(*view.seen) || machine.report.draining();
    const bool never_ran = !preempted && !view.heard && CouldNotRun(*view.seen);
    // The program gets further on other machines, and never has on this one.
    const bool lacks_something = !preempted && !slot.is_server() && !machine.ran_worker &&
                                 std::ranges::any_of(cluster_.machines, &MachineView::ran_worker);
    return Verdict{.cause = preempted   ? pb::Replacement::KILLED
                            : never_ran ? pb::Replacement::NOT_STARTED
                                        : pb::Replacement::CRASHED,
                   .detail = DescribeExit(*view.seen),
                   .certain = true,
                   .never_ran = never_ran || lacks_something,
                   .out_of_memory = RanOutOfMemory(*view.seen)};
  }
  if (cluster_.draft.machines(static_cast<int>(attempt.machine())).incarnation() !=
      attempt.incarnation()) {
    return Verdict{pb::Replacement::MACHINE_LOST, "its agent restarted", true};
  }
  if (view.vanished || (attempt.pid() != 0 && machine.heard && !view.seen)) {
    return Verdict{pb::Replacement::KILLED, "its agent no longer has it", true};
  }
  return std::nullopt;
}

bool Liveness::Corroborated(Slot slot) const {
  const Duration enough = PatienceWith(slot) / (cluster_.view(slot).heard ? 2 : 1);
  if (slot.is_server()) return missed_servers_[slot.id] >= enough || IsLeftOut(cluster_, slot.id);
  if (WasSentToLostMachine(slot)) return true;
  // Servers also miss a worker that is still making its first connections.
  const WorkerView& worker = cluster_.workers[slot.id];
  if (worker.heard ? !worker.report.joined() : !cluster_.resumed) return false;
  return missed_tasks_[slot.id] >= enough || nobody_trains_ ||
         LostWithAnother(*cluster_.MachineOf(slot));
}

// When many machines go at once, a worker's successor may be placed on one whose report is not yet
// due. It never starts, so only its machine's silence can tell.
bool Liveness::WasSentToLostMachine(Slot slot) const {
  const ProcessView& view = cluster_.view(slot);
  return !slot.is_server() && !view.heard && !view.seen &&
         LostWithAnother(*cluster_.MachineOf(slot));
}

// Of many workers that go at once, the servers miss those with the highest clocks only after the
// others have been replaced.
bool Liveness::LostWithAnother(const MachineView& machine) const {
  return machine.heard && !cluster_.Responsive(machine) && !most_machines_silent_ &&
         deaf_until_ < machine.last_heard &&
         machine.last_heard < cluster_.observed.last_machine_loss;
}

Duration Liveness::SilenceOf(Slot slot, const Contact& contact, bool corroborated) const {
  // A new master gets through its machines one after another, and this one's turn may yet come.
  // Servers miss its workers meanwhile, if those wait for a placement. A server's peers have no
  // such cause to miss it. But machines that wake from a pause one by one look like such a queue,
  // so a missed worker is excused only while its successor could still keep the promise.
  const bool is_needed = corroborated && (slot.is_server() || cluster_.clock.now() >= kSeriesLimit);
  const bool may_be_next = !contact.heard && !is_needed;
  const Moment excused =
      std::max(may_be_next ? last_arrival_ : Moment{}, corroborated ? Moment{} : deaf_until_);
  return std::min(cluster_.Silence(contact), cluster_.clock.Since(excused));
}

std::optional<Verdict> Liveness::JudgeSilence(Slot slot) const {
  const ProcessView& view = cluster_.view(slot);
  const MachineView& machine = *cluster_.MachineOf(slot);
  const ListeningClock& clock = cluster_.clock;
  // If most links have broken since, it was the master's end that closed them. And the master's own
  // agent is only dialling again: if it had ended, so would this process have.
  if (view.heard && machine.closed > most_steady_since_ &&
      machine.report.name() != cluster_.own_agent &&
      clock.Since(std::max(*machine.closed, deaf_until_)) >=
          kWitnessedLimit + 2 * clock.lateness()) {
    return Verdict{.cause = pb::Replacement::MACHINE_LOST,
                   .detail = "its agent hung up",
                   .may_return = IsSetAside(slot)};
  }
  if (cluster_.Silence(view) < PatienceWith(slot) && !WasSentToLostMachine(slot)) return {};
  if (cluster_.MayBeQueued(machine)) return {};

  const bool corroborated = Corroborated(slot);
  const Duration silence = SilenceOf(slot, view, corroborated);
  const Duration machine_silence = SilenceOf(slot, machine, corroborated);
  const Duration lost_limit = LostMachineLimit(slot);
  // Nothing was expected of an attempt before its launch, so only its machine's silence counts.
  if (machine_silence >= lost_limit && (silence >= lost_limit || !view.heard)) {
    return Verdict{
        .cause = pb::Replacement::MACHINE_LOST,
        .detail = absl::StrFormat("its machine was silent for %.1f s", Seconds(machine_silence)),
        .may_return = true};
  }
  // When a machine wakes, its agent may report before its server does.
  if (IsSetAside(slot) && clock.Since(machine.steady_since) < RunningProcessLimit(slot)) return {};
  // What was sent since the latest call that has come back may still be in a queue.
  const Duration unread = clock.Since(cluster_.observed.last_call_answered + kWitnessedLimit);
  const Duration proven = silence - std::max(unread, Duration{});
  if (cluster_.attempt(slot).needs_fence() || proven < RunningProcessLimit(slot)) return {};
  if (!view.seen) return Verdict{pb::Replacement::NOT_STARTED, "its launch was never confirmed"};
  return Verdict{pb::Replacement::SILENT,
                 absl::StrFormat("it was silent for %.1f s", Seconds(silence))};
}

Duration Liveness::LostMachineLimit(Slot slot) const {
  const MachineView& machine = *cluster_.MachineOf(slot);
  Duration limit = CrowdingAllowance(machine);
  if (Corroborated(slot)) {
    limit += PatienceWith(slot);
  } else {
    limit += cluster_.clock.patience();
    if (most_machines_silent_) return limit + kMassSilence;
    limit += kUncorroborated;
    // All machines dial a new master at once, and this one keeps nobody waiting.
    if (!machine.heard) {
      limit += std::min(kFirstContactPerMachine * static_cast<int>(cluster_.machines.size()),
                        kMassSilence - kUncorroborated - kFirstContact);
    }
  }
  // One that this master has never heard has had its allowance for first contact.
  if (!machine.heard) return limit + kFirstContact;
  if (cluster_.draft.summary().state() == pb::JobStatus::STARTING) limit += kNewLink;
  return limit;
}

Duration Liveness::RunningProcessLimit(Slot slot) const {
  const ProcessView& view = cluster_.view(slot);
  const Duration limit = cluster_.clock.patience() + CrowdingAllowance(*cluster_.MachineOf(slot));
  if (view.heard) return limit + (Corroborated(slot) ? kRunning : 2 * kRunning);
  // A user's program may load much before it joins, so it is judged against its peers.
  const bool custom = !slot.is_server() && cluster_.job.custom_worker();
  if (custom && view.seen) return Duration::max();
  if (slot.is_server()) return limit + kStartUp;
  return limit + kStartUp +
         std::max(StartCountsFrom(cluster_, slot.id) - view.last_heard, Duration{});
}

}  // namespace nightjar
