#include "cli/roles/agent_shell.h"

#include <absl/random/random.h>
#include <absl/strings/str_cat.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <csignal>

#include "cli/roles/children.h"
#include "cli/roles/dormant_watch.h"
#include "cli/roles/handover.h"
#include "cli/roles/handover_records.h"
#include "cli/roles/link_trial.h"
#include "cli/roles/memory_warmer.h"
#include "cli/roles/own_address.h"
#include "cli/roles/parcels.h"
#include "cli/submit/other_releases.h"
#include "cluster/agent/agent.h"
#include "cluster/records/earlier_jobs.h"
#include "cluster/store/agent_folder.h"
#include "cluster/store/cancellations.h"
#include "cluster/store/job_logs.h"
#include "cluster/store/store_mark.h"
#include "io/os/logins.h"
#include "io/os/machine.h"
#include "io/os/open_file_limit.h"
#include "io/os/posix_disk.h"
#include "io/os/process.h"
#include "io/os/secret.h"
#include "io/os/sleep.h"

namespace nightjar {
namespace {

// The previous agent's servers hold its lock until the kernel has finished killing them.
constexpr Duration kLockPatience = 5s;

// An agent's last calls to the store only save the others time, and must not outlast a grace
// period.
void ExitUnlessStopped(const std::stop_token& stop) {
  constexpr Duration kResignPatience = 2s;
  if (!SleepUnlessStopped(kResignPatience, stop)) return;
  spdlog::warn("leaving without a word to the store, which does not answer");
  spdlog::default_logger()->flush();
  _exit(0);
}

void LogChange(bool& failing, const absl::Status& status) {
  if (std::exchange(failing, !status.ok()) == !status.ok()) return;
  status.ok() ? spdlog::info("the store answers again")
              : spdlog::warn("the store: {}", status.ToString());
}

// Losing a race is no refusal.
absl::Status LogRefusal(const char* action, absl::Status status) {
  if (!status.ok() && !absl::IsAborted(status)) {
    spdlog::warn("cannot {}: {}", action, status.ToString());
  }
  return status;
}

// Other agents remember the port or are told it, so if possible it is the first of the range, or
// else the one from the last start.
absl::StatusOr<std::string> ListenAsBefore(EventLoop& loop, const pb::ListenSpec& spec,
                                           pb::KnownCluster& known) {
  pb::ListenSpec same = spec;
  same.set_first_port(spec.first_port() != 0 ? spec.first_port() : known.own_port());
  same.clear_last_port();
  absl::StatusOr<std::string> address = loop.Listen(same);
  if (!address.ok()) address = loop.Listen(spec);
  if (address.ok()) known.set_own_port(std::stoi(address->substr(address->rfind(':') + 1)));
  return address;
}

class AgentShell : public Node, public AgentHost {
 public:
  AgentShell(const AgentSetup& agent, ChildSetup children, JobStore store, Descriptor signals,
             std::unique_ptr<EventLoop> loop, bool adopt_unsigned)
      : machine_(agent.offer.machine()),
        allows_code_(agent.offer.allows_code()),
        setup_(std::move(children)),
        store_(std::move(store)),
        signals_(std::move(signals)),
        loop_(std::move(loop)),
        may_adopt_(adopt_unsigned),
        known_(agent.member.remembered),
        watch_(store_, agent.member.address),
        agent_(agent, *loop_, *loop_, *this) {}

  absl::Status Run() {
    setup_.folder.RemoveCodeCopies();  // A killed agent leaves one.
    loop_->Watch(signals_.get(), [this] { OnSignals(); });
    loop_->Drive(*this, [this] { return agent_.exit().has_value(); });
    children_.reset();
    absl::Status result = agent_.exit().value_or(absl::OkStatus());
    std::jthread timer;
    if (result.ok() && !machine_.whole_cluster()) timer = std::jthread(ExitUnlessStopped);
    handover_.Stop();
    loop_->StopBackground();
    setup_.folder.RemoveCodeCopies();
    if (agent_.may_have_seat()) Resign();
    return result;
  }

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    agent_.OnFrame(now, connection, type, payload);
  }

  void OnClosed(Time now, ConnectionId connection) override {
    if (absl::IsUnauthenticated(loop_->close_cause())) {
      spdlog::error("a peer has another secret: give every agent the same secret file");
    }
    agent_.OnClosed(now, connection);
  }

  Time Poll(Time now) override {
    const Time wake = std::min({agent_.Poll(now), LeaveStoreAgainIfDue(now), PollDisk(now)});
    return children_ ? std::min({wake, children_->StartSpares(now), MeasureRoomIfDue(now)}) : wake;
  }

