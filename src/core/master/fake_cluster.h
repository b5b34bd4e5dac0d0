// For the master's tests: idealized agents, servers and workers around a real master, in made-up
// time. Nothing is replicated or trained; the simulator does that with the real code.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>

#include "core/master/master.h"
#include "core/protocol/control.h"
#include "core/protocol/shard_map.h"

namespace nightjar {

struct FakeShape {
  uint32_t workers = 4;
  uint32_t servers = 4;
  uint32_t machines = 10;
  uint32_t cores = 1;
  uint32_t splits = 100000;
  uint32_t eval_splits = 0;
  uint32_t matrices = 2;
  uint32_t replicas = 3;
  uint32_t reports_per_second = kOtherReportsPerSecond;
  bool spread = false;
  uint32_t closing_splits = 0;
  uint32_t least_workers = 0;
  uint32_t threads = 0;
};

class FakeCluster : private Network, private MasterHost {
 public:
  static constexpr Duration kStep = 10ms;
  static constexpr uint64_t kRowsInSplit = 100;
  using Role = pb::ProcessId::Role;

  struct Peer {
    bool has_news = true;
    bool muted = false;  // Sends and receives nothing.
    std::vector<pb::Control> inbox;
  };
  struct Process : Peer {
    pb::ProcessReport kernel;
    size_t machine = 0;
    Time last_active;
    std::map<ShardId, pb::ShardConfig> configs;
    std::map<uint64_t, uint64_t> grants;  // Sequence number to place in the plan.
    std::optional<uint64_t> grant_count;
    size_t read_since_report = 0;
    std::set<ShardId> exported;
    std::set<ServerId> cut_from;
    Time cut_at;
    bool cut_at_first_contact = false;
    bool disk_failed = false;
    bool has_data = false;
    bool dismissed = false;
    bool knows_servers = false;
    std::optional<uint64_t> program;  // A worker that has one waits for the placement.

    uint32_t id() const { return kernel.process().id(); }
    AttemptNumber attempt() const { return kernel.process().attempt(); }
    bool is_server() const { return kernel.process().role() == pb::ProcessId::SERVER; }
  };
  struct Machine : Peer {
    ConnectionId connection = 0;
    Duration interval{};
    Time next_roll_call;
    pb::Control outgoing;
    std::vector<Process*> processes;
    pb::AgentReport report;
    bool links_work = true;  // For its agent's trials.
    bool link_answered = false;
    std::set<ServerId> disks;
    std::set<ServerId> disks_with_data;
  };
  // What every ledger holds of a task.
  struct Task {
    double speed = 4;  // Splits a second.
    double position = 0;
    uint64_t steps = 0;
    std::map<ShardId, pb::TaskMark> marks;
  };

  explicit FakeCluster(FakeShape shape = {});

  void Run(Duration duration);
  // How long it took for the condition to hold, or Duration::max().
  Duration RunUntil(const std::function<bool()>& condition, Duration limit = 60s);
  pb::JobStatus Status();
  void StartMaster();
  void StopMaster();

  Machine& AddMachine();
  Process* Find(Role role, uint32_t id);  // The newest running attempt.
  Process& Worker(TaskIndex id) { return *Find(pb::ProcessId::WORKER, id); }
  Process& Server(ServerId id) { return *Find(pb::ProcessId::SERVER, id); }
  AttemptNumber Running(Role role, uint32_t id);  // 0 if none.
  void Exit(Process& process, int signal, int code = 0, const std::string& last_words = "");
  void Freeze(size_t machine, bool frozen = true);
  void Cut(Process& process, ServerId server) const;
  void Reboot(size_t machine, bool keep_disks = true);
  const pb::ShardConfig& Config(ShardId shard) const;
  bool Whole() const;  // Every shard has all its replicas, and its preferred primary.
  uint32_t Replaced() const { return stored->summary().attempts_replaced(); }

