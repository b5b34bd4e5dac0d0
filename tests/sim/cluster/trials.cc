#include "sim/cluster/trials.h"

#include <absl/strings/str_format.h>

#include <iostream>
#include <limits>

#include "core/master/state/listening.h"

namespace nightjar::sim {
namespace {

using namespace std::string_literals;

constexpr Duration kLongestWait = 210s;
constexpr Duration kOutageTime = 30s;
constexpr Duration kGentleStartPerMachine = 40ms;
constexpr Duration kLateness = 20s;
constexpr Duration kLoadWindow = 10s;
constexpr double kNoTarget = std::numeric_limits<double>::infinity();

class TrialRun {
 public:
  TrialRun(Stage& stage, std::deque<Machine>& machines, Masters& masters)
      : stage_(stage),
        scenario_(stage.scenario),
        world_(stage.world),
        machines_(machines),
        masters_(masters),
        others_(std::exchange(stage.on_frame, std::bind_front(&TrialRun::OnFrame, this))) {}
  ~TrialRun() { stage_.on_frame = others_; }

  void Play() {
    for (MachineId id = 0; id < scenario_.server_machines; ++id) {
      world_.processor(id).cores = scenario_.server_speed;
    }
    switch (*scenario_.trial) {
      case Trial::kCrowd:
        return Crowd();
      case Trial::kIdle:
        return Idle();
      case Trial::kOutages:
        return Outages();
      case Trial::kNight:
        return LaunchAndMeasure();
      case Trial::kFaultedNight:
        return FaultedNight();
      case Trial::kLostMaster:
        return LostMaster();
      case Trial::kLostDelegates:
        return LostDelegates();
      case Trial::kLate:
        return Late();
      case Trial::kVerdicts:
        return Verdicts();
      case Trial::kHangs:
        return Hangs();
      case Trial::kBackups:
        return Backups();
      case Trial::kSmallRing:
        return SmallRing();
      case Trial::kLostBeforeStart:
        return LostBeforeStart();
      case Trial::kDrains:
        return Drains();
      case Trial::kRingNotice:
        return RingNotice();
      case Trial::kPreemption:
        return Preemption();
      case Trial::kScale:
        return Scale();
    }
  }

 private:
  void OnFrame(Process& sender, Process& receiver, FrameType type, ByteView payload) {
    if (&receiver == masters_.newest() && type == FrameType::kControl) {
      const pb::Control message = ParseControl(payload).value_or(pb::Control());
      if (message.has_agent_report()) heard_.insert(message.agent_report().host());
    }
    if (type == FrameType::kControl && scenario_.trial == Trial::kBackups) {
      const pb::Control message = ParseControl(payload).value_or(pb::Control());
      for (const pb::ShardConfig& config : message.placement().shards()) {
        if (receiver.name().starts_with(absl::StrCat("server", config.primary().server(), ".")))
          in_sync_[config.shard()] = config.in_sync_size();
      }
    }
    if (type == FrameType::kEntry && &sender == idle_primary_) idle_primary_ = nullptr;
    others_(sender, receiver, type, payload);
  }

  void Show(const char* figure, double value, double most = kNoTarget) {
    const std::string target = most == kNoTarget ? "" : absl::StrFormat(" (at most %g)", most);
    std::cout << absl::StrFormat("%10.1f  %s%s\n", value, figure, target) << std::flush;
    stage_.audit.Require(value <= most, "target", figure, ": ", value, target);
  }

  // Gives up after kLongestWait, which misses every target.
  double SecondsUntil(const std::function<bool()>& condition) {
    const Time start = world_.now();
    while (!condition() && world_.now() - start < kLongestWait) world_.RunFor(50ms);
    return Seconds(world_.now() - start);
  }

  // A machine is usable once the newest master has heard its agent.
  void DemandUsable(const char* figure) {
    heard_.clear();
    const auto all_heard = [this] {
      return std::ranges::all_of(machines_, [this](const Machine& machine) {
        return heard_.contains(machine.host()) || scenario_.RunsOnlyMasters(machine.id());
      });
    };
    Show(figure, SecondsUntil(all_heard), scenario_.store_cores < 1 ? 60 : 20);
  }

  void ShowStore() {
    Show("machines that the master has heard", static_cast<double>(heard_.size()));
    Show("elections in the store", stage_.store_load.elections());
    Show("logins", stage_.store_load.logins());
    Show("requests in a member's longest queue", stage_.store_load.longest_queue());
  }