  Launcher& JoinJob(const pb::CurrentJob& job) override {
    spdlog::info("joining job {}", job.job());
    ChildSetup setup = setup_;
    setup.common.set_logins(job.logins());
    ImportLogins(setup.common.secret(), job.logins());  // To hide them in what its workers print.
    // A local agent starts with its first job, whose cost includes that start.
    if (!machine_.whole_cluster() || !job.continues().empty()) {
      setup.earlier_cpu_seconds = OwnCpuSeconds();
    }
    setup.disk = &disk_;
    setup.on_master_listens = [this] { agent_.OnMasterListens(); };
    setup.before_work = [this] { warmer_ = {}; };
    if (!job.code_sha256().empty()) {
      setup.program.clear();
      if (allows_code_ && machine_.runs_workers()) {
        setup.code = &code_;
        code_.Join(job);
      }
    }
    std::erase_if(notes_,
                  [&](const auto& kept) { return FindJobRecord(job, kept.first) == nullptr; });
    setup.notes = &notes_[job.job()];
    handover_.OnJoin(job.job());
    loop_->Run(
        kParcelLane, [this, id = job.job()] { RemoveHalfCopies(setup_.folder, id); }, [] {});
    joined_ = job;
    return children_.emplace(*loop_, std::move(setup), job);
  }

  void LeaveJob() override {
    children_.reset();
    code_.Leave();
    handover_.SetSyncNotes(notes_);
    handover_.OnJoin("");
  }

  bool HoldsServers(const std::string& job) override { return !disk_.ServersOf(job).empty(); }
  bool HasBadDisk() const override { return disk_.is_bad(); }

  pb::StoreMark RecallStoreMark(const std::string& job) override {
    return nightjar::RecallStoreMark(setup_.folder, job, joined_.run());
  }
  void KeepStoreMark(const std::string& job, const pb::StoreMark& mark) override {
    nightjar::KeepStoreMark(setup_.folder, job, mark);
  }

  absl::StatusOr<CurrentRecord> ReadCurrent() override {
    absl::StatusOr<Stored<pb::CurrentJob>> current = store_.ReadCurrent();
    if (current.ok() && !machine_.whole_cluster()) {
      const absl::Status ours = CheckEarlierReleaseHasLeft(store_, current->record);
      if (!ours.ok()) current = ours;
    }
    LogChange(current_error_, current.status());
    if (!current.ok()) return current.status();
    UpholdCancellations(setup_.folder, store_, current->record).IgnoreError();  // Or the next will.
    if (!machine_.whole_cluster()) {
      failed_runs_.Note(setup_.folder, current->record,
                        std::bind_front(&JobStore::HasFoundStoreOutdated, &store_));
    }
    return CurrentRecord{current->record, current->version};
  }

  int64_t WallMillis() const override { return UnixMillis(); }

  void EndOverdueJobs(const pb::CurrentJob& seen, int64_t unix_ms) override {
    for (const pb::CurrentJob& job : JobRecords(seen))
      store_.EndIfOverdue(job, unix_ms).IgnoreError();
  }

  absl::Status CheckMayResume(const pb::CurrentJob& seen, const std::string& job) override {
    NJ_RETURN_IF_ERROR(UpholdCancellations(setup_.folder, store_, seen));
    return store_.CheckMayResume(seen, job);
  }

  absl::Status SwapCurrent(uint64_t expected, const pb::CurrentJob& job) override {
    return LogRefusal("claim the next master or lend agents",
                      store_.SwapCurrent(expected, job).status());
  }

  absl::StatusOr<DelegatesRecord> ReadDelegates() override {
    needs_store_ = true;
    const absl::StatusOr<Stored<pb::Delegates>> delegates = store_.ReadDelegates();
    LogChange(delegates_error_, delegates.status());
    if (!delegates.ok()) return delegates.status();
    return DelegatesRecord{delegates->record, delegates->version};
  }

  absl::Status SwapDelegates(uint64_t expected, const pb::Delegates& delegates) override {
    return LogRefusal("change the delegates", store_.SwapDelegates(expected, delegates));
  }

  void LeaveStore() override {
    needs_store_ = false;
    store_.Disconnect();
  }

