#include "roles/agent_shell.h"

#include <absl/random/random.h>
#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>

#include "agent/agent.h"
#include "os/logins.h"
#include "os/machine.h"
#include "os/posix_disk.h"
#include "os/process.h"
#include "roles/children.h"
#include "roles/memory_warmer.h"
#include "roles/own_address.h"
#include "store/agent_health.h"
#include "store/registration.h"

namespace nightjar {
namespace {

// The previous agent's servers hold its lock until the kernel has finished killing them.
constexpr Duration kLockPatience = 5s;

class AgentShell : public Node, public AgentHost {
 public:
  AgentShell(const AgentSetup& agent, ChildSetup children, JobStore store, Descriptor signals)
      : machine_(agent.offer.machine()),
        setup_(std::move(children)),
        store_(std::move(store)),
        signals_(std::move(signals)),
        loop_(EventLoop::Create(setup_.common.secret())),
        agent_(agent, *loop_, *loop_, *this) {}

  absl::Status Run() {
    loop_->Watch(signals_.get(), [this] { OnSignals(); });
    {
      const std::jthread current(std::bind_front(&AgentShell::WatchCurrent, this));
      const std::jthread notice(std::bind_front(&AgentShell::WatchNotice, this));
      loop_->Drive(*this, [this] { return agent_.exit().has_value(); });
    }
    loop_->StopBackground();
    children_.reset();
    if (!machine_.whole_cluster()) {
      store_.UpdateCurrent(std::bind_front(&Agent::ReleaseClaim, &agent_)).IgnoreError();
      store_.Unregister(machine_.name()).IgnoreError();
    }
    return agent_.exit().value_or(absl::OkStatus());
  }

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    agent_.OnFrame(now, connection, type, payload);
  }

  void OnClosed(Time now, ConnectionId connection) override {
    if (absl::IsUnauthenticated(loop_->close_cause())) {
      spdlog::error("the master has another secret: give every agent the same secret file");
    }
    agent_.OnClosed(now, connection);
  }

  Time Poll(Time now) override {
    const Time wake = agent_.Poll(now);
    return children_ ? std::min(wake, children_->StartSpares(now)) : wake;
  }

  Launcher& JoinJob(const pb::CurrentJob& job) override {
    spdlog::info("joining job {}", job.job());
    ChildSetup setup = setup_;
    setup.common.set_logins(job.logins());
    if (!machine_.whole_cluster()) setup.earlier_cpu_seconds = OwnCpuSeconds();
    setup.on_master_listens = [this] { agent_.OnMasterListens(); };
    setup.before_work = [this] { warmer_ = {}; };
    return children_.emplace(*loop_, std::move(setup), job);
  }

  void LeaveJob() override { children_.reset(); }

  absl::StatusOr<CurrentRecord> ReadCurrent() override {
    const absl::StatusOr<Stored<pb::CurrentJob>> current = store_.ReadCurrent();
    if (std::exchange(store_works_, current.ok()) != current.ok()) {
      current.ok() ? spdlog::info("the store answers again")
                   : spdlog::warn("the store: {}", current.status().ToString());
    }
    if (!current.ok()) return current.status();
    EndIfOverdue(current->record);
    return CurrentRecord{current->record, current->version};
  }

  absl::Status SwapCurrent(uint64_t expected, const pb::CurrentJob& job) override {
    absl::Status status = store_.SwapCurrent(expected, job).status();
    if (!status.ok() && !absl::IsAborted(status)) {
      spdlog::warn("cannot claim the next master: {}", status.ToString());
    }
    return status;
  }

  absl::Status Register(pb::AgentRecord agent) override {
    agent.mutable_machine()->set_disk_bytes(DescribeMachine(setup_.folder.root()).disk_bytes());
    absl::Status status = RegisterAgent(store_, setup_.folder, std::move(agent));
    if (!status.ok()) spdlog::warn("cannot register: {}", status.ToString());
    NoteAgentHealth(setup_.folder, status);
    return status;
  }

  absl::Status TryDisk(uint64_t bytes) override {
    return TryPosixDisk(setup_.folder.root(), bytes);
  }

  void RemoveSpentJobs(const pb::CurrentJob& current) override {
    setup_.folder.RemoveSpentJobs(current);
  }
  void RemoveServers(const std::string& job) override { setup_.folder.RemoveServers(job); }

 private:
  void WatchCurrent(const std::stop_token& stop) {
    const auto on_record = [this](const Stored<pb::CurrentJob>& current) {
      loop_->Post([this, current] { agent_.OnWatched({current.record, current.version}); });
      EndIfOverdue(current.record);
    };
    store_.WatchCurrent(on_record, stop);
  }

  // Only the master's agent judges the deadline, so that no other machine's clock matters.
  void EndIfOverdue(const pb::CurrentJob& current) const {
    if (current.agent() == machine_.name()) store_.EndIfOverdue(current).IgnoreError();
  }