  void BootGently() {
    const Duration span = kGentleStartPerMachine * scenario_.machines();
    for (Machine& machine : machines_) {
      world_.After(world_.random().Between(0s, span), [&machine] { machine.Boot(); });
    }
    world_.RunFor(span + 10s);
  }

  uint64_t SavedSteps() const {
    uint64_t steps = 0;
    for (TaskIndex task = 0; task < scenario_.job.workers(); ++task) {
      steps += stage_.audit.SavedSteps(task);
    }
    return steps;
  }

  bool AllTrain() const {
    for (TaskIndex task = 0; task < scenario_.job.workers(); ++task) {
      if (stage_.audit.SavedSteps(task) == 0) return false;
    }
    return true;
  }

  void StartTraining() {
    BootGently();
    masters_.Submit();
    SecondsUntil([this] { return AllTrain(); });
    world_.RunFor(10s);
  }

  // The live processes whose names start so.
  std::vector<Process*> Named(const std::string& prefix) const {
    std::vector<Process*> found;
    for (const Machine& machine : machines_) {
      for (Process* process : machine.processes()) {
        if (process->name().starts_with(prefix)) found.push_back(process);
      }
    }
    return found;
  }

  uint32_t MachinesWithServers() const {
    std::set<MachineId> used;
    for (const Process* server : Named("server")) used.insert(server->machine());
    return used.size();
  }

  void Cut(MachineId one, MachineId other) {
    world_.Block(one, other);
    world_.Block(other, one);
  }

  void Crowd() {
    for (Machine& machine : machines_) machine.Boot();
    masters_.Submit();
    DemandUsable("seconds until agents that started together are usable");
    ShowStore();
  }

  void Idle() {
    BootGently();
    const auto writes = [&store = stage_.store] {
      return static_cast<double>(store.delegates.version + store.current.version + store.version);
    };
    const double before = writes();
    world_.RunFor(10min);
    Show("writes to the store in ten idle minutes", writes() - before, 0);
    masters_.Submit();
  }

  void Outages() {
    StartTraining();
    stage_.store.up = false;
    world_.RunFor(kOutageTime);
    stage_.store.up = true;
    DemandUsable("seconds until usable, after an outage of the store");

    const auto is_delegate = [this](Machine& one) { return scenario_.RunsOnlyMasters(one.id()); };
    for (Machine& machine : machines_) {
      if (is_delegate(machine)) machine.LosePower();
    }
    world_.RunFor(kOutageTime);
    for (Machine& machine : machines_) machine.Boot();
    DemandUsable("seconds until usable, after an outage of all masters");

    for (const Machine& machine : machines_) stage_.audit.Struck(machine.id());
    world_.BlockAll();
    world_.RunFor(kOutageTime);
    world_.Heal();
    world_.ForgetContacts();
    DemandUsable("seconds until usable, after an outage of the network");
    ShowStore();
  }

  void LaunchAndMeasure() {
    BootGently();
    Launch();
    MeasureLoad();
    Show("attempts replaced", masters_.last_answer().attempts_replaced());
  }

  void Launch() {
    masters_.Submit();
    const uint32_t servers = ShardMap(scenario_.job).servers();
    double seconds = SecondsUntil([&] { return Named("server").size() >= servers; });
    Show("servers that start on another's machine", servers - MachinesWithServers(), 0);
    seconds += SecondsUntil([this] { return SavedSteps() > 0; });
    Show("seconds until the first step is saved", seconds);
    Show("seconds until every task has saved one",
         seconds + SecondsUntil([this] { return AllTrain(); }));
    world_.RunFor(5s);
  }

  // The aimed faults of bench/fault_schedule.py, after a start with all agents at once.
  void FaultedNight() {
    for (Machine& machine : machines_) machine.Boot();
    world_.RunFor(25s);
    Launch();
    const auto machine_of = [this](const char* slot) -> Machine& {
      return machines_[Named(slot).at(0)->machine()];
    };
    machine_of("master.").LosePower();
    ShowRecovery("the master's machine is lost");
    machine_of("server1.").LosePower();
    ShowRecovery("a server's machine is lost");
    const std::vector<Process*> paused = Pause(machine_of("server2."));
    ShowRecovery("a server's machine is paused");
    for (Process* process : paused) process->Resume();
    for (Machine& machine : machines_) {
      const bool has_workers =
          machine.id() >= scenario_.server_machines && !scenario_.RunsOnlyMasters(machine.id());
      if (has_workers && world_.random().OneIn(5)) machine.LosePower();
    }
    ShowRecovery("a fifth of the workers' machines are lost");
  }

