// Loads one shard with many clients, and reports keys per CPU-second over all its copies.
// The servers are real processes with real sockets and synced logs; this program plays the master.
#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <map>
#include <random>
#include <thread>
#include <unordered_set>

#include "net/event_loop.h"
#include "os/posix_disk.h"
#include "os/process.h"
#include "protocol/control.h"
#include "protocol/recent_keys.h"
#include "protocol/sparse_reply.h"
#include "session/routing.h"
#include "shard/server.h"

namespace nightjar {
namespace {

constexpr const char* kSecret = "benchmark";
constexpr uint32_t kMatrices = 20;
constexpr uint64_t kRowsInMatrix = 1'250'000;  // A quarter of 100 million keys, over 20 matrices.

struct Options {
  uint32_t clients = 800;
  uint32_t keys = 400;
  uint32_t copies = 3;
  uint32_t staleness = 2;
  uint32_t threads = 4;
  int seconds = 8;
  std::string folder;
};

pb::JobSpec MakeJob(const Options& options) {
  pb::JobSpec job;
  job.set_id(RandomHex(8));
  job.set_workers(options.clients);
  job.set_servers(options.copies);
  job.set_replicas(options.copies);
  job.set_staleness(options.staleness);
  job.set_window_rows(options.clients);  // Each step covers one row.
  for (uint32_t i = 0; i < kMatrices; ++i) {
    pb::MatrixSpec& matrix = *job.add_matrices();
    matrix.set_rows(kRowsInMatrix * options.copies);
    matrix.set_width(1);
    matrix.set_rule(pb::MatrixSpec::WINDOW_ADAGRAD);
    matrix.set_learning_rate(0.1F);
    matrix.set_beta(15);
  }
  return job;
}

// Distinct rows of one matrix, drawn with Zipf exponent 1.15 and scattered over the table.
using KeySet = std::shared_ptr<const RoutedKeys>;
KeySet DrawKeys(const pb::JobSpec& job, size_t count, std::mt19937_64& random) {
  std::uniform_real_distribution<double> uniform(std::pow(kRowsInMatrix, -0.15), 1);
  std::unordered_set<uint32_t> rows;
  while (rows.size() < count) {
    rows.insert(Mix64(static_cast<uint64_t>(std::pow(uniform(random), -1 / 0.15))) % kRowsInMatrix);
  }
  pb::JobSpec one_shard = job;
  one_shard.set_servers(1);
  one_shard.mutable_matrices(0)->set_rows(kRowsInMatrix);
  return RouteKeys(one_shard, 0, std::vector<Key>(rows.begin(), rows.end())).value();
}

struct Tally {
  std::atomic<uint64_t> steps;
  std::atomic<bool> measuring;
};

// Each client pushes to the keys that it last pulled, and pulls new ones in the same frame.
class Clients : public Node {
 public:
  Clients(const pb::JobSpec& job, const std::vector<KeySet>& pool, Tally& tally, Network& network)
      : job_(job), pool_(pool), tally_(tally), network_(network) {}

  void Join(TaskIndex task, const std::string& address) {
    const ConnectionId connection = network_.Connect(address);
    clients_[connection].task = task;
    pb::Control message;
    message.mutable_hello()->set_job(job_.id());
    message.mutable_hello()->set_task(task);
    message.mutable_hello()->set_attempt(1);
    SendControl(network_, connection, message);
  }

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    Client& client = clients_[connection];
    if (type == FrameType::kControl) {
      const pb::Control message = *ParseControl(payload);
      NJ_CHECK(message.has_welcome() || message.has_read_again());
      if (message.has_read_again()) return Send(connection, client, /*with_step=*/false);
    } else {
      if (ByteReader(payload).Take<ReplyHeader>()->read == 0) return;  // A heartbeat.
      CheckReply(client, payload);
      ++tally_.steps;
      if (tally_.measuring) latencies.push_back(now - client.sent);
    }
    client.sent = now;
    Send(connection, client, /*with_step=*/true);
  }
  void OnClosed(Time, ConnectionId) override { NJ_CHECK(!"a server closed a connection"); }
  Time Poll(Time now) override { return now + 1s; }

