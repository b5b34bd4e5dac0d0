#include "roles/processes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "net/agent_channel.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;

constexpr int kStartsPerTurn = 8;     // Keeps reports flowing while hundreds start.
constexpr Duration kSpareDelay = 1s;  // Short jobs and bursts of launches do not pay for spares.
constexpr int kCrowdedWorkerNiceness = 5;

std::string RoleName(pb::ProcessId::Role role) {
  return absl::AsciiStrToLower(pb::ProcessId::Role_Name(role));
}

std::string NameOf(const pb::ProcessId& process) {
  return absl::StrCat(RoleName(process.role()), "-", process.id(), ".", process.attempt());
}

// The whole group, since a custom worker may be a wrapper script.
void Kill(pid_t pid) { kill(-pid, SIGKILL); }

double CpuSecondsOf(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return 0;
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

// The embedded store and a wrapper script both work through a child.
double CpuSecondsOfFamily(pid_t pid) {
  double seconds = CpuSecondsOf(pid);
  std::ifstream children(absl::StrCat("/proc/", pid, "/task/", pid, "/children"));
  for (pid_t child = 0; children >> child;) seconds += CpuSecondsOfFamily(child);
  return seconds;
}

}  // namespace

Processes::Processes(ProcessSetup setup, std::string job, bool custom_worker)
    : setup_(std::move(setup)),
      job_(std::move(job)),
      custom_worker_(custom_worker),
      server_disks_(setup_.folder.ServersOf(job_)) {
  if (custom_worker_ && setup_.program.empty()) setup_.worker_spares = 0;
}

fs::path Processes::LogOf(const pb::ProcessId& process) const {
  return setup_.folder.logs(job_) / (NameOf(process) + ".log");
}

void Processes::Launch(const pb::Launch& launch) {
  const Id id = IdOf(launch.process());
  if (closed_ || !known_.insert(id).second) return;
  *listed_[id].mutable_process() = launch.process();
  queue_.push_back(launch);
}

void Processes::Stop(const pb::ProcessId& process) {
  const Id id = IdOf(process);
  known_.insert(id);
  std::erase_if(queue_, [&](const pb::Launch& launch) { return IdOf(launch.process()) == id; });
  const auto listed = listed_.extract(id);
  if (!listed || listed.mapped().state() == pb::ProcessReport::EXITED) return;
  if (const auto pid = static_cast<pid_t>(listed.mapped().pid()); pid != 0) Kill(pid);
}

void Processes::SetMasterAddress(const std::string& address) {
  if (std::exchange(master_address_, address) == address) return;
  pb::AgentMessage message;
  message.set_master_address(address);
  for (const auto& [pid, living] : living_) {
    SendToChild(living.child.channel.get(), message).IgnoreError();  // Its exit will show.
  }
}

Time Processes::StartSome(Time now) {
  int started = 0;
  for (auto next = queue_.begin(); next != queue_.end();) {
    if (IsFolderBusy(next->process())) {
      ++next;
      continue;
    }
    if (started++ == kStartsPerTurn) return now;
    pb::ProcessReport& report = listed_[IdOf(next->process())];
    if (const absl::Status status = Start(*next, report); !status.ok()) {
      spdlog::error("{}: {}", NameOf(next->process()), status.ToString());
      report.set_state(pb::ProcessReport::EXITED);
      report.set_exit_code(1);
      report.set_last_words(std::string(status.message()));
    }
    next = queue_.erase(next);
    spares_due_ = now + kSpareDelay;
    has_news_ = true;
  }
  return StartSpares(now);
}

// Two attempts of a server share a folder, so the earlier one must be gone before the next starts.
bool Processes::IsFolderBusy(const pb::ProcessId& process) const {
  if (process.role() != pb::ProcessId::SERVER) return false;
  bool busy = false;
  for (const auto& [pid, living] : living_) {
    const pb::ProcessId& other = living.process;
    if (other.role() != process.role() || other.id() != process.id()) continue;
    if (other.attempt() < process.attempt()) Kill(pid);
    busy = true;
  }
  return busy;
}