  std::vector<Process*> Pause(const Machine& machine) {
    stage_.audit.Struck(machine.id());
    for (Process* process : machine.processes()) process->Pause();
    return machine.processes();
  }

  // Two, since one may have been on its way.
  void ShowRecovery(const char* fault) {
    std::vector<StepNumber> before(scenario_.job.workers());
    for (TaskIndex task = 0; task < before.size(); ++task) {
      // The successor of one that ran ahead without reading rightly waits at the bound.
      before[task] = stage_.audit.IsFarAhead(task) ? 0 : stage_.audit.SavedSteps(task);
    }
    TaskIndex task = 0;
    const double seconds = SecondsUntil([&] {
      while (task < before.size() && stage_.audit.SavedSteps(task) >= before[task] + 2) ++task;
      return task == before.size();
    });
    Show(absl::StrCat("seconds until every task has saved two steps, after ", fault).c_str(),
         seconds, Seconds(kPromise));
    world_.RunFor(5s);
  }

  // The run then demands that every task advances in time, and that the model is exact.
  void Scale() {
    LaunchAndMeasure();
    for (const char* slot : {"worker1.", "server1.", "master."}) {
      for (const Process* victim : Named(slot)) machines_[victim->machine()].LosePower();
    }
  }

  void MeasureLoad() {
    const Processor& master = world_.processor(masters_.newest()->machine());
    const Duration busy = master.busy();
    const uint64_t packets = master.packets();
    std::array<Duration, FiniteStore::kMembers> members{};
    for (size_t i = 0; i < members.size(); ++i) members[i] = -stage_.store_load.processor(i).busy();
    world_.RunFor(kLoadWindow);
    for (size_t i = 0; i < members.size(); ++i) members[i] += stage_.store_load.processor(i).busy();
    // The targets are for the full night. A larger cluster must only keep the promises.
    const bool judged = scenario_.job.workers() <= 800 && scenario_.job.servers() <= 64;
    Show("packets a second at the master",
         static_cast<double>(master.packets() - packets) / Seconds(kLoadWindow),
         judged ? 1000 : kNoTarget);
    Show("percent of the master's machine",
         100 * Seconds(master.busy() - busy) / Seconds(kLoadWindow), judged ? 25 : kNoTarget);
    Show("percent of the store's busiest member",
         100 * Seconds(std::ranges::max(members)) / Seconds(kLoadWindow), judged ? 10 : kNoTarget);
  }

  // The cost is the steps that are missing from the next 30 s, at the pace from before.
  void LostMaster() {
    StartTraining();
    const auto steps_in = [this](Duration span) {
      const uint64_t before = SavedSteps();
      world_.RunFor(span);
      return static_cast<double>(SavedSteps() - before);
    };
    const double pace = steps_in(kLoadWindow) / Seconds(kLoadWindow);
    const uint32_t replaced = masters_.last_answer().attempts_replaced();
    machines_[masters_.newest()->machine()].LosePower();
    Show("seconds of training lost with the master's machine",
         Seconds(kPromise) - steps_in(kPromise) / pace, 10);
    Show("attempts replaced after that", masters_.last_answer().attempts_replaced() - replaced, 0);
  }

  void LostDelegates() {
    StartTraining();
    const uint32_t replaced = masters_.last_answer().attempts_replaced();
    const uint32_t logins = stage_.store_load.logins();
    const auto seats = stage_.store.delegates.record.seats();
    for (const pb::Seat& seat : seats) {
      machines_[world_.Listener(seat.address())->machine()].LosePower();
    }
    DemandUsable("seconds until usable, after the loss of all delegates");
    world_.RunFor(kPromise);
    Show("attempts replaced after that", masters_.last_answer().attempts_replaced() - replaced, 0);
    Show("logins after that", stage_.store_load.logins() - logins, 20);
  }