  absl::StatusOr<pb::AgentReport> OnCheckIn(const CheckIn& check_in) override {
    absl::Status adopted = may_adopt_ ? AdoptUnsignedJob(store_, setup_.folder) : absl::OkStatus();
    may_adopt_ = !adopted.ok();
    NoteAgentHealth(setup_.folder, adopted.ok() ? check_in.ready : adopted);
    NJ_RETURN_IF_ERROR(LogRefusal("look for an earlier release's job", adopted));
    *known_.mutable_delegates() = check_in.known.delegates();
    *known_.mutable_reserves() = check_in.known.reserves();
    handover_.SetDelegates(known_.delegates());
    code_.SetDelegates(known_.delegates());
    RememberCluster(setup_.folder, known_);
    const std::string standing = !check_in.ready.ok() ? ""
                                 : check_in.seated    ? "in the cluster, as a master candidate"
                                                      : "in the cluster";
    if (std::exchange(standing_, standing) != standing) {
      spdlog::info("{}", standing.empty() ? "lost touch with the cluster" : standing);
    }
    if (check_in.seated) store_.RenewDelegates().IgnoreError();  // The lease outlasts a miss.
    const std::map<std::string, uint64_t> held = setup_.folder.ReplicaBytes();
    pb::AgentReport disk = DescribeMachine(setup_.folder.root());
    disk.mutable_replica_bytes()->insert(held.begin(), held.end());
    return disk;
  }

  void OnNotice(const pb::Notice& notice) override {
    const uint64_t bytes = notice.server_bytes();
    const bool fresh = (UnixMillis() - notice.unix_ms()) * 1ms < kNoticeLifetime;
    if (!fresh || !machine_.runs_servers() || bytes > machine_.memory_bytes() / 5 * 4) return;
    if (machine_.runs_workers() && !notice.beside_workers()) return;
    warmer_ = {};
    if (!children_) warmer_ = WarmMemory(bytes);
  }

  absl::Status TryDisk(uint64_t bytes) override {
    return TryPosixDisk(setup_.folder.root(), bytes);
  }
  pb::LinkSurvey TryLinks(const std::string& job, pb::LinkSurvey servers) override {
    return TryLinksToServers(std::move(servers), DeriveJobKey(setup_.common.secret(), job));
  }

  void RemoveSpentJobs(const pb::CurrentJob& current) override {
    if (!machine_.whole_cluster()) NoteDiscardedJobs(setup_.folder, current);
    setup_.folder.RemoveSpentJobs(current,
                                  machine_.whole_cluster() ? kLocalCluster : current.cluster());
    if (machine_.whole_cluster()) return;
    for (const auto& [job, bytes] : setup_.folder.ForeignReplicaBytes(current)) {
      if (!named_foreign_jobs_.insert(job).second) continue;
      spdlog::warn(
          "{} takes {} MiB for a job of another cluster or secret, so this agent will never remove "
          "it. Delete it unless that job is to be resumed",
          setup_.folder.server(job, 0).parent_path().string(), bytes >> 20);
    }
  }
  void RemoveServers(const std::string& job) override { setup_.folder.RemoveServers(job); }
  absl::Status HandOver(const pb::CurrentJob& job) override {
    absl::Status status = handover_.Run(job);
    if (!status.ok() && std::exchange(handover_errors_[job.job()], status) != status) {
      spdlog::warn("job {} still needs this machine's files: {}", job.job(),
                   std::string(status.message()));
    }
    return status;
  }
  void WatchDormant(const pb::CurrentJob& current) override {
    watch_.Look(current).IgnoreError();  // The next look tries again.
  }
  void MakeTwins(const pb::CurrentJob& job) override {
    const absl::Status status = handover_.MakeTwins(job);
    if (!status.ok() && std::exchange(handover_errors_[job.job()], status) != status) {
      spdlog::warn("cannot copy this machine's files of job {}: {}", job.job(),
                   std::string(status.message()));
    }
  }
  absl::Status TakeParcel(const pb::Parcel& parcel) override { return handover_.Take(parcel); }
  pb::HandoverAnswer AnswerHandover(const pb::HandoverQuestion& question) override {
    return AnswerFromStore(store_, question);
  }
  pb::CodeAnswer AnswerCode(const pb::CodeQuestion& question) override {
    return code_.Answer(question);
  }
  pb::AgentLogs ReadLogs(const pb::LogQuery& query) override {
    return ReadJobLogs(setup_.folder, query);
  }

 private:
  // Leaving once is not enough: a call on another lane may connect again afterwards, and a login
  // in flight keeps its connection. See journal/bugs/agents-stay-connected-to-etcd.md.
  Time LeaveStoreAgainIfDue(Time now) {
    static constexpr Duration kInterval = 5s;
    if (machine_.whole_cluster()) return Time::max();
    if (now < next_leave_) return next_leave_;
    loop_->Run(
        kSeatLane,
        [this] {
          if (!needs_store_) store_.Disconnect();
        },
        [this, now] { next_leave_ = now + kInterval; });
    return next_leave_ = Time::max();
  }

