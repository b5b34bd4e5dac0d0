#include "sim/cluster/machine.h"

#include <csignal>

#include "shard/server.h"
#include "sim/cluster/audited_weights.h"
#include "sim/cluster/workload.h"

namespace nightjar::sim {

class Machine::Agent : public Node {
 public:
  Agent(Machine& machine, Process& self)
      : machine_(machine),
        stage_(machine.stage_),
        self_(self),
        incarnation_(stage_.world.NewId()) {}

  void OnFrame(Time, ConnectionId, FrameType, ByteView payload) override {
    const pb::Control message = ParseControl(payload).value_or(pb::Control());
    if (message.has_launch() && message.launch().incarnation() == incarnation_) {
      Launch(message.launch());
    }
    if (message.has_stop()) Stop(message.stop().process());
  }

  void OnClosed(Time, ConnectionId) override { master_ = 0; }

  Time Poll(Time now) override {
    if (now >= next_look_) {
      next_look_ = now + stage_.world.random().Between(200ms, 400ms);
      FindMaster();
    }
    for (auto& [key, child] : children_) changed_ |= Refresh(child);
    if (master_ != 0 && (changed_ || now >= next_report_)) {
      SendControl(self_, master_, Report());
      changed_ = false;
      next_report_ = now + std::chrono::milliseconds(stage_.scenario.job.report_interval_ms());
    }
    return master_ == 0 ? next_look_ : std::min(next_look_, next_report_);
  }

 private:
  using ChildKey = std::tuple<int, uint32_t, AttemptNumber>;
  struct Child {
    pb::ProcessReport report;
    Process* process = nullptr;
    std::function<void(const std::string&)> set_master_address;
    std::shared_ptr<bool> dismissed = std::make_shared<bool>();
  };

  static ChildKey KeyOf(const pb::ProcessId& id) { return {id.role(), id.id(), id.attempt()}; }

  void FindMaster() {
    if (stage_.ReachesStore(machine_.id_) && stage_.store.master_address != master_address_) {
      master_address_ = stage_.store.master_address;
      self_.Close(std::exchange(master_, 0));
      for (auto& [key, child] : children_) TellMasterAddress(child);
    }
    if (master_ != 0 || master_address_.empty()) return;
    master_ = self_.Connect(master_address_);
    changed_ = true;
  }

  void TellMasterAddress(const Child& child) {
    if (child.process == nullptr) return;
    child.process->Post(
        [set = child.set_master_address, address = master_address_] { set(address); });
  }

  void Launch(const pb::Launch& launch) {
    const ChildKey key = KeyOf(launch.process());
    if (!launched_.insert(key).second) return;
    *children_[key].report.mutable_process() = launch.process();
    changed_ = true;
    const auto start = [this, key] {
      if (children_.contains(key)) Start(children_[key]);
    };
    self_.Post(start, stage_.world.random().Around(10ms));
  }

  // A signal takes a while to land, and the process goes on until then.
  void Stop(const pb::ProcessId& id) {
    launched_.insert(KeyOf(id));
    const auto entry = children_.extract(KeyOf(id));
    if (!entry || entry.mapped().process == nullptr) return;
    stage_.world.After(stage_.world.random().Around(20ms),
                       [process = entry.mapped().process] { process->Kill(); });
  }

  void Start(Child& child) {
    const pb::ProcessId& id = child.report.process();
    const bool is_server = id.role() == pb::ProcessId::SERVER;
    const uint64_t pid = stage_.world.NewId();
    child.process = &machine_.Spawn(absl::StrCat(is_server ? "server" : "worker", id.id(), ".",
                                                 id.attempt(), "@", machine_.id_));
    stage_.audit.Started(id, *child.process);
    child.process->on_death = [&self = self_] { self.Post([] {}); };
    child.report.set_pid(pid);
    is_server ? StartServer(child) : StartWorker(child);
    TellMasterAddress(child);
    changed_ = true;
  }

  template <typename Condition>
  static void ExitWhen(Child& child, Condition is_dismissed) {
    child.process->after_poll = [is_dismissed, process = child.process, flag = child.dismissed] {
      *flag = is_dismissed();
      if (*flag) process->Kill();
    };
  }