  void Late() {
    BootGently();
    for (const Machine& machine : machines_) {
      if (machine.id() % 5 >= 2 || scenario_.RunsOnlyMasters(machine.id())) continue;
      stage_.audit.Struck(machine.id());
      for (const Machine& other : machines_) {
        if (scenario_.RunsOnlyMasters(other.id())) Cut(machine.id(), other.id());
      }
    }
    masters_.Submit();
    world_.RunFor(kLateness);
    Show("machines with servers when the late ones come", MachinesWithServers());
    world_.Heal();
    const auto is_spread = [this] {
      const uint32_t servers = scenario_.job.servers();
      return Named("server").size() == servers && MachinesWithServers() == servers;
    };
    Show("seconds until every server has its own machine", SecondsUntil(is_spread), 15);
  }

  // From the fault until the successor starts.
  void TimeVerdict(const std::string& figure, const std::string& slot,
                   const std::function<void(Process&)>& fault, double most) {
    const std::vector<Process*> victims = Named(slot);
    stage_.audit.Require(victims.size() == 1, "target", slot, " has not one process");
    if (victims.empty()) return;
    stage_.audit.Struck(*victims[0]);
    fault(*victims[0]);
    const auto is_replaced = [&] {
      return std::ranges::any_of(Named(slot), [&](Process* next) { return next != victims[0]; });
    };
    Show(figure.c_str(), SecondsUntil(is_replaced), most);
    world_.RunFor(10s);
  }

  // Waits for a process whose name starts so. It counts as struck.
  Process& Victim(const std::string& prefix) {
    SecondsUntil([&] { return !Named(prefix).empty(); });
    Process& victim = *Named(prefix).at(0);
    stage_.audit.Struck(victim);
    return victim;
  }

  // The longest time in which no task saves a step.
  void ShowStall(const char* figure, Duration most = kOneFault) {
    double longest = 0;
    for (const Time end = world_.now() + kPromise; world_.now() < end;) {
      longest = std::max(
          longest, SecondsUntil([&, before = SavedSteps()] { return SavedSteps() > before; }));
    }
    Show(figure, longest, Seconds(most));
  }

  // None of these faults ever heals.
  void Hangs() {
    StartTraining();
    // A custom worker's step may take 20 s.
    const Duration for_worker = scenario_.job.custom_worker() ? kPromise : kOneFault;
    Victim("worker1.").hangs = UINT32_MAX;
    ShowStall("seconds of stall when a worker hangs", for_worker);
    Victim("worker2.1@").hangs = UINT32_MAX;
    Victim("worker2.2@").hangs = UINT32_MAX;
    ShowStall("and when its successor hangs too", for_worker);
    Victim("server1.").hangs = UINT32_MAX;
    ShowStall("when a server's disk hangs");
    const MachineId server = Named("server2.").at(0)->machine();
    Cut(Victim("worker3.").machine(), server);
    ShowStall("when a worker's link to a server is cut");
    Victim("worker4.1@").Kill();
    Cut(Victim("worker4.2@").machine(), server);
    ShowStall("when it is cut before the server has welcomed the worker");
    Cut(Victim("server4.").machine(), Victim("server5.").machine());
    ShowStall("when a link between servers is cut");
  }

  void Verdicts() {
    StartTraining();
    const auto stop = [](Process& victim) {
      victim.shows_pause = true;
      victim.Pause();
    };
    const auto lose_power = [this](Process& victim) { machines_[victim.machine()].LosePower(); };
    for (const std::string& role : {"worker"s, "server"s}) {
      TimeVerdict("seconds to replace a killed " + role, role + "1.", &Process::Kill, 2);
      TimeVerdict("seconds to replace a stopped " + role, role + "4.", stop, 2);
      TimeVerdict("seconds to replace a " + role + " whose machine vanished", role + "7.",
                  lose_power, 2.5);
    }
    const auto pause = [this](Process& victim) { Pause(machines_[victim.machine()]); };
    TimeVerdict("seconds to replace a worker that was paused with its agent", "worker9.", pause,
                2.5);
    for (Process* process : machines_[Named("worker9.1@").at(0)->machine()].processes())
      process->Resume();
  }