  std::vector<Duration> latencies;

 private:
  struct Client {
    TaskIndex task = 0;
    StepNumber steps = 0;
    StepNumber saved = 0;
    Time sent;
    RecentKeys recent_keys;
  };

  // Every gradient is positive, so no weight may be; and the bound implies an acknowledgement.
  void CheckReply(Client& client, ByteView payload) const {
    ByteReader reader(payload);
    client.saved = reader.Take<ReplyHeader>()->saved_steps;
    NJ_CHECK(client.saved + job_.staleness() >= client.steps);
    const size_t size = kMatrices * PadTo8(2 * pool_[0]->size());
    const Bytes weights = reader.rest().size() == size ? Bytes(reader.rest())
                                                       : RestoreZeros(reader.rest(), size).value();
    bool right = true;
    for (const uint16_t weight : AsSpan<uint16_t>(weights.view()))
      right &= FromBfloat16(weight) <= 0;
    NJ_CHECK(right);
  }

  void AddSections(Bytes& frame, const Client& client, bool with_values) const {
    for (uint16_t matrix = 0; matrix < kMatrices; ++matrix) {
      const KeySet& keys =
          pool_[Mix64((client.steps << 32) + (client.task << 8) + matrix) % pool_.size()];
      const uint32_t count = keys->CountIn(0);
      frame.Put(SectionHeader{client.steps, count, matrix, Encoding::kBfloat16, keys->form});
      frame.AppendPadded(keys->KeysIn(0));
      if (with_values) std::memset(frame.ExtendPadded(size_t{2} * count), 0x3c, size_t{2} * count);
    }
  }

  void Send(ConnectionId connection, Client& client, bool with_step) {
    Bytes frame;
    RequestHeader header;
    if (with_step) {
      frame.Put(StepHeader{client.task, 1, client.steps, client.saved, {.rows = 1}});
      AddSections(frame, client, /*with_values=*/true);
      if (auto shorter = client.recent_keys.Shorten(job_, frame.view()))
        frame = *std::move(shorter);
      ++client.steps;
    }
    header.step_bytes = frame.size();
    frame.Put(ReadHeader{client.steps});
    AddSections(frame, client, /*with_values=*/false);
    header.read_bytes = frame.size() - header.step_bytes;
    client.recent_keys.Note(job_, frame.view().substr(header.step_bytes));
    network_.Send(connection, FrameType::kRequest,
                  AsBytes(std::span<const RequestHeader>(&header, 1)), Share(std::move(frame)));
  }

  const pb::JobSpec& job_;
  const std::vector<KeySet>& pool_;
  Tally& tally_;
  Network& network_;
  std::map<ConnectionId, Clients::Client> clients_;
};

// Places shard 0 on all servers once they have reported.
struct Placer : Node {
  Placer(uint32_t copies, EventLoop& loop) : copies(copies), loop(loop) {}
  void OnFrame(Time, ConnectionId connection, FrameType, ByteView payload) override {
    const pb::ServerReport report = ParseControl(payload)->server_report();
    if (!connections.insert(connection).second) return;
    pb::Placement& placement = *message.mutable_placement();
    pb::ServerAddress& server = *placement.add_servers();
    *server.mutable_member() = report.member();
    server.set_address(report.address());
    *config.add_in_sync() = report.member();
    if (report.member().server() == 0) {
      *config.mutable_primary() = report.member();
      primary = report.address();
    }
    if (connections.size() < copies) return;
    config.set_epoch(1);
    config.set_term(1);
    *placement.add_shards() = config;
    for (const ConnectionId each : connections) SendControl(loop, each, message);
    loop.Stop();
  }
  void OnClosed(Time, ConnectionId) override {}
  Time Poll(Time now) override { return now + 1s; }