absl::Status Processes::Start(const pb::Launch& launch, pb::ProcessReport& report) {
  const pb::ProcessId& process = launch.process();
  if (process.role() == pb::ProcessId::SERVER) {
    NJ_RETURN_IF_ERROR(setup_.folder.PrepareServer(job_, process.id()));
    server_disks_ = setup_.folder.ServersOf(job_);
    report.set_state_dir(setup_.folder.server(job_, process.id()));
  }
  NJ_ASSIGN_OR_RETURN(Child child, SpareOrNew(process));
  const pid_t pid = child.pid;
  // On a crowded machine, those whom every worker waits for should run first.
  if (process.role() == pb::ProcessId::WORKER && listed_.size() > size_t{2} * setup_.cores + 8) {
    setpriority(PRIO_PGRP, pid, getpriority(PRIO_PROCESS, 0) + kCrowdedWorkerNiceness);
  }
  Assign(child, launch, report.state_dir());
  report.set_pid(pid);
  spdlog::info("started {} as process {}", NameOf(process), pid);
  living_[pid] = {process, std::move(child)};
  return absl::OkStatus();
}

absl::StatusOr<std::pair<pid_t, Descriptor>> Processes::StartMaster(uint32_t attempt) {
  pb::Launch launch;
  launch.mutable_job()->set_id(job_);
  launch.mutable_process()->set_role(pb::ProcessId::MASTER);
  launch.mutable_process()->set_attempt(attempt);
  NJ_ASSIGN_OR_RETURN(Child child, SpawnRole(pb::ProcessId::MASTER, LogOf(launch.process())));
  Assign(child, launch, setup_.folder.root());
  masters_.insert(child.pid);
  spdlog::info("started master attempt {} as process {}", attempt, child.pid);
  return std::pair(child.pid, std::move(child.channel));
}

void Processes::Assign(const Child& child, const pb::Launch& launch,
                       const std::string& state_dir) const {
  pb::AgentMessage message;
  message.set_master_address(master_address_);
  *message.mutable_assignment() = setup_.common;
  *message.mutable_assignment()->mutable_launch() = launch;
  message.mutable_assignment()->set_state_dir(state_dir);
  SendToChild(child.channel.get(), message).IgnoreError();  // Its exit will show.
}

absl::StatusOr<Processes::Child> Processes::SpareOrNew(const pb::ProcessId& process) {
  std::vector<Child>& spares = spares_[process.role()];
  if (spares.empty()) return SpawnRole(process.role(), LogOf(process));
  Child child = std::move(spares.back());
  spares.pop_back();
  if (rename(child.log.c_str(), LogOf(process).c_str()) == 0) child.log = LogOf(process);
  return child;
}

absl::StatusOr<Processes::Child> Processes::SpawnRole(Role role, fs::path log) {
  SpawnSpec spec = OwnCommand({RoleName(role)});
  if (role == pb::ProcessId::WORKER && custom_worker_) {
    if (setup_.program.empty()) return absl::NotFoundError("this agent has no worker program");
    NJ_ASSIGN_OR_RETURN(spec.program, FindProgram(setup_.program[0]));
    spec.arguments = setup_.program;
  }
  NJ_RETURN_IF_ERROR(MakeFolders(log.parent_path()));
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return FileError("make a channel for", log);
  }
  Child child{.channel = Descriptor(ends[0]), .log = std::move(log)};
  const Descriptor childs_end(ends[1]);
  spec.log = child.log;
  spec.channel = childs_end.get();
  if (role == pb::ProcessId::SERVER) spec.held = setup_.folder_lock;
  NJ_ASSIGN_OR_RETURN(child.pid, Spawn(spec));
  return child;
}

