// A real server, which also measures its machine.
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>
#include <sys/resource.h>

#include <fstream>
#include <map>
#include <numeric>
#include <thread>

#include "core/replica/server.h"
#include "io/os/machine.h"
#include "io/os/posix_disk.h"
#include "load.h"

namespace nightjar {
namespace {

// The words of the last line of `file` that starts with `prefix`, as numbers.
std::vector<double> NumbersAfter(const char* file, const std::string& prefix) {
  std::vector<double> numbers;
  std::ifstream in(file);
  for (std::string line; std::getline(in, line);) {
    if (!line.starts_with(prefix)) continue;
    numbers.clear();
    for (const auto word : absl::StrSplit(line.substr(prefix.size()), ' ', absl::SkipEmpty())) {
      numbers.push_back(std::strtod(std::string(word).c_str(), nullptr));
    }
  }
  return numbers;
}

// Totals that only grow, each scaled so that its rate is in the unit of its name.
std::vector<std::pair<const char*, double>> ReadCounters() {
  const std::vector<double> cpu = NumbersAfter("/proc/stat", "cpu ");
  const std::vector<double> tcp = NumbersAfter("/proc/net/snmp", "Tcp:");
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto percent = [](timeval time) { return 100.0 * time.tv_sec + time.tv_usec / 1e4; };
  return {{"busy%", cpu[0] + cpu[1] + cpu[2] + cpu[5] + cpu[6]},
          {"stolen%", cpu[7]},
          {"user%", percent(usage.ru_utime)},
          {"system%", percent(usage.ru_stime)},
          {"packets_in", tcp[9]},
          {"packets_out", tcp[10]},
          {"disk_MB", static_cast<double>(usage.ru_oublock) * 512 / 1e6}};
}

// Every weight is in use, as after a warm start, so that snapshots have their real size.
absl::StatusOr<std::unique_ptr<Weights>> InitialWeights(const pb::JobShape& job, ShardId shard) {
  NJ_ASSIGN_OR_RETURN(std::unique_ptr<Weights> weights, Weights::Create(job, shard));
  std::vector<Key> rows(ShardMap(job).RowsIn(job.matrices(0), shard));
  std::iota(rows.begin(), rows.end(), 0);
  const std::vector<float> values(rows.size(), kInitialWeight);
  for (MatrixId matrix = 0; std::cmp_less(matrix, job.matrices_size()); ++matrix) {
    NJ_RETURN_IF_ERROR(weights->Import(Plane::kValues, {matrix, rows, AsBytes<float>(values)}));
  }
  return weights;
}

class MeasuredServer final : public Node {
 public:
  MeasuredServer(Server& server, EventLoop& loop, ConnectionId driver)
      : server_(server), loop_(loop), driver_(driver) {}

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    heard_driver = heard_driver || connection == driver_;
    received_ += payload.size();
    if (type != FrameType::kCluster) return server_.OnFrame(now, connection, type, payload);
    auto counters = ReadCounters();
    counters.emplace_back("in_MB", static_cast<double>(received_) / 1e6);
    std::string line;
    for (const auto& [name, total] : counters) {
      const double more = total - std::exchange(totals_[name], total);
      absl::StrAppendFormat(&line, " %s=%.1f", name, more / ((now - asked_at_) / 1.0s));
    }
    asked_at_ = now;
    loop_.Send(connection, type, line, nullptr);
  }
  void OnClosed(Time now, ConnectionId connection) override {
    if (connection == driver_) loop_.Stop();
    server_.OnClosed(now, connection);
  }
  Time Poll(Time now) override { return server_.Poll(now); }

  bool heard_driver = false;

 private:
  Server& server_;
  EventLoop& loop_;
  const ConnectionId driver_;
  uint64_t received_ = 0;
  Time asked_at_;
  std::map<std::string, double> totals_;
};

}  // namespace

void RunLoadServer(const LoadShape& shape, ServerId id, const pb::ListenSpec& listen,
                   const std::string& driver, const std::string& folder) {
  const pb::JobShape job = shape.Job();
  for (bool served = false; !served; std::this_thread::sleep_for(200ms)) {
    std::filesystem::remove_all(folder);
    const auto loop = EventLoop::Create(kLoadSecret);
    const auto disk = OpenPosixDisk(folder).value();
    ServerSetup setup{job, id, 1, loop->Listen(listen).value(), id};
    setup.initial_weights = [&](ShardId shard) { return InitialWeights(job, shard); };
    setup.offload = RunOnNewThread;
    if (DescribeMachine(folder).cores() > 1) setup.run_beside = RunOnLanesOf(*loop);
    if (shape.direct) setup.limits.least_bytes_to_forward = SIZE_MAX;
    const auto server = Server::Create(setup, *loop, *disk, *loop);
    const ConnectionId link = loop->Connect(driver);
    server->SetAgent(link);
    MeasuredServer measured(*server, *loop, link);
    loop->Drive(measured);
    loop->StopBackground();
    served = measured.heard_driver;  // Or else it is not listening yet.
  }
  std::filesystem::remove_all(folder);
}

}  // namespace nightjar
