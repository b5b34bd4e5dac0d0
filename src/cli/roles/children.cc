#include "cli/roles/children.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <fstream>

#include "cluster/status/page_server.h"
#include "cluster/store/store_mark.h"
#include "io/net/agent_channel.h"
#include "io/os/logins.h"
#include "io/os/machine.h"
#include "io/os/process.h"
#include "io/os/secret.h"
#include "registry/model_io/redaction.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;

constexpr Duration kSpareDelay = 1s;  // Short jobs and bursts of launches do not pay for spares.
constexpr std::streamoff kTracebackBytes = 4000;
constexpr Duration kDescendantSearchInterval = 200ms;  // A search opens a file for each thread.
constexpr Duration kQuotaLookInterval = 2s;

std::string RoleName(pb::ProcessId::Role role) {
  return absl::AsciiStrToLower(pb::ProcessId::Role_Name(role));
}

std::string NameOf(const pb::ProcessId& process) {
  return absl::StrCat(RoleName(process.role()), "-", process.id(), ".", process.attempt());
}

double CpuSecondsOf(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return 0;
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

// The embedded store, the Parquet reader and a wrapper script all work through a child, which the
// kernel lists under the thread that started it.
void AddDescendants(pid_t pid, std::vector<pid_t>& found) {
  std::error_code gone;
  for (std::filesystem::directory_iterator thread(absl::StrCat("/proc/", pid, "/task"), gone), end;
       thread != end; thread.increment(gone)) {
    std::ifstream children(thread->path() / "children");
    for (pid_t child = 0; children >> child;) {
      found.push_back(child);
      AddDescendants(child, found);
    }
  }
}

// Workers run users' code, so they get nothing that opens the store or another job. Servers need no
// more than they do.
void ConfineToJob(const std::string& job, pb::Assignment& assignment) {
  const std::string key = DeriveJobKey(assignment.secret(), job);
  assignment.set_logins(
      Encrypt(key, Decrypt(assignment.secret(), assignment.logins()).value_or("")));
  assignment.set_secret(key);
  assignment.clear_store_url();
  assignment.clear_store_access();
}

absl::StatusOr<std::array<Descriptor, 2>> SocketPair() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return absl::ErrnoToStatus(errno, "cannot make a socket pair for a process");
  }
  return std::array{Descriptor(ends[0]), Descriptor(ends[1])};
}

}  // namespace

Children::Children(EventLoop& loop, ChildSetup setup, const pb::CurrentJob& job)
    : loop_(loop),
      setup_(std::move(setup)),
      job_(job.job()),
      custom_worker_(job.custom_worker()),
      disk_bytes_(MeasureRoom(setup_.folder, job)),
      server_disks_(setup_.disk->ServersOf(job_)),
      job_can_spare_disk_(setup_.disk->is_bad()) {
  if (custom_worker_ && setup_.program.empty() && setup_.code == nullptr) setup_.worker_spares = 0;
}

Children::~Children() {
  DropSpares();
  for (const auto& [pid, child] : living_) {
    Children::Kill(pid);
    if (child.process.role() == pb::ProcessId::MASTER) loop_.Unwatch(child.channel.get());
  }
}

uint64_t Children::MeasureRoom(const StateFolder& folder, const pb::CurrentJob& job) {
  // In this order, a file that is removed meanwhile is not missed by both.
  const uint64_t held = folder.BytesLeftTo(job);
  return held + DescribeMachine(folder.root()).disk_bytes();
}

fs::path Children::LogOf(const pb::ProcessId& process) const {
  return setup_.folder.logs(job_) / (NameOf(process) + ".log");
}

// The whole group, since a custom worker may be a wrapper script.
void Children::Kill(Pid pid) { kill(-static_cast<pid_t>(pid), SIGKILL); }

void Children::Continue(Pid pid) { kill(static_cast<pid_t>(pid), SIGCONT); }

void Children::RemoveServer(uint32_t id) {
  const absl::StatusOr<fs::path> aside = setup_.folder.SetServerAside(job_, id);
  if (!aside.ok() && setup_.disk->is_bad()) setup_.disk->Forget(job_, id);
  server_disks_ = setup_.disk->ServersOf(job_);
  job_can_spare_disk_ = true;
  if (!aside.ok()) return setup_.disk->Suspect();
  if (server_disks_.empty()) RemoveStoreMark(setup_.folder, job_);
  spdlog::info("removing the files of server {}, which has moved", id);
  remover_.Run(0, [folder = *aside] {
    std::error_code ignored;
    fs::remove_all(folder, ignored);
  });
}

void Children::WindDown() {
  DropSpares();
  news_.set_winding_down(true);
  for (const auto& [pid, child] : living_) {
    SendToChild(child.channel.get(), news_).IgnoreError();  // Its exit will show.
  }
}