  uint32_t copies;
  EventLoop& loop;
  std::unordered_set<ConnectionId> connections;
  pb::Control message;
  pb::ShardConfig config;
  std::string primary;
};

pid_t StartServer(const pb::JobSpec& job, ServerId id, const std::string& master,
                  const std::filesystem::path& folder) {
  if (const pid_t pid = fork(); pid != 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const auto loop = EventLoop::Create(kSecret);
  const auto disk = OpenPosixDisk(folder / std::to_string(id)).value();
  ServerSetup setup{job, id, 1, loop->Listen({}).value(), id};
  setup.initial_weights = [&](ShardId shard) { return Weights::Create(job, shard); };
  const auto server = Server::Create(setup, *loop, *disk, *loop);
  server->SetMasterAddress(master);
  loop->Drive(*server);
  _exit(0);
}

double CpuSeconds(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  NJ_CHECK(clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &time) == 0);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

void Run(const Options& options) {
  const pb::JobSpec job = MakeJob(options);
  const auto folder = std::filesystem::path(options.folder) / job.id();
  const auto master = EventLoop::Create(kSecret);
  const std::string master_address = master->Listen({}).value();
  std::vector<pid_t> servers;
  for (ServerId id = 0; id < options.copies; ++id) {
    servers.push_back(StartServer(job, id, master_address, folder));
  }
  Placer placer(options.copies, *master);
  master->Drive(placer);

  std::mt19937_64 random(1);
  std::vector<KeySet> pool(std::max(1U, 8'000'000 / options.keys));
  for (KeySet& keys : pool) keys = DrawKeys(job, options.keys / kMatrices, random);
  Tally tally{};
  std::vector<std::unique_ptr<EventLoop>> loops;
  std::deque<Clients> groups;
  std::vector<std::jthread> threads;
  for (uint32_t i = 0; i < options.threads; ++i) {
    EventLoop& loop = *loops.emplace_back(EventLoop::Create(kSecret));
    Clients& group = groups.emplace_back(job, pool, tally, loop);
    for (uint32_t task = i; task < options.clients; task += options.threads) {
      group.Join(task, placer.primary);
    }
    threads.emplace_back([&loop, &group] { loop.Drive(group); });
  }

  std::this_thread::sleep_for(2s);
  std::vector<double> cpu;
  std::ranges::transform(servers, std::back_inserter(cpu), CpuSeconds);
  const uint64_t steps_before = tally.steps;
  tally.measuring = true;
  std::this_thread::sleep_for(options.seconds * 1s);
  const auto keys = static_cast<double>(2 * (tally.steps - steps_before) * options.keys);
  double total_cpu = 0;
  for (size_t i = 0; i < servers.size(); ++i) {
    cpu[i] = CpuSeconds(servers[i]) - cpu[i];
    total_cpu += cpu[i];
  }
  for (const auto& loop : loops) loop->Stop();
  threads.clear();
  for (const pid_t pid : servers) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
  std::filesystem::remove_all(folder);

  std::vector<Duration> latencies;
  for (const Clients& group : groups) std::ranges::copy(group.latencies, back_inserter(latencies));
  NJ_CHECK(!latencies.empty());
  std::ranges::sort(latencies);
  absl::PrintF("step: median %.1f ms, slowest 1%% over %.1f ms\n",
               latencies[latencies.size() / 2] / 1.0ms,
               latencies[latencies.size() * 99 / 100] / 1.0ms);
  absl::PrintF("%.1fM keys/s; the primary used %.0f%% of the CPU time\n",
               keys / options.seconds / 1e6, 100 * cpu[0] / total_cpu);
  absl::PrintF("%.1f million keys per server CPU-second\n", keys / total_cpu / 1e6);
}

}  // namespace
}  // namespace nightjar

int main(int argc, char** argv) try {
  nightjar::Options options;
  CLI::App app("Measures one shard under load from many clients.");
  app.add_option("folder", options.folder, "Where the copies keep their files")->required();
  app.add_option("--clients", options.clients);
  app.add_option("--keys", options.keys, "In each pull and each push")
      ->check(CLI::Range(20, 1 << 20));
  app.add_option("--copies", options.copies)->check(CLI::Range(2, 5));
  app.add_option("--staleness", options.staleness);
  app.add_option("--threads", options.threads, "That run the clients");
  app.add_option("--seconds", options.seconds);
  CLI11_PARSE(app, argc, argv);
  nightjar::TuneProcess();
  spdlog::set_level(spdlog::level::warn);
  nightjar::Run(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
