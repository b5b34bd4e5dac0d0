#include "sim/cluster/sim_agent.h"

#include <csignal>

#include "cluster/records/earlier_jobs.h"
#include "core/replica/server.h"
#include "sim/cluster/audited_weights.h"
#include "sim/cluster/workload.h"

namespace nightjar::sim {
namespace {

AgentSetup SetupFor(Machine& machine, const Process& self) {
  const Scenario& scenario = machine.stage().scenario;
  AgentSetup setup{.member = {.remembered = machine.known_cluster(),
                              .store_has_login = scenario.store_password,
                              .check_in_interval = 30s},
                   .drain_time = scenario.damage ? scenario.offers[machine.id()].notice : 20s,
                   .seed = machine.stage().world.random().Next()};
  const bool only_masters = scenario.RunsOnlyMasters(machine.id());
  setup.offer.set_runs_master(only_masters || scenario.master_machines == 0);
  if (setup.offer.runs_master()) setup.member.address = self.name();
  for (MachineId id = scenario.machines() - 1; scenario.join && scenario.RunsOnlyMasters(id);
       --id) {
    setup.member.seeds.push_back(absl::StrCat("agent@", id));
  }
  pb::AgentReport& report = *setup.offer.mutable_machine();
  report.set_name(machine.name());
  report.set_host(machine.host());
  report.set_cores(scenario.cores);
  if (scenario.domains > 0) report.set_domain(absl::StrCat(machine.id() % scenario.domains));
  report.set_memory_bytes((scenario.shards_grow && machine.id() % 3 == 0 ? 2ULL : 4ULL) << 30);
  const bool for_servers = machine.id() < scenario.server_machines;
  report.set_runs_servers(for_servers || (scenario.workers_hold_replicas && !only_masters));
  report.set_runs_workers(!only_masters && (!for_servers || scenario.worker_machines == 0));
  report.set_whole_cluster(scenario.one_machine);
  if (scenario.damage) {
    const Offer& offer = scenario.offers[machine.id()];
    report.set_runs_servers(offer.servers);
    report.set_runs_workers(offer.workers);
    report.set_memory_bytes(offer.memory);
    machine.stage().world.Trace("it offers ", report.ShortDebugString(), " disk: ", offer.disk,
                                offer.is_slow ? " slowly" : "");
  }
  return setup;
}

class SimAgent : public Node, public AgentHost, public Launcher {
 public:
  SimAgent(Machine& machine, Process& self)
      : machine_(machine),
        stage_(machine.stage()),
        self_(self),
        agent_(SetupFor(machine, self), self, client_, *this) {}

  Agent& agent() { return agent_; }

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    agent_.OnFrame(now, connection, type, payload);
  }
  void OnClosed(Time now, ConnectionId connection) override { agent_.OnClosed(now, connection); }
  Time Poll(Time now) override {
    Reap(now);
    const Time wake = agent_.Poll(now);
    if (agent_.exit()) {
      if (agent_.may_have_seat() && stage_.ReachesStore(machine_.id())) Resign();
      self_.Kill();
    }
    return wake;
  }

