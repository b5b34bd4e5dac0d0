#include "roles/agent.h"

#include <absl/random/random.h>
#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>

#include "os/machine.h"
#include "os/process.h"
#include "roles/job_session.h"
#include "roles/own_address.h"
#include "roles/own_master.h"
#include "store/registration.h"

namespace nightjar {
namespace {

enum AgentLane : uint32_t { kCurrentLane, kRegisterLane, kCleanLane };

// The previous agent's servers hold its lock until the kernel has finished killing them.
constexpr Duration kLockPatience = 5s;
// An agent rests this many times as long as its last read took, so that a slow store can recover.
constexpr int kRestPerRead = 4;
constexpr Duration kLongestRest = 2s;

class Agent : public Node {
 public:
  Agent(AgentOptions options, JobStore store, pb::AgentReport machine, ProcessSetup setup,
        Descriptor signals)
      : options_(std::move(options)),
        store_(std::move(store)),
        machine_(std::move(machine)),
        setup_(std::move(setup)),
        signals_(std::move(signals)),
        loop_(EventLoop::Create(setup_.common.secret())),
        election_(machine_.name(), absl::Uniform<uint64_t>(random_)) {}

  absl::Status Run() {
    loop_->Watch(signals_.get(), [this] { OnSignals(); });
    loop_->Drive(*this);
    loop_->StopBackground();
    DropSession();
    if (!options_.whole_cluster) LeaveCluster();
    return result_;
  }

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    if (session_) session_->OnFrame(now, connection, type, payload);
  }

  void OnClosed(Time now, ConnectionId connection) override {
    if (session_) session_->OnClosed(now, connection);
  }

  Time Poll(Time now) override {
    const Time wake = session_ ? session_->Poll(now) : Time::max();
    const bool idle = !session_ || session_->processes().active() == 0;
    if (machine_.draining() && (idle || now >= drain_deadline_)) loop_->Stop();
    if (idle && current_.ended()) RetireJob();
    if (!reading_ && now >= NextRead()) ReadCurrent();
    if (!options_.whole_cluster && !registering_ && now >= next_register_) Register();
    return std::min({wake, drain_deadline_, reading_ ? Time::max() : NextRead(),
                     options_.whole_cluster || registering_ ? Time::max() : next_register_});
  }

 private:
  void OnSignals() {
    while (const int signal = NextSignal(signals_)) {
      if (signal == SIGCHLD) {
        Reap();
      } else if (signal == SIGTERM && !options_.whole_cluster && !machine_.draining()) {
        Drain();
      } else {
        loop_->Stop();
      }
    }
  }

  void Reap() {
    int status = 0;
    for (pid_t pid; (pid = waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED)) > 0;) {
      if (!session_) continue;
      session_->processes().OnWaitStatus(pid, status);
      master_->OnWaitStatus(pid, status);
    }
  }

  void Drain() {
    spdlog::info("draining");
    machine_.set_draining(true);
    drain_deadline_ = Time::clock::now() + options_.drain_seconds * 1s;
    next_register_ = {};
    if (session_) session_->Drain();
  }

  // Spares the others the wait for a master that will not beat again.
  void LeaveCluster() {
    const auto release = [this](pb::CurrentJob& current) {
      if (!election_.IsMine(current) || current.ended()) return false;
      current.clear_agent();
      current.clear_address();
      return true;
    };
    store_.UpdateCurrent(release).IgnoreError();
    store_.Unregister(machine_.name()).IgnoreError();
  }

  void Register() {
    pb::AgentRecord record;
    *record.mutable_machine() = machine_;
    record.set_runs_master(options_.runs_master);
    record.set_has_program(!options_.program.empty());
    registering_ = true;
    auto status = std::make_shared<absl::Status>();
    loop_->Run(
        kRegisterLane,
        [this, record, status]() mutable {
          const uint64_t disk_bytes = DescribeMachine(setup_.folder.root()).disk_bytes();
          record.mutable_machine()->set_disk_bytes(disk_bytes);
          *status = RegisterAgent(store_, setup_.folder, record);
        },
        [this, status] {
          registering_ = false;
          if (!status->ok()) spdlog::warn("cannot register: {}", status->ToString());
          next_register_ = Time::clock::now() + Jittered(status->ok() ? kAgentRenewal : 2s);
        });
  }

  Duration Jittered(Duration mean) {
    return Duration(absl::Uniform(random_, mean.count() * 3 / 4, mean.count() * 5 / 4));
  }

  Time NextRead() const {
    if (read_now_) return {};
    const auto due = [this](Election::Need need) {
      return last_read_ + rest_ + Election::ReadInterval(current_, need) * jitter_percent_ / 100;
    };
    if (!session_ || !store_works_) return due(Election::kIdle);
    return std::clamp(session_->doubts_master_at(), due(Election::kSeeking),
                      due(Election::kSettled));
  }

  void ReadCurrent() {
    read_now_ = false;
    const Time asked = Time::clock::now();
    UseStore([this] { return store_.ReadCurrent(); }, asked);
  }

  // Runs a call that yields the current record, and acts on that record.
  void UseStore(std::function<absl::StatusOr<Stored<pb::CurrentJob>>()> call, Time asked) {
    reading_ = true;
    auto result = std::make_shared<absl::StatusOr<Stored<pb::CurrentJob>>>();
    loop_->Run(
        kCurrentLane, [result, call = std::move(call)] { *result = call(); },
        [this, result, asked] {
          reading_ = false;
          last_read_ = Time::clock::now();
          if (result->ok()) {
            OnCurrent({.asked = asked, .answered = last_read_, .current = **result});
          } else {
            OnStoreError(result->status());
          }
          rest_ = std::min(kRestPerRead * (last_read_ - asked), kLongestRest);
          jitter_percent_ = absl::Uniform(random_, 75, 125);
        });
  }