  // A local cluster has no other machine.
  Time PollDisk(Time now) {
    return machine_.whole_cluster() ? Time::max() : disk_.Poll(now, *loop_, kDiskLane);
  }

  Time MeasureRoomIfDue(Time now) {
    static constexpr Duration kInterval = 10s;
    if (!machine_.runs_servers() || machine_.whole_cluster()) return Time::max();
    if (now < next_measure_) return next_measure_;
    auto bytes = std::make_shared<uint64_t>();
    loop_->Run(
        kCheckInLane,
        [this, job = joined_, bytes] { *bytes = Children::MeasureRoom(setup_.folder, job); },
        [this, now, job = joined_.job(), bytes] {
          next_measure_ = now + kInterval;
          if (children_) children_->OnRoomMeasured(job, *bytes);
        });
    return next_measure_ = Time::max();
  }

  // Spares the others the wait for a master and a delegate that will not be heard again.
  void Resign() const {
    store_.UpdateCurrent(std::bind_front(&Agent::ReleaseClaim, &agent_)).IgnoreError();
    while (true) {
      absl::StatusOr<Stored<pb::Delegates>> seats = store_.ReadDelegates();
      if (!seats.ok() || !agent_.LeaveSeat(seats->record)) return;
      if (!absl::IsAborted(store_.SwapDelegates(seats->version, seats->record))) return;
    }
  }