  Launcher& JoinJob(const pb::CurrentJob& job) override {
    job_ = &stage_.JobOf(job.job());
    return *this;
  }
  bool HoldsServers(const std::string& job) override {
    return !ServersOf(stage_.JobOf(job)).empty();
  }
  pb::StoreMark RecallStoreMark(const std::string& job) override {
    return machine_.store_mark(job);
  }
  void KeepStoreMark(const std::string& job, const pb::StoreMark& mark) override {
    if (self_.alive()) machine_.store_mark(job) = mark;
  }
  void LeaveJob() override {
    for (const auto& [pid, child] : children_) child->process->Kill();
  }
  absl::StatusOr<CurrentRecord> ReadCurrent() override {
    NJ_RETURN_IF_ERROR(ReachStore({}));
    return stage_.store.current;
  }
  absl::Status SwapCurrent(uint64_t expected, const pb::CurrentJob& job) override {
    NJ_RETURN_IF_ERROR(ReachStore({.written_bytes = job.ByteSizeLong()}));
    if (stage_.store.current.version != expected) return absl::AbortedError("lost the race");
    stage_.store.current = {job, expected + 1};
    const bool loses_reply =
        stage_.scenario.weather != Weather::kCalm && stage_.world.random().OneIn(10);
    return loses_reply ? absl::UnavailableError("the reply was lost") : absl::OkStatus();
  }
  absl::StatusOr<DelegatesRecord> ReadDelegates() override {
    NJ_RETURN_IF_ERROR(ReachStore({}));
    return stage_.store.delegates;
  }
  absl::Status SwapDelegates(uint64_t expected, const pb::Delegates& delegates) override {
    NJ_RETURN_IF_ERROR(ReachStore({.reads = 2, .written_bytes = delegates.ByteSizeLong()}));
    if (stage_.store.delegates.version != expected) return absl::AbortedError("lost the race");
    stage_.store.delegates = {delegates, expected + 1};
    stage_.world.Trace(self_.name(), " writes the delegates ", delegates.ShortDebugString());
    return absl::OkStatus();
  }
  void LeaveStore() override { client_.Disconnect(); }
  absl::StatusOr<pb::AgentReport> OnCheckIn(const CheckIn& check_in) override {
    machine_.known_cluster() = check_in.known;
    pb::AgentReport disk;
    disk.set_disk_bytes(stage_.scenario.DiskOf(machine_.id()));
    return disk;
  }
  void OnNotice(const pb::Notice&) override {}
  // A simulated hang is the process's, never the disk's.
  absl::Status TryDisk(uint64_t) override { return absl::OkStatus(); }
  pb::LinkSurvey TryLinks(const std::string&, pb::LinkSurvey servers) override {
    const World& world = stage_.world;
    for (const std::string& address : std::exchange(*servers.mutable_addresses(), {})) {
      const Process* server = world.Listener(address);
      if (server != nullptr && server->alive() && !server->paused() &&
          !world.Blocked(machine_.id(), server->machine()) &&
          !world.Blocked(server->machine(), machine_.id())) {
        servers.add_addresses(address);
      }
    }
    return servers;
  }
  // A run ends with its chains, so only a resized job's replicas matter.
  void RemoveSpentJobs(const pb::CurrentJob& current) override {
    for (const OtherJob& next : stage_.continuations) {
      const std::string& id = next.job.origin.continues();
      const pb::CurrentJob* record = FindJobRecord(current, id);
      if (!self_.alive() || !next.job.origin.resizes() || record == nullptr ||
          NeedsReplicas(*record) || IsFallback(current, id))
        continue;
      const StagedJob& spent = stage_.JobOf(id);
      for (const ServerId server : ServersOf(spent)) {
        const ServerId folder = spent.first_folder + server.value();
        if (machine_.server(folder) == nullptr) machine_.RemoveFolder(folder);
      }
    }
  }
  void RemoveServers(const std::string&) override {}

  absl::StatusOr<pb::ProcessReport> Start(const pb::Launch& launch, size_t) override {
    const pb::ProcessId& id = launch.process();
    const auto pid = static_cast<Pid>(stage_.world.NewId());
    const auto child = children_[pid] = std::make_shared<Child>();
    const std::string slot = id.role() == pb::ProcessId::MASTER   ? "master"
                             : id.role() == pb::ProcessId::SERVER ? absl::StrCat("server", id.id())
                                                                  : absl::StrCat("worker", id.id());
    Process& process = machine_.Spawn(
        absl::StrCat(slot, ".", id.attempt(), "@", machine_.id(), job_->name_suffix));
    child->process = &process;
    process.on_pause = process.on_death = [&self = self_] { self.Post([] {}); };
    if (id.role() == pb::ProcessId::MASTER) {
      job_->host_master(process, id.attempt(),
                        [this, &self = self_] { self.Post([this] { agent_.OnMasterListens(); }); });
    } else {
      job_->audit.Started(id, process);
      SimDisk* disk =
          id.role() == pb::ProcessId::SERVER
              ? &machine_.TakeFolder(job_->first_folder + id.id(), id.attempt(), process)
              : nullptr;
      std::tie(child->link, child->own_end) = Connection::Pair(stage_.world, self_, process);
      const auto run = [this, child, id, disk] {
        disk != nullptr ? RunServer(*child, id, *disk) : RunWorker(*child, id);
      };
      process.Post(run, stage_.world.random().Around(10ms));
    }
    pb::ProcessReport report;
    report.set_pid(pid);
    return report;
  }

  // A signal takes a while to land, and the process goes on until then.
  void Kill(Pid pid) override {
    stage_.world.After(stage_.world.random().Around(20ms),
                       [process = children_.at(pid)->process] { process->Kill(); });
  }

  void Continue(Pid pid) override { children_.at(pid)->process->Resume(); }