  // Each fault strikes the first backup of another shard.
  void Backups() {
    StartTraining();
    ShardId shard = 0;
    const auto time = [&](const char* figure, const std::function<void(Process&)>& fault) {
      Process& victim = *Named(absl::StrCat("server", scenario_.job.servers() + shard, ".")).at(0);
      stage_.audit.Struck(victim);
      fault(victim);
      // No commit waits until the primary sends an entry, and steps can be a second apart.
      const auto is_dropped = [&] { return in_sync_[shard] < 3; };
      idle_primary_ = Named(absl::StrCat("server", shard, ".")).at(0);
      const double quiet = SecondsUntil([&] { return idle_primary_ == nullptr || is_dropped(); });
      // If no entry came, one from before the fault was waiting all along.
      Show(figure, is_dropped() ? quiet : SecondsUntil(is_dropped), 0.5);
      world_.RunFor(15s);
      ++shard;
    };
    time("seconds that commits wait for a backup that vanished",
         [this](Process& victim) { machines_[victim.machine()].LosePower(); });
    time("seconds that commits wait for a backup whose disk hangs",
         [](Process& victim) { victim.hangs = UINT32_MAX; });
    time("seconds that commits wait for a backup that its primary cannot reach",
         [this](Process& victim) {
           const Process& primary = *Named("server2.").at(0);
           stage_.audit.Struck(primary);
           Cut(victim.machine(), primary.machine());
         });
  }

  Machine& MachineOfServer(ServerId server) {
    return machines_[Named(absl::StrCat("server", server, ".")).at(0)->machine()];
  }

  void DemandAllReplicas(const char* figure) {
    world_.RunFor(2s);
    Show(figure, SecondsUntil([this] { return masters_.last_answer().degraded_shards() == 0; }),
         Seconds(kPromise));
  }

  // Every machine that is left already has a peer of the lost servers.
  void SmallRing() {
    StartTraining();
    const ServerId first = world_.random().Below(scenario_.job.servers());
    Machine& one = MachineOfServer(first);
    Machine& other = MachineOfServer((first + 1) % scenario_.job.servers());
    one.LosePower();
    if (world_.random().OneIn(2)) ShowRecovery("one machine is lost");
    other.LosePower();
    ShowRecovery("two machines are lost");
    if (world_.random().OneIn(2)) {
      for (Machine& machine : machines_) {
        if (!machine.up()) continue;
        machine.LosePower();
        machine.Boot();
      }
      ShowRecovery("the rest have restarted");
    }
    one.Boot();
    other.Boot();
    DemandAllReplicas("seconds until every shard has all its replicas, once they are back");
  }

  // The job was submitted to machines of which only two or three are left for servers.
  void LostBeforeStart() {
    BootGently();
    const MachineId left = (scenario_.job.servers() + 1) / 2;
    for (MachineId id = left; id < scenario_.server_machines; ++id) machines_[id].LosePower();
    masters_.Submit();
    Show("seconds until every task has saved a step", SecondsUntil([this] { return AllTrain(); }),
         Seconds(kPromise));
    for (Machine& machine : machines_) machine.Boot();
    DemandAllReplicas("seconds until every shard has all its replicas, once they are back");
  }

  // With two replicas, the other machine goes for good just as the drain begins to move a server.
  void Drains() {
    StartTraining();
    Machine& drained = MachineOfServer(0);
    Machine& other = MachineOfServer(1);
    stage_.audit.Struck(drained.id());
    drained.GiveNotice();
    const auto is_moving = [&] {
      const pb::MasterState saved = masters_.SavedState();
      return saved.shards(0).config().in_sync_size() < 2;
    };
    world_.RunUntil(is_moving, 10s);
    world_.RunFor(world_.random().OneIn(2) ? 0s : world_.random().Between(0s, 20ms));
    other.Destroy();
    ShowRecovery("the other replica's machine is lost during a drain");
  }

  // All servers' machines get notice, and go for good as soon as each shard has a replica in sync
  // on another.
  void RingNotice() {
    StartTraining();
    std::vector<Machine*> doomed;
    for (ServerId id = 0; id < scenario_.job.servers(); ++id)
      doomed.push_back(&MachineOfServer(id));
    for (Machine* machine : doomed) {
      stage_.audit.Struck(machine->id());
      machine->GiveNotice();
    }
    const auto is_safe = [](const pb::ShardState& shard) {
      return std::ranges::any_of(shard.config().in_sync(),
                                 [](const pb::Member& member) { return member.attempt() > 1; });
    };
    const auto all_are_safe = [&] {
      const pb::MasterState saved = masters_.SavedState();
      return std::ranges::all_of(saved.shards(), is_safe);
    };
    Show("seconds until each shard has a new replica", SecondsUntil(all_are_safe), 5);
    for (Machine* machine : doomed) machine->Destroy();
    ShowRecovery("the machines with notice are gone");
  }