  void OnStoreError(const absl::Status& status) {
    election_.StoreFailed();
    if (std::exchange(store_works_, false)) spdlog::warn("the store: {}", status.ToString());
    if (options_.whole_cluster && !absl::IsUnavailable(status)) {
      result_ = status;
      loop_->Stop();
    }
  }

  void OnCurrent(Observation seen) {
    if (!std::exchange(store_works_, true)) spdlog::info("the store answers again");
    current_ = seen.current.record;
    if (session_ && !session_->IsFor(current_)) DropSession();
    if (!seen.current.exists()) {
      if (options_.whole_cluster) loop_->Stop();
      return;
    }
    if (std::exchange(cleaned_before_, current_.job()) != current_.job()) {
      Clean([this, job = current_.job()] { setup_.folder.RemoveJobsBefore(job); });
    }
    if (current_.ended()) {
      if (session_) session_->End(seen.answered);
      return;
    }
    if (!session_) JoinJob();
    session_->FollowMaster(current_);
    if (!options_.runs_master) return;
    if (election_.IsMine(current_)) master_->Ensure(current_.attempt());
    seen.own_master = master_->StateOf(current_.attempt());
    if (auto claim = election_.Observe(seen)) Claim(seen.current.version, *std::move(claim));
  }

  void Claim(StoreVersion expected, pb::CurrentJob claim) {
    if (machine_.draining()) {
      // Nobody can move this machine's processes while it holds a claim that it does not use.
      if (election_.IsMine(current_)) loop_->Stop();
      return;
    }
    UseStore(
        [this, expected, claim = std::move(claim),
         hopeless = master_->HopelessBecause()]() -> absl::StatusOr<Stored<pb::CurrentJob>> {
          const absl::Status status = hopeless ? store_.Abandon(claim.job(), *hopeless)
                                               : store_.SwapCurrent(expected, claim).status();
          if (!status.ok() && !absl::IsAborted(status)) return status;
          return store_.ReadCurrent();
        },
        Time::clock::now());
  }

  void JoinJob() {
    spdlog::info("joining job {}", current_.job());
    ProcessSetup setup = setup_;
    setup.common.set_logins(current_.logins());
    session_ = std::make_unique<JobSession>(*loop_, machine_, std::move(setup), current_);
    master_ =
        std::make_unique<OwnMaster>(*loop_, session_->processes(), [this] { read_now_ = true; });
  }

  void DropSession() {
    session_.reset();  // Kills the master before its channel closes.
    master_.reset();
  }

  void RetireJob() {
    if (options_.whole_cluster) return loop_->Stop();
    DropSession();
    // A job that failed or was cancelled keeps its servers' folders, to be resumed.
    if (current_.succeeded() && std::exchange(retired_, current_.job()) != current_.job()) {
      Clean([this, job = retired_] { setup_.folder.RemoveServers(job); });
    }
  }

  void Clean(std::function<void()> work) {
    loop_->Run(kCleanLane, std::move(work), [] {});
  }

  const AgentOptions options_;
  const JobStore store_;
  pb::AgentReport machine_;
  const ProcessSetup setup_;
  const Descriptor signals_;
  const std::unique_ptr<EventLoop> loop_;
  absl::BitGen random_;
  Election election_;
  absl::Status result_;

  pb::CurrentJob current_;
  std::unique_ptr<JobSession> session_;
  std::unique_ptr<OwnMaster> master_;  // Exists together with the session.
  std::string cleaned_before_;
  std::string retired_;

  bool reading_ = false;
  bool read_now_ = true;
  bool store_works_ = true;
  Time last_read_;
  Duration rest_{};
  int jitter_percent_ = 100;
  bool registering_ = false;
  Time next_register_;
  Time drain_deadline_ = Time::max();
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
  NJ_ASSIGN_OR_RETURN(JobStore store, JobStore::Open(options.store, secret));
  const StateFolder folder(options.state);
  NJ_RETURN_IF_ERROR(MakeFolders(folder.root()));
  NJ_ASSIGN_OR_RETURN(const Descriptor lock, LockFile(folder.agent_lock(), kLockPatience));
  NJ_ASSIGN_OR_RETURN(pb::AgentReport machine, DescribeOffer(options, folder));

  ProcessSetup setup{.folder = folder,
                     .program = options.program,
                     .folder_lock = lock.get(),
                     .cores = machine.cores(),
                     .worker_spares = options.runs_workers ? options.spares : 0,
                     .server_spares = options.runs_servers ? std::min(options.spares, 1U) : 0};
  setup.common.set_secret(secret);
  *setup.common.mutable_listen() = options.listen;
  setup.common.set_store_url(options.store);

  spdlog::info("agent {} offers {} cores and {} MiB at {}", machine.name(), machine.cores(),
               machine.memory_bytes() >> 20, machine.host());
  absl::Status result = Agent(std::move(options), std::move(store), std::move(machine),
                              std::move(setup), std::move(signals))
                            .Run();
  while (wait(nullptr) > 0) {
  }
  return result;
}

}  // namespace nightjar