  ConnectionId LinkTo(Pid pid) override { return children_.at(pid)->link; }
  void RemoveServer(uint32_t id) override { machine_.RemoveFolder(job_->first_folder + id); }
  void WindDown() override {}

  void Describe(pb::AgentReport& report) override {
    report.set_disk_bytes(stage_.scenario.DiskOf(machine_.id()));
    if (stage_.scenario.hosts_steal()) ReportSteal(report);
    for (const ServerId server : ServersOf(*job_)) report.add_server_disks(server);
    // A finished task that leaves a recalled machine leaves no record of a move.
    for (const auto& [pid, child] : children_) {
      if (report.draining() && child->process->name().starts_with("worker")) {
        stage_.audit.Struck(*child->process);
      }
    }
  }

 private:
  // In each spell, one machine in three says that it gets a fifth of its time. So leads move at any
  // moment, in the midst of other faults.
  void ReportSteal(pb::AgentReport& report) {
    constexpr Duration kSpell = 4s;
    const Time now = stage_.world.now();
    const double passed = (now - std::exchange(reported_at_, now).value_or(now)) / 1.0s;
    const uint64_t spell = Mix64(stage_.scenario.job.seed() + now.time_since_epoch() / kSpell);
    report.set_worked_seconds(worked_seconds_ += passed);
    report.set_stolen_seconds(stolen_seconds_ +=
                              Mix64(spell + machine_.id()) % 3 == 0 ? 4 * passed : 0);
  }

  std::optional<Time> reported_at_;
  double worked_seconds_ = 0;
  double stolen_seconds_ = 0;

  using SyncNotes = std::map<std::pair<uint32_t, ShardId>, SyncNote>;
  struct Child {
    Process* process = nullptr;
    pb::ProcessReport::State state = pb::ProcessReport::RUNNING;
    ConnectionId link = 0;
    ConnectionId own_end = 0;
    bool dismissed = false;
    bool crashed = false;
  };

  std::vector<ServerId> ServersOf(const StagedJob& job) const {
    std::vector<ServerId> servers;
    for (const ServerId folder : machine_.folders()) {
      const uint32_t server = folder.value() - job.first_folder;
      if (server < ShardMap(job.scenario.job).servers()) servers.emplace_back(server);
    }
    return servers;
  }

  void Resign() {
    SimStore& store = stage_.store;
    if (agent_.ReleaseClaim(store.current.job)) ++store.current.version;
    if (agent_.LeaveSeat(store.delegates.record)) ++store.delegates.version;
  }

  absl::Status ReachStore(StoreClient::Calls calls) {
    return client_.Admit(calls) && stage_.ReachesStore(machine_.id())
               ? absl::OkStatus()
               : absl::UnavailableError("no answer");
  }

  template <typename Condition>
  static void ExitWhen(Child& child, Condition is_dismissed) {
    child.process->after_poll = [is_dismissed, &child] {
      child.dismissed = is_dismissed();
      if (child.dismissed) child.process->Kill();
    };
  }