Time Processes::StartSpares(Time now) {
  if (now < spares_due_) return spares_due_;
  for (const Role role : {pb::ProcessId::WORKER, pb::ProcessId::SERVER}) {
    const uint32_t wanted =
        role == pb::ProcessId::WORKER ? setup_.worker_spares : setup_.server_spares;
    while (spares_[role].size() < wanted) {
      const std::string name = absl::StrCat("spare-", getpid(), "-", ++spares_made_, ".log");
      absl::StatusOr<Child> spare = SpawnRole(role, setup_.folder.logs(job_) / name);
      if (!spare.ok()) break;
      spares_[role].push_back(*std::move(spare));
    }
  }
  // A spare that dies is replaced only after the next launch, so a broken program cannot loop.
  return spares_due_ = Time::max();
}

void Processes::OnWaitStatus(pid_t pid, int wait_status) {
  const bool ended = WIFEXITED(wait_status) || WIFSIGNALED(wait_status);
  if (ended) masters_.erase(pid);
  for (std::vector<Child>& spares : spares_) {
    if (std::erase_if(spares, [&](const Child& spare) { return spare.pid == pid; }) > 0) Kill(pid);
  }
  const auto living = living_.find(pid);
  if (living == living_.end()) return;
  if (const auto listed = listed_.find(IdOf(living->second.process)); listed != listed_.end()) {
    pb::ProcessReport& report = listed->second;
    report.set_state(ended                     ? pb::ProcessReport::EXITED
                     : WIFSTOPPED(wait_status) ? pb::ProcessReport::STOPPED
                                               : pb::ProcessReport::RUNNING);
    if (WIFEXITED(wait_status)) report.set_exit_code(WEXITSTATUS(wait_status));
    if (WIFSIGNALED(wait_status)) report.set_signal(WTERMSIG(wait_status));
    report.set_out_of_memory((report.signal() == SIGKILL || report.exit_code() == 128 + SIGKILL) &&
                             oom_watch_.KilledLately(Time::clock::now()));
    if (ended && Crashed(wait_status)) report.set_last_words(LastWords(living->second.child.log));
    has_news_ = true;
  }
  if (!ended) return;
  spdlog::info("{} ended with {}", NameOf(living->second.process), DescribeExit(wait_status));
  Kill(pid);
  living_.erase(living);
}

void Processes::DropSpares() {
  setup_.worker_spares = setup_.server_spares = 0;
  for (std::vector<Child>& spares : spares_) {
    for (const Child& spare : std::exchange(spares, {})) {
      Kill(spare.pid);
      unlink(spare.log.c_str());
    }
  }
}

void Processes::Close() {
  closed_ = true;
  queue_.clear();
  DropSpares();
  // The job's end leaves a server nothing to save, while a custom worker may have last things to
  // do.
  for (const auto& [pid, living] : living_) {
    if (!custom_worker_ || living.process.role() == pb::ProcessId::SERVER) Kill(pid);
  }
}

void Processes::KillWorkers() {
  for (const auto& [pid, living] : living_) Kill(pid);
}

Processes::~Processes() {
  Close();
  KillWorkers();
  for (const pid_t pid : masters_) Kill(pid);
}

void Processes::FillReport(pb::AgentReport& report) {
  has_news_ = false;
  oom_watch_.KilledLately(Time::clock::now());  // So that old kills are not blamed later.
  for (const auto& [id, process] : listed_) *report.add_processes() = process;
  report.mutable_server_disks()->Add(server_disks_.begin(), server_disks_.end());
  double seconds = report.cpu_seconds();
  for (const auto& [pid, living] : living_) {
    seconds += custom_worker_ ? CpuSecondsOfFamily(pid) : CpuSecondsOf(pid);
  }
  for (const pid_t pid : masters_) seconds += CpuSecondsOfFamily(pid);
  report.set_cpu_seconds(seconds);
}

}  // namespace nightjar
