#include "core/master/fake_cluster.h"

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include <cmath>
#include <ctime>

#include "core/master/state/cluster.h"

namespace nightjar {
namespace {

uint32_t Ms(Duration duration) { return static_cast<uint32_t>(duration / 1ms); }

bool Alive(const FakeCluster::Process& process) {
  return process.kernel.state() != pb::ProcessReport::EXITED;
}

void AddSilence(google::protobuf::RepeatedPtrField<pb::Silence>& list,
                const FakeCluster::Process& process, Duration duration) {
  pb::Silence& silence = *list.Add();
  silence.set_id(process.id());
  silence.set_attempt(process.attempt());
  silence.set_ms(Ms(duration));
}

// A worker's sums are one byte, so the total's size counts the splits that were scored.
class JoiningFinisher : public Finisher {
 public:
  bool NeedsSettlement() const override { return false; }
  bool Add(const std::string& sums) override {
    joined_ += sums;
    return true;
  }
  std::string Settle(const pb::ReplicaReport& /*totals*/) override { return ""; }
  std::string Sums() const override { return joined_; }

 private:
  std::string joined_;
};

}  // namespace

FakeCluster::FakeCluster(FakeShape shape) : tasks(shape.workers), shape_(shape) {
  setup.reports_per_second = shape.reports_per_second;
  setup.job.set_id("job");
  setup.job.set_workers(shape.workers);
  setup.job.set_least_workers(shape.least_workers);
  setup.job.set_threads(shape.threads);
  setup.job.set_servers(shape.servers);
  setup.job.set_replicas(std::min(shape.servers, shape.replicas));
  setup.job.set_spread_replicas(shape.spread);
  setup.job.set_max_damaged_share(0.01);
  for (uint32_t i = 0; i < shape.matrices; ++i) setup.job.add_matrices()->set_width(1);
  for (uint32_t i = 0; i < shape.splits; ++i) setup.plan.splits.push_back(std::to_string(i));
  setup.plan.scoring.resize(shape.eval_splits);
  setup.plan.scoring.resize(shape.eval_splits + shape.closing_splits, {.closes = true});
  setup.plan.estimated_rows = shape.splits * kRowsInSplit;
  for (uint32_t i = 0; i < shape.machines; ++i) AddMachine();
  StartMaster();
}

FakeCluster::Machine& FakeCluster::AddMachine() {
  pb::AgentReport& report = machines.emplace_back().report;
  report.set_job("job");
  report.set_name(absl::StrCat("agent", machines.size() - 1));
  report.set_host(absl::StrCat("host", machines.size() - 1));
  report.set_incarnation(1);
  report.set_cores(shape_.cores);
  report.set_runs_workers(true);
  report.set_runs_servers(true);
  return machines.back();
}

void FakeCluster::StopMaster() {
  master.reset();
  for (const auto& [connection, peer] : std::exchange(connections_, {})) peer->connection = 0;
  for_master_.clear();
  queued_.clear();
  pending_save_ = nullptr;
}

void FakeCluster::StartMaster() {
  StopMaster();
  setup.saved = stored;
  setup.job_age = now - Time();
  master = *Master::Create(setup, *this, *this, std::make_unique<JoiningFinisher>());
  poll_at_ = now;
}

void FakeCluster::Run(Duration duration) {
  RunUntil([] { return false; }, duration);
}

Duration FakeCluster::RunUntil(const std::function<bool()>& condition, Duration limit) {
  for (const Time start = now; now - start < limit;) {
    Step();
    if (stored && condition()) return now - start;
  }
  return Duration::max();
}

pb::JobStatus FakeCluster::Status() {
  auto status = std::make_shared<std::optional<pb::JobStatus>>();
  for_master_.emplace_back(
      [this, status] { master->QueryStatus([status](const auto& answer) { *status = answer; }); });
  EXPECT_LT(RunUntil([&] { return status->has_value(); }), 1s);
  return status->value_or(pb::JobStatus());
}

FakeCluster::Process* FakeCluster::Find(Role role, uint32_t id) {
  for (auto process = processes.rbegin(); process != processes.rend(); ++process) {
    if (process->kernel.process().role() == role && process->id() == id && Alive(*process)) {
      return &*process;
    }
  }
  return nullptr;
}

AttemptNumber FakeCluster::Running(Role role, uint32_t id) {
  const Process* process = Find(role, id);
  return process == nullptr ? AttemptNumber() : process->attempt();
}

void FakeCluster::Exit(Process& process, int signal, int code, const std::string& last_words) {
  process.kernel.set_state(pb::ProcessReport::EXITED);
  process.kernel.set_signal(signal);
  process.kernel.set_exit_code(code);
  process.kernel.set_last_words(last_words);
  machines[process.machine].has_news = true;
}

void FakeCluster::Freeze(size_t machine, bool frozen) {
  machines[machine].muted = frozen;
  for (Process& process : processes) {
    if (process.machine == machine) process.muted = frozen;
  }
}

void FakeCluster::Cut(Process& process, ServerId server) const {
  process.cut_from.insert(server);
  process.cut_at = now;
}

void FakeCluster::Reboot(size_t index, bool keep_disks) {
  Machine& machine = machines[index];
  Remove(machine, [](const Process&) { return true; });
  machine.inbox.clear();
  for_master_.emplace_back([this, closed = machine.connection] { master->OnClosed(now, closed); });
  Close(machine.connection);
  machine.muted = false;
  machine.report.set_incarnation(machine.report.incarnation() + 1);
  if (!keep_disks) machine.disks = machine.disks_with_data = {};
}

const pb::ShardConfig& FakeCluster::Config(ShardId shard) const {
  return stored->shards(static_cast<int>(shard)).config();
}

bool FakeCluster::Whole() const {
  for (ShardId shard = 0; shard < shape_.servers; ++shard) {
    const pb::ShardConfig& config = Config(shard);
    if (!config.joining().empty() || config.primary().server() != shard) return false;
  }
  return stored->summary().state() == pb::JobStatus::RUNNING;
}

void FakeCluster::Send(ConnectionId connection, FrameType /*type*/, ByteView head,
                       SharedBytes body) {
  ++frames_sent;
  const auto found = connections_.find(connection);
  if (found == connections_.end()) return;
  const std::clock_t start = std::clock();
  found->second->inbox.push_back(*ParseControl(std::string(head).append(body ? body->view() : "")));
  master_cpu_seconds -= static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

void FakeCluster::Close(ConnectionId connection) {
  if (auto closed = connections_.extract(connection)) closed.mapped()->connection = 0;
}

void FakeCluster::Remove(Machine& machine, const std::function<bool(const Process&)>& named) {
  std::erase_if(machine.processes, [&](const Process* process) { return named(*process); });
  processes.remove_if([&](const Process& process) {
    return &machines[process.machine] == &machine && named(process);
  });
}

void FakeCluster::Save(const pb::MasterState& state, std::function<void(bool)> done) {
  EXPECT_FALSE(pending_save_);
  ++saves;
  pending_save_ = [this, &state, done = std::move(done)] {
    if (!store_taken) stored = state;
    tasks.resize(std::max<size_t>(tasks.size(), state.tasks_size()));
    for_master_.emplace_back([done, saved = !store_taken] { done(saved); });
  };
}

void FakeCluster::Publish(const pb::JobResults& publication,
                          std::function<void(absl::Status)> done) {
  EXPECT_TRUE(stored->publishing());
  publications.push_back(publication);
  for_master_.emplace_back([this, done = std::move(done)] { done(publish_result); });
}

void FakeCluster::Tell(const Process& from, pb::Control message) {
  if (edit) edit(message);
  *message.mutable_process() = from.kernel.process();
  *machines[from.machine].outgoing.add_carried() = std::move(message);
}

void FakeCluster::Dispatch(Machine& machine) {
  if (!machine.has_news && machine.outgoing.carried().empty()) return;
  pb::Control message = std::exchange(machine.outgoing, {});
  if (machine.muted || machine.connection == 0) return;
  if (std::exchange(machine.has_news, false)) {
    pb::AgentReport& report = *message.mutable_agent_report() = machine.report;
    report.set_link_answered(std::exchange(machine.link_answered, false));
    for (const ServerId server : machine.disks) report.add_server_disks(server);
    for (const Process* process : machine.processes) *report.add_processes() = process->kernel;
    if (edit) edit(message);
  }
  ++frames_received;
  const auto arrive = [this, id = machine.connection, bytes = message.SerializeAsString()] {
    master->OnFrame(now, id, FrameType::kControl, bytes);
  };
  if (machine.report.host() == setup.host) {
    for_master_.emplace_back(arrive);
  } else {
    queued_.emplace_back(now, arrive);
  }
}

bool FakeCluster::IsNewest(const Process& process) const {
  const Slot slot{process.kernel.process().role(), process.id()};
  return AttemptIn(*stored, slot).number() == process.attempt();
}

void FakeCluster::Step() {
  now += kStep;
  for (size_t index = 0; index < machines.size(); ++index) StepAgent(index);
  quiet_.clear();
  link_cut_ = false;
  for (const Process& process : processes) {
    link_cut_ |= !process.cut_from.empty();
    if (now - process.last_active >= 500ms && IsNewest(process)) quiet_.push_back(&process);
  }
  for (const Process* quiet : quiet_) {
    if (!quiet->is_server() || now - quiet->last_active >= 500ms + kStep) continue;
    for (const ServerId peer : ShardMap(setup.job).PeersOf(quiet->id())) {
      if (Process* witness = Find(pb::ProcessId::SERVER, peer)) witness->has_news = true;
    }
  }
  for (Process& process : processes) {
    if (process.muted || process.kernel.state() != pb::ProcessReport::RUNNING) continue;
    process.last_active = now;
    for (const pb::Control& message : std::exchange(process.inbox, {})) Receive(process, message);
    if (process.dismissed) {
      Exit(process, 0);
      continue;
    }
    if (!process.is_server() && workers_load) continue;
    if (!process.is_server()) Train(process);
    if (std::exchange(process.has_news, false)) {
      process.read_since_report = 0;
      Tell(process, process.is_server() ? ServerReport(process) : WorkerReport(process));
    }
  }
  for (Machine& machine : machines) Dispatch(machine);
  for (; !queued_.empty() && now - queued_.front().first >= queue_delay; queued_.pop_front()) {
    for_master_.push_back(std::move(queued_.front().second));
  }
  StepMaster();
}

void FakeCluster::StepMaster() {
  if (!master || master_paused) return;
  if (pending_save_ && !store_stalled) std::exchange(pending_save_, nullptr)();
  if (for_master_.empty() && now < poll_at_) return;
  const std::clock_t start = std::clock();
  for (const auto& input : std::exchange(for_master_, {})) input();
  poll_at_ = master->Poll(now);
  master_cpu_seconds += static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

void FakeCluster::StepAgent(size_t index) {
  Machine& machine = machines[index];
  if (machine.muted) return;
  for (const pb::Control& order : std::exchange(machine.inbox, {})) Obey(index, order);
  if (master && machine.connection == 0) {
    machine.connection = next_connection_++;
    connections_[machine.connection] = &machine;
    machine.interval = 10s;
  } else if (now < machine.next_roll_call) {
    return;
  }
  // Up to a tenth early, so that no test rests on machines that keep their order.
  const auto early = static_cast<int>(Mix64(machine.connection + Ms(now - Time())) % 11);
  machine.next_roll_call = now + machine.interval * (100 - early) / 100;
  machine.has_news = true;
  for (Process* process : machine.processes) process->has_news = true;
}

void FakeCluster::Obey(size_t index, const pb::Control& order) {
  Machine& machine = machines[index];
  const auto is = [](const pb::ProcessId& id, const Process& process) {
    return process.kernel.process().role() == id.role() && process.id() == id.id() &&
           process.attempt() == id.attempt();
  };
  for (Process* process : machine.processes) {
    if (order.has_dismiss() || is(order.process(), *process)) process->inbox.push_back(order);
  }
  if (order.has_launch()) Launch(index, order.launch());
  if (order.has_stop()) Remove(machine, std::bind_front(is, order.stop().process()));
  if (order.has_roll_call()) {
    machine.next_roll_call = now;
    *machine.outgoing.mutable_answered() = order.roll_call();
  }
  if (order.has_report_schedule()) {
    machine.interval = order.report_schedule().interval_ms() * 1ms;
    const Duration phase =
        1ms * (Mix64(machine.connection) % order.report_schedule().interval_ms());
    machine.next_roll_call = std::min(machine.next_roll_call, now + phase);
  }
  if (order.has_link_trial() && machine.links_work) machine.has_news = machine.link_answered = true;
  if (order.has_discard()) {
    machine.disks.erase(order.discard().server());
    machine.disks_with_data.erase(order.discard().server());
  }
}

void FakeCluster::Launch(size_t index, const pb::Launch& launch) {
  Machine& machine = machines[index];
  if (launch.incarnation() != machine.report.incarnation()) return;
  const pb::ProcessId& id = launch.process();
  EXPECT_TRUE(launched_.emplace(id.role(), id.id(), id.attempt()).second) << id.DebugString();
  Process& process = processes.emplace_back();
  *process.kernel.mutable_process() = id;
  process.kernel.set_pid(static_cast<uint32_t>(launched_.size()));
  process.machine = index;
  process.last_active = now;
  machine.processes.push_back(&process);
  machine.has_news = true;
  if (process.is_server()) {
    machine.disks.insert(id.id());
    process.has_data = machine.disks_with_data.contains(id.id());
    return;
  }
  if (IsElastic(setup.job)) process.program = 0;
  if (program_on) process.program = program_on(index);
  for (ShardId shard = 0; shard < shape_.servers && id.attempt() > 1; ++shard) {
    EXPECT_EQ(tasks[id.id()].marks[shard].attempt(), id.attempt()) << "launched before its fence";
  }
}

void FakeCluster::Receive(Process& process, const pb::Control& message) {
  process.dismissed |= message.has_dismiss();
  if (message.has_placement() && process.program) {
    process.knows_servers = process.has_news = true;
    programs_admitted.insert(*process.program);
  }
  for (const pb::ShardConfig& config : message.placement().shards()) {
    if (!process.is_server()) break;
    EXPECT_LE(config.epoch(), Config(config.shard()).epoch()) << "announced before it was saved";
    const std::vector<ServerId> holders = ShardMap(setup.job).ServersOf(config.shard());
    if (std::ranges::count(holders, ServerId(process.id())) == 0) continue;
    process.configs[config.shard()] = config;
    process.has_news = true;
  }
  for (const pb::TaskMark& mark : message.fence().tasks()) {
    EXPECT_LE(mark.attempt(), stored->tasks(static_cast<int>(mark.task())).attempt().number());
    tasks[mark.task()].marks[message.fence().shard()] = mark;
  }
  if (message.has_fence()) {
    pb::Control echo = message;
    for (pb::TaskMark& mark : *echo.mutable_fence()->mutable_tasks()) {
      if (IsElastic(setup.job)) {
        const uint64_t granted = GrantCount(TaskIn(*stored, mark.task()));
        mark.set_splits(
            std::min<uint64_t>(std::lround(std::ceil(tasks[mark.task()].position)), granted));
      }
      if (mark.stage() == pb::HELD) mark.mutable_clocks()->Resize(setup.job.matrices_size(), 0);
    }
    Tell(process, std::move(echo));
  }
  if (message.has_grants()) {
    uint64_t sequence = message.grants().first_sequence();
    for (const std::string& split : message.grants().splits()) {
      process.grants[sequence++] = std::stoull(split);
    }
    if (message.grants().last()) process.grant_count = sequence;
    if (message.grants().last()) process.has_news = true;
  }
  if (message.has_export_order()) {
    process.exported.insert(message.export_order().shard());
    process.has_news = true;
  }
  if (message.has_eval_order()) {
    pb::Control result;
    result.mutable_eval_result()->set_index(message.eval_order().index());
    result.mutable_eval_result()->set_sums("+");
    Tell(process, result);
  }
}

void FakeCluster::Train(Process& worker) {
  // A cut link soon holds everyone at the bound.
  if (link_cut_ || (worker.program && !worker.knows_servers)) return;
  Task& task = tasks[worker.id()];
  const auto sequence = static_cast<uint64_t>(task.position);
  if (worker.grant_count && sequence >= *worker.grant_count) return;
  ++task.steps;
  ++keys_;
  if (!worker.grants.contains(sequence)) {
    idle += kStep;
    return;
  }
  task.position += task.speed * std::chrono::duration<double>(kStep).count();
  if (static_cast<uint64_t>(task.position) == sequence) return;
  ++times_read[worker.grants.extract(sequence).mapped()];
  rows_ += kRowsInSplit;
  const size_t few = std::max<size_t>(2, 3 * ++worker.read_since_report);
  if (worker.grants.size() <= (worker.grant_count ? 0 : few)) worker.has_news = true;
}

pb::Control FakeCluster::WorkerReport(const Process& worker) const {
  const Task& task = tasks[worker.id()];
  const auto sequence = static_cast<uint64_t>(task.position);
  pb::Control message;
  pb::WorkerReport& report = *message.mutable_worker_report();
  report.set_job("job");
  report.set_task(worker.id());
  report.set_attempt(worker.attempt());
  if (worker.program && !worker.knows_servers) {
    (*report.mutable_program())["main"] = *worker.program;
    return message;
  }
  report.set_joined(true);
  report.set_saved_steps(task.steps);
  report.mutable_clocks()->Resize(setup.job.matrices_size(), task.steps);
  report.set_saved_split(sequence);
  report.set_reading_split(sequence);
  report.set_known_splits(worker.grants.empty() ? sequence : worker.grants.rbegin()->first + 1);
  report.set_done(worker.grant_count && sequence >= *worker.grant_count);
  if (skipped > 0) report.add_damaged("a.tsv line 7");
  for (ShardId shard = 0; shard < shape_.servers && !worker.cut_from.empty(); ++shard) {
    if (!worker.cut_from.contains(Config(shard).primary().server())) continue;
    pb::ShardWait& wait = *report.add_shard_waits();
    wait.set_shard(shard);
    wait.set_ms(Ms(now - worker.cut_at));
    wait.set_first_contact(worker.cut_at_first_contact);
  }
  return message;
}

pb::Control FakeCluster::ServerReport(Process& server) {
  pb::Control message;
  pb::ServerReport& report = *message.mutable_server_report();
  report.set_job("job");
  report.mutable_member()->set_server(server.id());
  report.mutable_member()->set_attempt(server.attempt());
  report.set_address(absl::StrCat("address", server.kernel.pid()));
  for (const auto& [shard, config] : server.configs) ReportReplica(server, config, report);
  AddSilences(server, report);
  return message;
}

void FakeCluster::ReportReplica(Process& server, const pb::ShardConfig& config,
                                pb::ServerReport& report) {
  if (std::count(config.in_sync().begin(), config.in_sync().end(), report.member()) > 0) {
    server.has_data = true;
    machines[server.machine].disks_with_data.insert(server.id());
  }
  pb::ReplicaReport& replica = *report.add_replicas();
  replica.set_shard(config.shard());
  replica.set_epoch(config.epoch());
  replica.set_state(server.disk_failed                    ? pb::ReplicaReport::FAILED
                    : config.primary() == report.member() ? pb::ReplicaReport::PRIMARY
                    : config.has_primary()                ? pb::ReplicaReport::BACKUP
                                                          : pb::ReplicaReport::IDLE);
  if (server.disk_failed) replica.set_error("no space left");
  if (server.has_data) replica.mutable_last()->set_index(1);
  *replica.mutable_commit_limit() = replica.last();
  for (TaskIndex id = 0; id < tasks.size() && server.has_data && !config.has_primary(); ++id) {
    pb::TaskMark& mark = *replica.add_marks() = tasks[id].marks[config.shard()];
    mark.set_task(id);
    mark.set_steps(UINT64_MAX);
    mark.set_splits(static_cast<uint64_t>(tasks[id].position));
  }
  if (replica.state() != pb::ReplicaReport::PRIMARY) return;
  replica.set_serving(true);
  replica.set_rows(rows_);
  replica.set_skipped(skipped);
  replica.set_keys(keys_);
  if (server.exported.contains(config.shard())) replica.set_exported("part");
  for (const pb::Member& joiner : config.joining()) {
    const Process* process = Find(pb::ProcessId::SERVER, joiner.server());
    if (joiners_catch_up && process != nullptr && process->attempt() == joiner.attempt() &&
        !process->muted) {
      *replica.add_caught_up() = joiner;
    }
  }
}

void FakeCluster::AddSilences(const Process& server, pb::ServerReport& report) const {
  for (const Process* quiet : quiet_) {
    if (!quiet->is_server() && report.silent_tasks_size() == kMostTasksNamed) continue;
    AddSilence(
        *(quiet->is_server() ? report.mutable_silent_servers() : report.mutable_silent_tasks()),
        *quiet, now - quiet->last_active);
  }
  for (const Process& peer : processes) {
    if (server.cut_from.empty()) break;
    if (peer.is_server() && server.cut_from.contains(peer.id())) {
      AddSilence(*report.mutable_silent_servers(), peer, now - server.cut_at);
      report.mutable_silent_servers()->rbegin()->set_first_contact(server.cut_at_first_contact);
    }
  }
}

}  // namespace nightjar