  // The longest that any task, a lost one too, goes without saving a step in the coming span.
  void ShowLongestStep(const char* figure, Duration span, double most) {
    std::vector<std::pair<StepNumber, Time>> saved(scenario_.job.workers(), {0, world_.now()});
    Duration longest{};
    for (const Time end = world_.now() + span; world_.now() < end; world_.RunFor(20ms)) {
      for (TaskIndex task = 0; task < saved.size(); ++task) {
        stage_.audit.Require(!stage_.audit.HasFinished(task), "target", "the job is too short");
        longest = std::max(longest, world_.now() - saved[task].second);
        const StepNumber steps = stage_.audit.SavedSteps(task);
        if (steps > saved[task].first) saved[task] = {steps, world_.now()};
      }
    }
    Show(absl::StrCat("seconds of the longest step ", figure).c_str(), Seconds(longest), most);
  }

  // At random among the first machines, but no shard's last replica: no job survives that.
  std::set<MachineId> DrawVictims(uint32_t count, uint32_t among) {
    const ShardMap map(scenario_.job);
    std::vector<MachineId> homes(map.servers());
    for (ServerId id = 0; id < homes.size(); ++id) homes[id] = MachineOfServer(id).id();
    std::set<MachineId> victims;
    const auto is_lost = [&](ServerId id) { return victims.contains(homes[id]); };
    while (victims.size() < count) {
      const MachineId drawn = world_.random().Below(among);
      if (machines_[drawn].up()) victims.insert(drawn);
      for (ShardId shard = 0; shard < map.shards(); ++shard) {
        if (std::ranges::all_of(map.ServersOf(shard), is_lost)) victims.erase(drawn);
      }
    }
    return victims;
  }

  // Machines go without a reset, as preempted ones do. The audit demands that no other is replaced.
  void Preemption() {
    stage_.all_workers_read = true;
    const uint32_t spares = scenario_.server_machines / 6;
    const uint32_t used = scenario_.server_machines - spares;
    for (Machine& machine : machines_) {
      if (machine.id() < used || scenario_.RunsOnlyMasters(machine.id())) machine.Boot();
    }
    world_.RunFor(10s);
    masters_.Submit();
    SecondsUntil([this] { return AllTrain(); });
    ShowLongestStep("without a fault", world_.random().Between(6s, 7s), 1);
    MachineOfServer(1).Destroy();
    ShowLongestStep("when a server's machine is lost", 8s, 3);
    machines_[Named(absl::StrCat("worker", scenario_.job.workers() / 2, ".")).at(0)->machine()]
        .Destroy();
    ShowLongestStep("when a worker's machine is lost", 8s, 3);
    for (const MachineId id : DrawVictims(used / 5, used)) machines_[id].Destroy();
    ShowLongestStep("when a fifth of all machines are lost", 12s, 3);
    for (MachineId id = used; id < scenario_.server_machines; ++id) machines_[id].Boot();
    ShowLongestStep("when others come in their place", 6s, 3);
    for (const Duration pause : {1200ms, 7000ms}) {
      const std::vector<Process*> paused = Pause(MachineOfServer(2));
      world_.After(pause, [paused] { std::ranges::for_each(paused, &Process::Resume); });
      ShowLongestStep("when a machine pauses", pause + 3s, 5);
    }
    machines_[masters_.newest()->machine()].Destroy();
    MachineOfServer(3).Destroy();
    ShowLongestStep("when the master's machine is lost with a server's", 15s, Seconds(kPromise));
  }

  Stage& stage_;
  const Scenario& scenario_;
  World& world_;
  std::deque<Machine>& machines_;
  Masters& masters_;
  const Process* idle_primary_ = nullptr;
  const decltype(Stage::on_frame) others_;
  std::set<std::string> heard_;
  std::map<ShardId, int> in_sync_;  // How many replicas each primary was last told to wait for.
};

}  // namespace

void PlayTrial(Stage& stage, std::deque<Machine>& machines, Masters& masters) {
  TrialRun(stage, machines, masters).Play();
}

}  // namespace nightjar::sim