  void OnSignals() {
    while (const int signal = NextSignal(signals_)) {
      if (signal == SIGCHLD) {
        Reap();
      } else if (signal == SIGTERM) {
        spdlog::info("draining");
        handover_.InterruptTwins();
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
  const bool allows_code_;
  const ChildSetup setup_;
  const JobStore store_;
  const Descriptor signals_;
  const std::unique_ptr<EventLoop> loop_;
  // Each of these belongs to one background lane.
  bool current_error_ = false;
  FailedRuns failed_runs_;
  bool delegates_error_ = false;
  bool needs_store_ = false;
  bool may_adopt_;  // Only at the start.
  std::set<std::string> named_foreign_jobs_;
  pb::KnownCluster known_;
  std::string standing_;
  std::map<std::string, absl::Status> handover_errors_;  // By job.
  DormantWatch watch_;

  Handover handover_{setup_.folder, store_, machine_.name()};
  CodeSupply code_{setup_.folder, store_, *loop_};
  DiskWatch disk_{setup_.folder};
  std::jthread warmer_;
  std::map<std::string, Descriptor> notes_;  // By job. One that is resumed needs them again.
  std::optional<Children> children_;
  pb::CurrentJob joined_;  // As the children were made.
  Time next_measure_;
  Time next_leave_;
  Agent agent_;
};

absl::StatusOr<pb::AgentReport> DescribeOffer(const AgentOptions& options,
                                              const StateFolder& folder) {
  pb::AgentReport machine = DescribeMachine(folder.root());
  const std::string& host = options.listen.advertised_host();
  NJ_ASSIGN_OR_RETURN(*machine.mutable_name(),
                      options.whole_cluster
                          ? ReadOrCreateWord(folder.name_file(), NewAgentName(host))
                          : ChooseAgentName(folder, host));
  machine.set_host(host);
  machine.set_domain(options.domain);
  if (options.cores != 0) machine.set_cores(options.cores);
  if (options.memory_bytes != 0) machine.set_memory_bytes(options.memory_bytes);
  if (options.runs_servers && !options.whole_cluster) MeasureSpeed(folder.root(), machine);
  machine.set_runs_workers(options.runs_workers);
  machine.set_runs_servers(options.runs_servers);
  machine.set_whole_cluster(options.whole_cluster);
  if (options.listen.first_port() != 0) {
    const auto ports = static_cast<int>(options.listen.last_port() - options.listen.first_port());
    // With the master role, one is the agent's own and one is for a master.
    machine.set_server_ports(std::max(ports + 1 - (options.runs_master ? 2 : 0), 0));
  }
  if (!options.whole_cluster && (options.runs_master || options.runs_servers)) {
    machine.set_open_files(OpenFileLimit());
  }
  return machine;
}

// The folder is a copy, as from a machine's image. Jobs know their replicas by the agent's name, so
// only a folder that came without any can simply do without it.
absl::Status ForgetName(const StateFolder& folder, bool held_servers, const absl::Status& cause) {
  if (held_servers) {
    return absl::FailedPreconditionError(absl::StrCat(
        cause.message(), ", so one of their state folders is a copy. If ", folder.root().string(),
        " is the copy, empty it; if not, stop the other agent"));
  }
  spdlog::warn("{}, so this one takes a new name", std::string(cause.message()));
  return unlink(folder.name_file().c_str()) == 0 ? absl::OkStatus()
                                                 : FileError("remove", folder.name_file());
}

// After a power cut, the network or DNS may come up later than the agent. False after a signal.
bool AwaitOwnAddress(AgentOptions& options, const Descriptor& signals) {
  for (bool first = true;; first = false) {
    const absl::StatusOr<pb::ListenSpec> listen =
        CompleteListenSpec(options.listen, options.store, options.seeds);
    if (listen.ok()) {
      options.listen = *listen;
      return true;
    }
    if (first) spdlog::warn("waiting for the network: {}", std::string(listen.status().message()));
    pollfd signal{.fd = signals.get(), .events = POLLIN};
    signalfd_siginfo caught{};
    if (poll(&signal, 1, 500) > 0 && read(signals.get(), &caught, sizeof caught) > 0 &&
        caught.ssi_signo != SIGCHLD) {
      return false;
    }
  }
}

// Returns whether the agent should start again, under a new name.
absl::StatusOr<bool> RunUnderOneName(AgentOptions options) {
  Descriptor signals = CatchSignals({SIGCHLD, SIGTERM, SIGINT});
  if (!options.program.empty()) NJ_RETURN_IF_ERROR(FindProgram(options.program[0]).status());
  NJ_ASSIGN_OR_RETURN(const std::string secret,
                      ReadOrCreateSecret(SharedSecretFile(options.secret_file)));
  NJ_ASSIGN_OR_RETURN(JobStore store, JobStore::Open(options.store, secret, options.store_access));
  if (!options.allow_open_store && IsOpenEtcd(options.store, options.store_access)) {
    return absl::InvalidArgumentError(
        "this etcd is beyond loopback and is used without a login or a certificate, or does not "
        "ask for one, so whoever reaches it could delete the jobs' records. Enable its "
        "authentication and give --store-login or --store-cert. If its network is trusted, add "
        "--allow-open-store");
  }
  if (!AwaitOwnAddress(options, signals)) return false;
  const StateFolder folder(options.state);
  NJ_RETURN_IF_ERROR(MakeFolders(folder.root()));
  NJ_ASSIGN_OR_RETURN(const Descriptor lock, LockFile(folder.agent_lock(), kLockPatience));
  NJ_ASSIGN_OR_RETURN(pb::AgentReport machine, DescribeOffer(options, folder));
  const bool held_servers = folder.HoldsServers();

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
  AgentSetup agent{
      .member = {.remembered = RecallCluster(folder, WithoutLogin(options.store)),
                 .seeds = options.seeds,
                 .store_has_login = !options.store_access.login().empty() ||
                                    WithLogin(options.store) != WithoutLogin(options.store),
                 .check_in_interval = kAgentCheckIn,
                 .started_unix_ms = UnixMillis()},
      .drain_time = options.drain_seconds * 1s,
      .seed = absl::Uniform<uint64_t>(absl::BitGen())};
  *agent.offer.mutable_machine() = machine;
  agent.offer.set_runs_master(options.runs_master);
  agent.offer.set_has_program(!options.program.empty());
  agent.offer.set_allows_code(options.allow_code);
  std::unique_ptr<EventLoop> loop = EventLoop::Create(secret);
  if (options.runs_master && !options.whole_cluster) {
    NJ_ASSIGN_OR_RETURN(agent.member.address,
                        ListenAsBefore(*loop, options.listen, agent.member.remembered));
  }
  absl::Status result = AgentShell(agent, std::move(setup), std::move(store), std::move(signals),
                                   std::move(loop), options.adopt_unsigned)
                            .Run();
  AwaitChildren(3s);
  const bool is_name_taken = absl::IsAlreadyExists(result);
  NJ_RETURN_IF_ERROR(is_name_taken ? ForgetName(folder, held_servers, result) : result);
  return is_name_taken;
}

}  // namespace

absl::Status RunAgent(AgentOptions options) {
  // What a worker leaves behind passes to this process, so that its CPU time is counted.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  TuneProcess();
  while (true) {
    NJ_ASSIGN_OR_RETURN(const bool again, RunUnderOneName(options));
    if (!again) return absl::OkStatus();
  }
}

}  // namespace nightjar