  void StartServer(Child& child) {
    const pb::ProcessId& id = child.report.process();
    Process& process = *child.process;
    // Only one process may have the folder.
    if (Process* earlier = std::exchange(machine_.servers_[id.id()], &process)) earlier->Kill();
    stage_.audit.probes.Hit(Probe::kServerMoved,
                            machine_.folders_.insert(id.id()).second && id.attempt() > 1);
    const auto create = std::bind_front(CreateAuditedWeights, std::ref(stage_.audit));
    ServerSetup setup{.job = stage_.scenario.job,
                      .id = id.id(),
                      .attempt = id.attempt(),
                      .address = process.name(),
                      .seed = stage_.world.random().Next(),
                      .initial_weights = std::bind_front(create, std::cref(stage_.scenario.job)),
                      .export_part = std::bind_front(&Audit::Export, &stage_.audit),
                      .create_weights = create,
                      .uncommitted_bytes_limit = stage_.scenario.uncommitted_bytes_limit,
                      .parked_bytes_limit = stage_.scenario.parked_bytes_limit};
    Disk& disk = process.Mount(machine_.disks_.try_emplace(id.id(), stage_.world).first->second);
    Server& server = process.Host(Server::Create(std::move(setup), process, disk, process));
    child.set_master_address = std::bind_front(&Server::SetMasterAddress, &server);
    ExitWhen(child, [&server] { return server.dismissal().has_value(); });
  }

  void StartWorker(Child& child) {
    Process& process = *child.process;
    auto workload =
        std::make_unique<Workload>(stage_.scenario, stage_.audit, process, child.report.process(),
                                   stage_.world.random().Next());
    Session& session = process.Host(std::move(workload)).session();
    child.set_master_address = std::bind_front(&Session::SetMasterAddress, &session);
    ExitWhen(child, [&session] { return session.end().has_value(); });
  }

  // Half of the pauses show as stopped, like SIGSTOP. The rest do not, like a hung process.
  static bool Refresh(Child& child) {
    if (child.process == nullptr) return false;
    const bool stopped = child.process->paused() && Mix64(child.report.pid()) % 2 == 0;
    const auto state = !child.process->alive() ? pb::ProcessReport::EXITED
                       : stopped               ? pb::ProcessReport::STOPPED
                                               : pb::ProcessReport::RUNNING;
    if (state == child.report.state()) return false;
    child.report.set_state(state);
    if (!child.process->alive() && !*child.dismissed) child.report.set_signal(SIGKILL);
    return true;
  }

  pb::Control Report() const {
    const Scenario& scenario = stage_.scenario;
    pb::Control message;
    pb::AgentReport& report = *message.mutable_agent_report();
    report.set_job(scenario.job.id());
    report.set_name(machine_.name());
    report.set_incarnation(incarnation_);
    report.set_host(machine_.host());
    report.set_cores(scenario.cores);
    report.set_memory_bytes(uint64_t{4} << 30);
    report.set_disk_bytes(uint64_t{100} << 30);
    report.set_runs_servers(machine_.id_ < scenario.server_machines);
    report.set_runs_workers(!report.runs_servers() || scenario.worker_machines == 0);
    report.set_draining(machine_.draining);
    report.set_whole_cluster(scenario.one_machine);
    for (const auto& [key, child] : children_) *report.add_processes() = child.report;
    for (const ServerId server : machine_.folders_) report.add_server_disks(server);
    return message;
  }

  Machine& machine_;
  Stage& stage_;
  Process& self_;
  const uint64_t incarnation_;
  std::string master_address_;
  ConnectionId master_ = 0;
  Time next_look_;
  Time next_report_;
  bool changed_ = false;
  std::map<ChildKey, Child> children_;
  std::set<ChildKey> launched_;
};

std::vector<Process*> Machine::processes() const {
  std::vector<Process*> live = processes_;
  std::erase_if(live, [](const Process* process) { return !process->alive(); });
  return live;
}

Process* Machine::server(ServerId server) const {
  const auto found = servers_.find(server);
  return found != servers_.end() && found->second->alive() ? found->second : nullptr;
}

Process& Machine::Spawn(std::string name) {
  stage_.world.Trace(name, " starts");
  processes_ = processes();
  return *processes_.emplace_back(&stage_.Spawn(std::move(name), id_));
}

void Machine::Boot() {
  if (up()) return;
  agent_ = &Spawn(absl::StrCat("agent@", id_));
  agent_->Host(std::make_unique<Agent>(*this, *agent_));
  agent_->on_death = [this] {
    stage_.audit.Struck(id_);
    for (Process* process : processes()) process->Kill();
  };
}

void Machine::LosePower() {
  const std::vector<Process*> live = processes();
  for (auto process = live.rbegin(); process != live.rend(); ++process) (*process)->PowerOff();
  for (auto& [server, disk] : disks_) disk.LosePower();
}

void Machine::Destroy() {
  LosePower();
  for (auto& [server, disk] : disks_) disk.Restore({});
  folders_.clear();
  ++generation_;
}

}  // namespace nightjar::sim