absl::StatusOr<pb::ProcessReport> Children::Start(const pb::Launch& launch, size_t neighbours) {
  absl::StatusOr<pb::ProcessReport> started = TryStart(launch, neighbours);
  if (started.ok()) {
    spdlog::info("started {} as process {}", NameOf(launch.process()), started->pid());
  } else {
    spdlog::error("{}: {}", NameOf(launch.process()), started.status().ToString());
    if (launch.process().role() == pb::ProcessId::SERVER) setup_.disk->Suspect();
  }
  return started;
}

absl::StatusOr<pb::ProcessReport> Children::TryStart(const pb::Launch& launch, size_t neighbours) {
  const pb::ProcessId& process = launch.process();
  pb::ProcessReport report;
  if (process.role() != pb::ProcessId::MASTER) setup_.before_work();
  if (process.role() == pb::ProcessId::SERVER) {
    NJ_RETURN_IF_ERROR(setup_.folder.PrepareServer(job_, process.id()));
    setup_.disk->Recall(job_, process.id());
    server_disks_ = setup_.disk->ServersOf(job_);
    report.set_state_dir(setup_.folder.server(job_, process.id()));
    Descriptor& notes = *setup_.notes;
    if (!notes) notes = Descriptor(memfd_create("sync-notes", MFD_CLOEXEC));
    if (!notes) return absl::ErrnoToStatus(errno, "cannot make memory to share with a server");
  }
  NJ_ASSIGN_OR_RETURN(auto link, SocketPair());
  NJ_ASSIGN_OR_RETURN(Child child, SpareOrNew(process));
  if (process.role() == pb::ProcessId::MASTER) {
    report.set_state_dir(setup_.folder.root());
    if (!page_socket_) {
      auto opened = OpenPageSocket(setup_.common.listen(), job_);
      if (opened.ok()) page_socket_ = *std::move(opened);  // Otherwise the master tries.
    }
    // A master writes one byte once its address is in the store.
    loop_.Watch(child.channel.get(), [this, channel = child.channel.get()] {
      loop_.Unwatch(channel);
      setup_.on_master_listens();
    });
  } else {
    child.link = loop_.Adopt(std::move(link[0]));
    spares_due_ = Time::clock::now() + kSpareDelay;
  }
  // On a crowded machine, those whom every worker waits for should run first.
  if (process.role() == pb::ProcessId::WORKER && neighbours >= size_t{2} * setup_.cores + 8) {
    setpriority(PRIO_PGRP, child.pid, getpriority(PRIO_PROCESS, 0) + kCrowdedWorkerNiceness);
  }
  pb::AgentMessage message = news_;
  *message.mutable_assignment() = setup_.common;
  *message.mutable_assignment()->mutable_launch() = launch;
  message.mutable_assignment()->set_state_dir(report.state_dir());
  if (process.role() != pb::ProcessId::MASTER) ConfineToJob(job_, *message.mutable_assignment());
  const Descriptor& enclosed = process.role() == pb::ProcessId::MASTER ? page_socket_ : link[1];
  SendToChild(child.channel.get(), message, enclosed.get()).IgnoreError();  // Its exit will show.
  if (process.role() == pb::ProcessId::SERVER) {
    SendToChild(child.channel.get(), news_, setup_.notes->get()).IgnoreError();
  }
  report.set_pid(child.pid);
  child.process = process;
  living_[child.pid] = std::move(child);
  return report;
}

absl::StatusOr<Children::Child> Children::SpareOrNew(const pb::ProcessId& process) {
  std::vector<Child>& spares = spares_[process.role()];
  if (spares.empty()) return SpawnRole(process.role(), LogOf(process));
  Child child = std::move(spares.back());
  spares.pop_back();
  if (rename(child.log.c_str(), LogOf(process).c_str()) == 0) child.log = LogOf(process);
  return child;
}

absl::StatusOr<Children::Child> Children::SpawnRole(Role role, fs::path log) {
  SpawnSpec spec = OwnCommand({RoleName(role)});
  if (role == pb::ProcessId::WORKER && custom_worker_) {
    spec.arguments = setup_.program;
    if (setup_.code != nullptr) {
      NJ_ASSIGN_OR_RETURN(spec.arguments, setup_.code->TakeCommand());
      spec.folder = setup_.folder.code(job_);
      spec.variables.push_back("PWD=" + spec.folder.string());
    }
    if (spec.arguments.empty()) return absl::NotFoundError("this agent has no worker program");
    NJ_ASSIGN_OR_RETURN(spec.program, FindProgram(spec.arguments[0], spec.folder));
    // Output that Python wrote only as it exits would push its traceback from the log's end.
    spec.variables.emplace_back("PYTHONUNBUFFERED=1");
  }
  spec.huge_pages =
      role == pb::ProcessId::SERVER || (role == pb::ProcessId::WORKER && !custom_worker_);
  NJ_RETURN_IF_ERROR(MakeFolders(log.parent_path()));
  NJ_ASSIGN_OR_RETURN(auto ends, SocketPair());
  Child child{.channel = std::move(ends[0]), .log = std::move(log)};
  spec.log = child.log;
  if (role == pb::ProcessId::WORKER &&
      HasPasswords(setup_.common.secret(), setup_.common.logins())) {
    NJ_ASSIGN_OR_RETURN(child.filter, FilteredLog::Attach(spec));
  }
  spec.channel = ends[1].get();
  if (role == pb::ProcessId::SERVER) spec.held = setup_.folder_lock;
  NJ_ASSIGN_OR_RETURN(child.pid, Spawn(spec));
  return child;
}

