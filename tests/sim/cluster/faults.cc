#include "sim/cluster/faults.h"

#include <absl/strings/str_join.h>

namespace nightjar::sim {
namespace {

// Control frames count by their message, and the others by their negated type.
constexpr int kSnapshotPiece = -100;
constexpr int kProbe = -101;
constexpr int kInSyncNews = -102;

int KindOf(const pb::Control& message) {
  // A cut is a round to every primary, as a fence is, and is ambushed likewise.
  if (message.has_cut_order() || message.has_cut_answer()) return pb::Control::kFence;
  if (message.replication().has_snapshot()) return kSnapshotPiece;
  if (message.replication().has_probe() || message.replication().has_keep_through()) return kProbe;
  for (const pb::ReplicaReport& replica : message.server_report().replicas()) {
    if (!replica.caught_up().empty() || replica.has_stalled()) return kInSyncNews;
  }
  return message.message_case();
}

constexpr int KindOf(FrameType type) { return -static_cast<int>(type); }

}  // namespace

Faults::Faults(Stage& stage, std::deque<Machine>& machines, Masters& masters)
    : stage_(stage),
      world_(stage.world),
      random_(world_.random()),
      machines_(machines),
      masters_(masters),
      menu_({&Faults::Kill, &Faults::Pause, &Faults::ResetConnection, &Faults::StoreOutage}),
      mean_gap_(random_.OneOf<Duration>({200ms, 700ms, 2s, 5s})) {
  stage_.on_frame = std::bind_front(&Faults::OnFrame, this);
  if (stage_.scenario.weather == Weather::kCalm || stage_.scenario.weather == Weather::kPatience ||
      stage_.scenario.damage)
    return;
  // Without faults, a resize's pause must not get any process replaced.
  if (stage_.scenario.weather == Weather::kResizes && random_.OneIn(4)) return;
  stage_.on_giving_up = std::bind_front(&Faults::OnGivingUp, this);
  stage_.on_published = std::bind_front(&Faults::OnPublished, this);
  if (stage_.scenario.weather != Weather::kMasterFaults) {
    menu_.insert(menu_.end(),
                 {&Faults::Kill, &Faults::Kill, &Faults::CutFromStore, &Faults::PauseMachine,
                  &Faults::LosePower, &Faults::LoseAllPower, &Faults::Isolate, &Faults::CutLink,
                  &Faults::Split, &Faults::CrashInDiskWork, &Faults::FailDisk, &Faults::FlipByte,
                  &Faults::SwapDisk, &Faults::DestroyMachine, &Faults::CutFromMaster,
                  &Faults::SlowDisk, &Faults::SlowLink, &Faults::Drain, &Faults::Hang});
  }
  if (stage_.scenario.two_jobs || stage_.scenario.ExpectsContinuations()) {
    // These spare the last good disks of the first job only.
    for (const Fault fault :
         {&Faults::FailDisk, &Faults::FlipByte, &Faults::SwapDisk, &Faults::DestroyMachine}) {
      std::ranges::replace(menu_, fault, &Faults::LoseScheduler);
    }
  }
  // Each run has a few kinds of fault, and so meets their combinations often.
  std::vector<Fault> chosen(random_.Between(1, 8));
  for (Fault& fault : chosen) fault = random_.Pick(menu_);
  menu_ = chosen;
  if (stage_.scenario.weather == Weather::kRollback) {
    menu_.insert(menu_.end(), chosen.size(), &Faults::RollBackInOutage);
  }
  if (stage_.scenario.weather == Weather::kOneLoss) menu_ = {&Faults::StrikeWholeShard};
  Schedule();
}

void Faults::Schedule() {
  world_.After(random_.Between(0s, 2 * mean_gap_), [this] {
    if (!active_) return;
    if (random_.OneIn(3)) KeepImages();
    // A second fault soon after the first meets the recovery from it.
    if (random_.OneIn(2)) Strike(AnyProcess());
    ambush_.frames_left = random_.Between(1, 4);
    ambush_.kind = random_.OneOf<int>(
        {KindOf(FrameType::kRequest), KindOf(FrameType::kRequest), KindOf(FrameType::kEntry),
         KindOf(FrameType::kReply), kSnapshotPiece, kProbe, kInSyncNews, pb::Control::kPlacement,
         pb::Control::kFence, pb::Control::kLaunch, pb::Control::kGrants, pb::Control::kWelcome,
         pb::Control::kExportOrder, pb::Control::kEvalResult});
    Schedule();
  });
}

void Faults::OnFrame(Process& sender, Process& receiver, FrameType type, ByteView payload) {
  // Its agents only pass on what was seen on the way to them.
  if (type == FrameType::kControl && receiver.name().starts_with("master")) return;
  int kind = KindOf(type);
  if (type == FrameType::kControl) {
    const pb::Control message = ParseControl(payload).value_or(pb::Control());
    stage_.audit.probes.See(message);
    kind = KindOf(message);
    if (message.has_cut_order() && message.cut_order().step() == pb::CutOrder::SNAPSHOT)
      OnCutOrder();
    if (message.worker_report().warmed_up()) warmed_up_.insert(&sender);
    for (const pb::ReplicaReport& replica : message.server_report().replicas()) {
      log_ends_[{replica.shard(), message.server_report().member().server()}] = {
          replica.last().term(), replica.last().index()};
    }
  }
  if (kind != ambush_.kind || ambush_.frames_left == 0 || --ambush_.frames_left > 0) return;
  Process* victim = random_.OneIn(2) ? &sender : &receiver;
  const Duration soon = random_.OneIn(2) ? 0s : random_.Around(world_.options().work_delay);
  world_.After(soon, [this, victim] { Strike(victim); });
}

// A cut has a flaw only if one primary hears of it after the others have stopped withholding their
// acknowledgements. Random faults hardly ever do that, so this delays one machine's orders.
void Faults::OnCutOrder() {
  if (!active_ || stage_.scenario.weather != Weather::kStorm || !random_.OneIn(24)) return;
  Machine& machine = machines_[random_.Below(stage_.scenario.server_machines)];
  if (!machine.up()) return;
  Process* agent = machine.processes().front();
  stage_.audit.Struck(machine.id());
  agent->Pause();
  world_.After(kLongestHold + random_.Between(0s, 1s), [agent] { agent->Resume(); });
}

// No frame marks the moment between a publication and its record, and random faults seldom meet it.
void Faults::OnPublished(Process& master) {
  if (active_ && random_.OneIn(10)) Kill(master);
}

// The same holds between the decision to give up and the swap that starts the continuation.
void Faults::OnGivingUp(Process& master) {
  if (!active_ || !random_.OneIn(3)) return;
  stage_.audit.probes.Hit(Probe::kStruckInSwap);
  const Fault fault = random_.OneOf<Fault>({&Faults::Kill, &Faults::Pause, &Faults::LosePower});
  world_.After(0s, [this, fault, &master] {
    if (active_ && master.alive()) (this->*fault)(master);
  });
}

Process* Faults::AnyProcess() {
  const uint64_t among = random_.OneIn(2) ? stage_.scenario.server_machines : machines_.size();
  const std::vector<Process*> live = machines_[random_.Below(among)].processes();
  return live.empty() ? nullptr : random_.Pick(live);
}

void Faults::Strike(Process* victim) {
  if (stage_.scenario.weather == Weather::kMasterFaults) victim = masters_.newest();
  if (!active_ || masters_.newest() == nullptr || victim == nullptr || !victim->alive()) return;
  stage_.audit.Struck(*victim);
  (this->*random_.Pick(menu_))(*victim);
}

Duration Faults::AnySpan() { return random_.Between(0s, random_.OneOf<Duration>({1s, 8s, 40s})); }

void Faults::Later(std::function<void()> undo) { world_.After(AnySpan(), std::move(undo)); }

void Faults::Heal() {
  world_.Trace("== faults stop");
  active_ = false;
  world_.Heal();
  stage_.store.up = true;
  EndHangsLikeLongStarts(stage_.first);
  if (stage_.second) EndHangsLikeLongStarts(stage_.second->job);
  for (const OtherJob& continuation : stage_.continuations)
    EndHangsLikeLongStarts(continuation.job);
  for (Machine& machine : machines_) {
    machine.CutNoticeShort();
    if (!stage_.scenario.MayStayAway(machine.id()) || random_.OneIn(2)) machine.Boot();
    for (Process* process : machine.processes()) {
      process->Resume();
      process->extra_work_delay = 0s;
      process->work_stalls = false;
      process->HealLinks();
    }
    for (auto& [server, disk] : machine.disks()) {
      disk.CrashBefore(0, nullptr);
      disk.SetFull(false);
      disk.FailNextSync(false);
    }
  }
}

void Faults::Kill(Process& victim) {
  world_.Trace("== kill ", victim.name());
  stage_.audit.Struck(victim);
  victim.Kill();
  Later([&machine = machines_[victim.machine()]] { machine.Boot(); });
}

void Faults::Pause(Process& victim) {
  if (&victim == machines_[victim.machine()].processes()[0]) stage_.audit.Struck(victim.machine());
  victim.Pause();
  Later([&victim] { victim.Resume(); });
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): it goes on the menu.
void Faults::ResetConnection(Process& victim) { victim.ResetAConnection(); }

void Faults::StoreOutage(Process&) {
  world_.Trace("== the store is down");
  stage_.store.up = false;
  Later([this] {
    world_.Trace("== the store is up");
    stage_.store.up = true;
  });
}

void Faults::Cut(MachineId from, MachineId to, Duration span) {
  stage_.audit.Struck(from);
  stage_.audit.Struck(to);
  world_.Block(from, to);
  world_.After(span, [this, from, to] { world_.Unblock(from, to); });
}

void Faults::CutFromStore(Process& victim) {
  const Duration span = AnySpan();
  world_.Trace("== machine ", victim.machine(), " loses the store for ", span / 1ms, " ms");
  Cut(victim.machine(), kStoreMachine, span);
}

void Faults::PauseMachine(Process& victim) {
  const std::vector<Process*> processes = machines_[victim.machine()].processes();
  stage_.audit.Struck(victim.machine());
  for (Process* process : processes) process->Pause();
  Later([processes] {
    for (Process* process : processes) process->Resume();
  });
}

void Faults::LosePower(Process& victim) {
  Machine& machine = machines_[victim.machine()];
  world_.Trace("== machine ", machine.id(), " loses power");
  machine.LosePower();
  Later([&machine] { machine.Boot(); });
}

void Faults::LoseScheduler(Process&) {
  const auto machine = std::ranges::find_if(machines_, &Machine::schedules);
  if (machine == machines_.end()) return;
  stage_.audit.probes.Hit(Probe::kSchedulerLost);
  const Fault fault =
      random_.OneOf<Fault>({&Faults::Kill, &Faults::LosePower, &Faults::PauseMachine});
  (this->*fault)(*machine->processes()[0]);
}

void Faults::LoseAllPower(Process&) {
  world_.Trace("== every machine loses power");
  const Duration spread = AnySpan();
  for (Machine& machine : machines_) {
    machine.LosePower();
    world_.After(random_.Between(0s, spread), [&machine] { machine.Boot(); });
  }
}

void Faults::Isolate(Process& victim) {
  const bool deaf = !random_.OneIn(3);
  const bool mute = !deaf || random_.OneIn(2);
  const Duration span = AnySpan();
  world_.Trace("== machine ", victim.machine(), " is", deaf ? " deaf" : "", mute ? " mute" : "",
               " for ", span / 1ms, " ms");
  for (const Machine& other : machines_) {
    if (deaf) Cut(other.id(), victim.machine(), span);
    if (mute) Cut(victim.machine(), other.id(), span);
  }
  if (random_.OneIn(2)) Cut(victim.machine(), kStoreMachine, span);
}

void Faults::CutLink(Process& victim) {
  const MachineId other = random_.Pick(machines_).id();
  const bool both_ways = random_.OneIn(2);
  const Duration span = AnySpan();
  world_.Trace("== link ", victim.machine(), both_ways ? " <-> " : " -> ", other, " is cut for ",
               span / 1ms, " ms");
  Cut(victim.machine(), other, span);
  if (both_ways) Cut(other, victim.machine(), span);
}

// Its processes are replaced while they go on working: zombies that never slept.
void Faults::CutFromMaster(Process& victim) {
  const Duration span = AnySpan();
  world_.Trace("== machine ", victim.machine(), " loses the master for ", span / 1ms, " ms");
  Cut(victim.machine(), masters_.newest()->machine(), span);
  Cut(masters_.newest()->machine(), victim.machine(), span);
}

void Faults::SlowDisk(Process& victim) {
  victim.extra_work_delay = random_.OneOf<Duration>({30ms, 300ms, 3s});
  // An agent's background work includes finding the master, for all of its processes.
  const bool is_agent = &victim == machines_[victim.machine()].processes()[0];
  if (is_agent && victim.extra_work_delay > 1s) stage_.audit.Struck(victim.machine());
  world_.Trace("== disk work at ", victim.name(), " takes ", victim.extra_work_delay / 1ms, " ms");
  Later([&victim] { victim.extra_work_delay = 0s; });
}

void Faults::SlowLink(Process& victim) {
  const uint64_t rate = random_.OneOf({3'000, 30'000});
  victim.SlowLinks(rate);
  world_.Trace("== links to ", victim.name(), " carry ", rate, " bytes a second");
  Later([&victim] { victim.HealLinks(); });
}

// Unlike other faults it never heals, so only a replacement helps.
void Faults::Hang(Process& victim) {
  if (victim.name().starts_with("agent") || hangs_left_ == 0) return;
  --hangs_left_;
  victim.hangs = random_.OneOf<uint32_t>({1, UINT32_MAX});
  world_.Trace("== ", victim.name(), " hangs", victim.hangs == 1 ? " once" : "");
  if (random_.OneIn(2)) HangSuccessor(victim.name());
}

// Looks out for the next attempt of a process named SLOT.ATTEMPT@MACHINE.
void Faults::HangSuccessor(const std::string& name) {
  world_.After(50ms, [this, name] {
    if (!active_) return;
    const size_t number = name.find('.') + 1;
    const std::string next =
        absl::StrCat(name.substr(0, number), std::stoi(name.substr(number)) + 1, "@");
    for (const Machine& machine : machines_) {
      for (Process* process : machine.processes()) {
        if (!process->name().starts_with(next)) continue;
        stage_.audit.Struck(*process);
        return Hang(*process);
      }
    }
    HangSuccessor(name);
  });
}

// Once a start has been cut off, the next may honestly be a long one and gets more than the
// promised time. So does a first attempt that may have got the held-out split of such a start.
void Faults::EndHangsLikeLongStarts(const StagedJob& job) {
  pb::MasterState state;
  NJ_CHECK(state.ParseFromString(job.saved.state.value_or("")));
  if (!job.scenario.job.custom_worker()) return;
  std::vector<std::pair<const pb::TaskState*, Process*>> hung;
  for (int id = 0; id < state.tasks_size(); ++id) {
    const pb::AttemptState& attempt = state.tasks(id).attempt();
    for (const Machine& machine : machines_) {
      const std::string name =
          absl::StrCat("worker", id, ".", attempt.number(), "@", machine.id(), job.name_suffix);
      for (Process* process : machine.processes()) {
        if (process->hangs > 0 && process->name() == name)
          hung.emplace_back(&state.tasks(id), process);
      }
    }
  }
  const bool scorer_was_cut = std::ranges::any_of(state.tasks(), [](const pb::TaskState& task) {
    return task.done() && task.attempt().cut_starts() > 0;
  });
  for (const auto& [task, process] : hung) {
    const bool inherits_cut = scorer_was_cut && task->done() && task->attempt().number() == 1;
    if (task->attempt().cut_starts() == 0 && !inherits_cut) continue;
    if (warmed_up_.contains(process)) continue;
    world_.Trace("== ", process->name(), " was only slow to start");
    process->hangs = 0;
    process->Post([] {});
  }
}

void Faults::Drain(Process& victim) {
  Machine& machine = machines_[victim.machine()];
  world_.Trace("== machine ", machine.id(), " gets notice");
  stage_.audit.Struck(machine.id());  // A finished task that it loses leaves no record of a move.
  machine.GiveNotice();
  Later([this, &machine] {
    active_&& machine.up() ? LosePower(*machine.processes()[0]) : machine.Boot();
  });
}

void Faults::Split(Process&) {
  std::array<std::vector<MachineId>, 2> sides = {{{kStoreMachine}, {}}};
  for (const Machine& machine : machines_) random_.Pick(sides).push_back(machine.id());
  const Duration span = AnySpan();
  world_.Trace("== machines ", absl::StrJoin(sides[1], ","), " split off for ", span / 1ms, " ms");
  for (const MachineId near : sides[0]) {
    for (const MachineId far : sides[1]) {
      Cut(near, far, span);
      Cut(far, near, span);
    }
  }
}

}  // namespace nightjar::sim