  MasterSetup setup;
  std::unique_ptr<Master> master;
  std::optional<pb::MasterState> stored;
  std::deque<Machine> machines;
  std::list<Process> processes;
  std::vector<Task> tasks;
  Time now;
  bool master_paused = false;
  Duration queue_delay{};  // Of frames from other machines on their way to the master.
  bool store_stalled = false;
  bool store_taken = false;
  bool joiners_catch_up = true;
  uint64_t skipped = 0;
  absl::Status publish_result;
  std::function<uint64_t(size_t machine)> program_on;  // If set, workers are custom.
  bool workers_load = false;                           // They have yet to say anything.
  std::set<uint64_t> programs_admitted;
  std::function<void(pb::Control&)> edit;  // Changes what is on its way to the master.

  std::map<uint64_t, int> times_read;  // By place in the plan.
  std::vector<pb::JobResults> publications;
  Duration idle{};  // That workers spent without a split while the job had more.
  Fitness fitness = Fitness::kUnproven;  // As the master last said.
  bool has_shown_doubt = true;
  size_t frames_sent = 0;
  size_t frames_received = 0;
  size_t saves = 0;
  size_t sweeps = 0;
  double master_cpu_seconds = 0;

 private:
  ConnectionId Connect(const std::string& /*address*/) override { return 0; }
  void Send(ConnectionId connection, FrameType type, ByteView head, SharedBytes body) override;
  void Close(ConnectionId connection) override;
  void SetReading(ConnectionId /*connection*/, bool /*reading*/) override {}
  size_t UnsentBytes(ConnectionId /*connection*/) const override { return 0; }
  void Save(const pb::MasterState& state, std::function<void(bool)> done) override;
  void Publish(const pb::JobResults& publication, std::function<void(absl::Status)> done) override;
  void SetFitness(Fitness said) override { fitness = said; }
  bool HasShownDoubt() const override { return has_shown_doubt; }
  // Its jobs make no save points. The simulator covers those.
  void WriteManifest(const pb::SavePointManifest&, Done) override { NJ_CHECK(false); }
  void FindSavePoint(const pb::SavePoint&, Done) override { NJ_CHECK(false); }
  void RemoveSavePoints(const SavePointSweep&, std::function<void()>) override { ++sweeps; }

  bool IsNewest(const Process& process) const;
  void Step();
  void StepMaster();
  void StepAgent(size_t index);
  void Launch(size_t machine, const pb::Launch& launch);
  void Receive(Process& process, const pb::Control& message);
  void Train(Process& worker);
  pb::Control WorkerReport(const Process& worker) const;
  pb::Control ServerReport(Process& server);
  void ReportReplica(Process& server, const pb::ShardConfig& config, pb::ServerReport& report);
  void AddSilences(const Process& server, pb::ServerReport& report) const;
  void Obey(size_t index, const pb::Control& order);
  void Remove(Machine& machine, const std::function<bool(const Process&)>& named);
  void Tell(const Process& from, pb::Control message);
  void Dispatch(Machine& machine);

  FakeShape shape_;
  std::map<ConnectionId, Machine*> connections_;
  std::vector<std::function<void()>> for_master_;
  std::deque<std::pair<Time, std::function<void()>>> queued_;
  std::function<void()> pending_save_;
  std::set<std::tuple<Role, uint32_t, AttemptNumber>> launched_;
  std::vector<const Process*> quiet_;
  bool link_cut_ = false;
  ConnectionId next_connection_ = 1;
  Time poll_at_;
  uint64_t rows_ = 0;
  uint64_t keys_ = 0;
};

// A job that has been training for a while.
class RunningCluster : public FakeCluster {
 public:
  explicit RunningCluster(FakeShape shape = {}) : FakeCluster(shape) {
    RunUntil([this] { return Whole(); });
    Run(3s);
  }
};

constexpr auto kWorker = pb::ProcessId::WORKER;
constexpr auto kServer = pb::ProcessId::SERVER;

}  // namespace nightjar