Time Children::StartSpares(Time now) {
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

std::optional<pb::ProcessReport> Children::OnWaitStatus(pid_t pid, int wait_status) {
  for (auto& [role, spares] : spares_) {
    if (std::erase_if(spares, [&](const Child& spare) { return spare.pid == pid; }) > 0) Kill(pid);
  }
  const auto living = living_.find(pid);
  if (living == living_.end()) return std::nullopt;
  pb::ProcessReport change;
  change.set_pid(pid);
  if (WIFSTOPPED(wait_status)) change.set_state(pb::ProcessReport::STOPPED);
  if (!WIFEXITED(wait_status) && !WIFSIGNALED(wait_status)) return change;

  Child child = std::move(living_.extract(living).mapped());
  child.filter.reset();  // Completes its log.
  change.set_state(pb::ProcessReport::EXITED);
  if (WIFEXITED(wait_status)) change.set_exit_code(WEXITSTATUS(wait_status));
  if (WIFSIGNALED(wait_status)) change.set_signal(WTERMSIG(wait_status));
  change.set_out_of_memory((change.signal() == SIGKILL || change.exit_code() == 128 + SIGKILL) &&
                           oom_watch_.KilledLately(Time::clock::now()));
  const bool is_master = child.process.role() == pb::ProcessId::MASTER;
  if (Crashed(wait_status)) {
    // The master words its own account of a worker's or server's exit.
    const bool is_users = custom_worker_ && child.process.role() == pb::ProcessId::WORKER;
    const std::string words =
        is_users ? LastWords(child.log, kTracebackBytes) : LastWords(child.log);
    // A master's words go into the one record of the store that is not encrypted.
    change.set_last_words(is_master ? DescribeExit(wait_status) + ": " + WithoutQueries(words)
                                    : words);
  }
  spdlog::info("{} ended with {}", NameOf(child.process), DescribeExit(wait_status));
  if (is_master) {
    loop_.Unwatch(child.channel.get());
    const auto role = [](const auto& other) { return other.second.process.role(); };
    if (std::ranges::count(living_, pb::ProcessId::MASTER, role) == 0) page_socket_ = {};
  }
  Kill(pid);
  return change;
}

void Children::DropSpares() {
  setup_.worker_spares = setup_.server_spares = 0;
  for (const auto& [role, spares] : std::exchange(spares_, {})) {
    for (const Child& spare : spares) {
      Children::Kill(spare.pid);
      unlink(spare.log.c_str());
    }
  }
}

void Children::Describe(pb::AgentReport& report) {
  oom_watch_.KilledLately(Time::clock::now());  // So that old kills are not blamed later.
  report.set_disk_bytes(disk_bytes_);
  report.mutable_server_disks()->Add(server_disks_.begin(), server_disks_.end());
  // A shard may yet need a folder that is here.
  if (setup_.disk->is_bad() && job_can_spare_disk_ && server_disks_.empty()) {
    report.set_runs_servers(false);
  }
  double seconds = OwnCpuSeconds() - setup_.earlier_cpu_seconds;
  const Time now = Time::clock::now();
  if (now >= next_look_at_quota_) {
    next_look_at_quota_ = now + kQuotaLookInterval;
    cpu_quota_ = CpuQuota("/");
  }
  report.set_cpu_quota(cpu_quota_);
  const ProcessorTicks ticks = ReadProcessorTicks();
  const auto ticks_per_second = static_cast<double>(sysconf(_SC_CLK_TCK));
  report.set_worked_seconds(static_cast<double>(ticks.worked) / ticks_per_second);
  report.set_stolen_seconds(static_cast<double>(ticks.stolen) / ticks_per_second);
  if (now >= next_search_for_descendants_) {
    next_search_for_descendants_ = now + kDescendantSearchInterval;
    for (auto& [pid, child] : living_) {
      child.descendants.clear();
      AddDescendants(pid, child.descendants);
    }
  }
  for (const auto& [pid, child] : living_) {
    seconds += CpuSecondsOf(pid);
    for (const pid_t descendant : child.descendants) seconds += CpuSecondsOf(descendant);
  }
  report.set_cpu_seconds(seconds);
}

}  // namespace nightjar