  void WatchNotice(const std::stop_token& stop) {
    if (!machine_.runs_servers() || machine_.whole_cluster()) return;
    StoreVersion heeded = kAbsent;
    const auto on_record = [&](const Stored<pb::Notice>& notice) {
      const uint64_t bytes = notice.record.server_bytes();
      const bool fresh = std::exchange(heeded, notice.version) != notice.version &&
                         (UnixMillis() - notice.record.unix_ms()) * 1ms < kNoticeLifetime;
      if (!fresh || bytes > machine_.memory_bytes() / 5 * 4) return;
      if (machine_.runs_workers() && !notice.record.beside_workers()) return;
      loop_->Post([this, bytes] {
        warmer_ = {};
        if (!children_) warmer_ = WarmMemory(bytes);
      });
    };
    store_.WatchNotice(on_record, stop);
  }

  void OnSignals() {
    while (const int signal = NextSignal(signals_)) {
      if (signal == SIGCHLD) {
        Reap();
      } else if (signal == SIGTERM) {
        spdlog::info("draining");
        agent_.Drain(Time::clock::now());
      } else {
        loop_->Stop();
      }
    }
  }

  void Reap() {
    int status = 0;
    for (pid_t pid; (pid = waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED)) > 0;) {
      const auto change = children_ ? children_->OnWaitStatus(pid, status) : std::nullopt;
      if (change) agent_.OnProcess(Time::clock::now(), *change);
    }
  }

  const pb::AgentReport machine_;
  const ChildSetup setup_;
  const JobStore store_;
  const Descriptor signals_;
  const std::unique_ptr<EventLoop> loop_;
  bool store_works_ = true;  // Only the lane that reads the store uses this.
  std::jthread warmer_;
  std::optional<Children> children_;
  Agent agent_;
};

absl::StatusOr<pb::AgentReport> DescribeOffer(const AgentOptions& options,
                                              const StateFolder& folder) {
  pb::AgentReport machine = DescribeMachine(folder.root());
  const std::string& host = options.listen.advertised_host();
  NJ_ASSIGN_OR_RETURN(*machine.mutable_name(),
                      ReadOrCreateWord(folder.name_file(), absl::StrCat(host, "-", RandomHex(4))));
  machine.set_host(host);
  machine.set_domain(options.domain);
  if (options.cores != 0) machine.set_cores(options.cores);
  if (options.memory_bytes != 0) machine.set_memory_bytes(options.memory_bytes);
  if (options.runs_servers && !options.whole_cluster) MeasureSpeed(folder.root(), machine);
  machine.set_runs_workers(options.runs_workers);
  machine.set_runs_servers(options.runs_servers);
  machine.set_whole_cluster(options.whole_cluster);
  return machine;
}

}  // namespace

absl::Status RunAgent(AgentOptions options) {
  Descriptor signals = CatchSignals({SIGCHLD, SIGTERM, SIGINT});
  TuneProcess();
  if (!options.program.empty()) NJ_RETURN_IF_ERROR(FindProgram(options.program[0]).status());
  options.listen = CompleteListenSpec(options.listen, options.store);
  NJ_ASSIGN_OR_RETURN(const std::string secret,
                      ReadOrCreateSecret(SharedSecretFile(options.secret_file)));
  NJ_ASSIGN_OR_RETURN(JobStore store, JobStore::Open(options.store, secret, options.store_access));
  const StateFolder folder(options.state);
  NJ_RETURN_IF_ERROR(MakeFolders(folder.root()));
  NJ_ASSIGN_OR_RETURN(const Descriptor lock, LockFile(folder.agent_lock(), kLockPatience));
  NJ_ASSIGN_OR_RETURN(pb::AgentReport machine, DescribeOffer(options, folder));

  ChildSetup setup{.folder = folder,
                   .program = options.program,
                   .folder_lock = lock.get(),
                   .cores = machine.cores(),
                   .worker_spares = options.runs_workers ? options.spares : 0,
                   .server_spares = options.runs_servers ? std::min(options.spares, 1U) : 0};
  setup.common.set_secret(secret);
  *setup.common.mutable_listen() = options.listen;
  setup.common.set_store_url(WithLogin(options.store));
  *setup.common.mutable_store_access() = options.store_access;

  spdlog::info("agent {} offers {} cores and {} MiB at {}", machine.name(), machine.cores(),
               machine.memory_bytes() >> 20, machine.host());
  AgentSetup agent{.renewal = kAgentRenewal,
                   .drain_time = options.drain_seconds * 1s,
                   .seed = absl::Uniform<uint64_t>(absl::BitGen())};
  *agent.offer.mutable_machine() = machine;
  agent.offer.set_runs_master(options.runs_master);
  agent.offer.set_has_program(!options.program.empty());
  absl::Status result =
      AgentShell(agent, std::move(setup), std::move(store), std::move(signals)).Run();
  while (wait(nullptr) > 0) {
  }
  return result;
}

}  // namespace nightjar