  void RunServer(Child& child, const pb::ProcessId& id, SimDisk& disk) {
    Process& process = *child.process;
    const auto create = std::bind_front(CreateAuditedWeights, std::ref(job_->audit));
    const auto exported = std::make_shared<Time>();
    const auto export_part = [&audit = job_->audit, &stage = stage_,
                              shifts = job_->scenario.shifts_parts(),
                              exported](const FinishedShard& shard) {
      *exported = stage.world.now();
      if (shifts) audit.level.Shifted(shard.settlement);
      return audit.Export(shard.id, shard.weights);
    };
    const pb::SavePoint& base = job_->scenario.job.base();
    ServerSetup setup{
        .job = job_->scenario.job,
        .id = id.id(),
        .attempt = id.attempt(),
        .address = process.name(),
        .seed = stage_.world.random().Next(),
        .initial_weights = std::bind_front(create, std::cref(job_->scenario.job)),
        .export_part = export_part,
        .create_part = std::bind_front(&SaveStorage::CreatePart, &stage_.saves),
        .open_part = std::bind_front(&SaveStorage::OpenPart, &stage_.saves),
        .free_disk_bytes =
            [seed = job_->scenario.job.seed()] { return seed % 2 == 0 ? 16'000 : UINT64_MAX; },
        .storage_progress = [exported] { return *exported; },
        .create_weights = create,
        .deal_chunk = DealAuditedChunk,
        .sync_note = [notes = sync_notes_,
                      server = job_->first_folder + id.id()](ShardId shard) -> SyncNote& {
          return (*notes)[{server, shard}];
        },
        .initial_weights_are_stored = job_->scenario.has_parent,
        .limits = job_->scenario.limits};
    if (stage_.saves.IsDamaged(base.number())) stage_.audit.Struck(process);
    // Now and then a successor cannot read the model that the job started from. If a server's
    // successors all lacked it, the job would rightly fail.
    if (id.attempt() > 1 && stage_.scenario.weather == Weather::kStorm &&
        stage_.world.random().OneIn(16) && ++job_->starts_without_init[id.id()] <= 2 &&
        !IsLastTry(id.id())) {
      stage_.audit.Struck(process);
      setup.initial_weights = [](ShardId) { return absl::NotFoundError("--init has moved"); };
    }
    if (job_->scenario.weights_have_threads) {
      WeightsThreads& threads = job_->audit.weights_threads();
      setup.run_beside = [&threads, &process](ShardId, std::function<void()> task) {
        threads.Post(process, std::move(task));
      };
      process.on_death = [&threads, &process, tell_agent = process.on_death] {
        threads.RunAllOf(process);
        tell_agent();
      };
    }
    if (stage_.refuses_snapshots) {
      setup.create_weights = [](auto&&...) { return absl::UnimplementedError("unknown version"); };
    }
    Server& server =
        process.Host(Server::Create(std::move(setup), process, process.Mount(disk), process));
    server.SetAgent(child.own_end);
    ExitWhen(child, [&server] { return server.dismissal().has_value(); });
  }

  void RunWorker(Child& child, const pb::ProcessId& id) {
    Process& process = *child.process;
    auto workload = std::make_unique<Workload>(job_->scenario, job_->audit, process, id,
                                               stage_.world.random().Next());
    workload->hung = [&process] { return process.hangs > 0; };
    workload->hurries = [&stage = stage_] { return stage.workers_hurry; };
    if (stage_.all_workers_read) workload->AlwaysRead();
    workload->SetAgent(child.own_end);
    Session& session = process.Host(std::move(workload)).session();
    ExitWhen(child, [&session] { return session.end().has_value(); });
    if (!stage_.scenario.LacksInput(machine_.id())) return;
    process.hangs = 1;
    const auto crash = [&child] {
      child.crashed = true;
      child.process->Kill();
    };
    process.Post(crash, stage_.world.random().Between(0s, 1s));
  }

  // Other faults have failed this server three times before the job could start. A fourth failure
  // rightly ends the job.
  bool IsLastTry(ServerId server) const {
    pb::MasterState state;
    NJ_CHECK(state.ParseFromString(job_->saved.state.value_or("")));
    return state.summary().state() == pb::JobStatus::STARTING &&
           static_cast<int>(server) < state.servers_size() &&
           state.servers(static_cast<int>(server)).attempt().crashes() >= 3;
  }

  // Half of the pauses show as stopped, like SIGSTOP. The rest do not, like a hung process.
  void Reap(Time now) {
    for (auto next = children_.begin(); next != children_.end();) {
      const auto [pid, child] = *next++;
      const bool alive = child->process->alive();
      const bool stopped =
          child->process->paused() && child->process->shows_pause.value_or(Mix64(pid) % 2 == 0);
      pb::ProcessReport change;
      change.set_pid(pid);
      change.set_state(!alive    ? pb::ProcessReport::EXITED
                       : stopped ? pb::ProcessReport::STOPPED
                                 : pb::ProcessReport::RUNNING);
      if (std::exchange(child->state, change.state()) == change.state()) continue;
      if (child->crashed) change.set_exit_code(1);
      if (!alive && !child->dismissed && !child->crashed) change.set_signal(SIGKILL);
      if (!alive) children_.erase(pid);
      agent_.OnProcess(now, change);
    }
  }

  Machine& machine_;
  Stage& stage_;
  StagedJob* job_ = nullptr;  // The last that it joined.
  Process& self_;
  StoreClient client_{stage_.world, stage_.scenario, stage_.store_load, self_};
  std::map<Pid, std::shared_ptr<Child>> children_;
  std::shared_ptr<SyncNotes> sync_notes_ = std::make_shared<SyncNotes>();
  Agent agent_;
};

}  // namespace

Agent& HostAgent(Machine& machine, Process& process) {
  return process.Host(std::make_unique<SimAgent>(machine, process)).agent();
}

}  // namespace nightjar::sim
