// The driver plays the master and runs all workers. It starts the servers on this machine, or waits
// for others that were given the same options and --serve.
#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <future>
#include <map>
#include <thread>

#include "io/os/process.h"
#include "load.h"

namespace nightjar {
namespace {

struct RunOptions {
  std::string folder;
  std::optional<uint32_t> serve;
  std::string driver;
  uint32_t port = 0;
  uint32_t threads = 4;
  int warm_up = 4;
  int seconds = 12;
};

class Driver final : public Node {
 public:
  Driver(const LoadShape& shape, EventLoop& loop) : shape_(shape), loop_(loop) {}

  pb::Control Place() {
    loop_.Drive(*this, [this] { return servers_.size() == shape_.servers(); });
    pb::Control message;
    pb::Placement& placement = *message.mutable_placement();
    for (const auto& [id, server] : servers_) *placement.add_servers() = server.address;
    for (ShardId shard = 0; shard < shape_.shards; ++shard) {
      pb::ShardConfig& config = *placement.add_shards();
      config.set_shard(shard);
      config.set_epoch(1);
      config.set_term(1);
      for (const ServerId id : ShardMap(shape_.Job()).ServersOf(shard)) {
        *config.add_in_sync() = servers_[id].address.member();
      }
      *config.mutable_primary() = config.in_sync(0);
    }
    for (const auto& [id, server] : servers_) SendControl(loop_, server.connection, message);
    return message;
  }

  void Wait(Duration time) {
    for (const Time end = Time::clock::now() + time; Time::clock::now() < end;) {
      loop_.RunOnce(*this, end);
    }
  }

  // Each server's figures since the last call.
  std::string Measure() {
    lines_.clear();
    for (const auto& [id, server] : servers_) {
      loop_.Send(server.connection, FrameType::kCluster, "", nullptr);
    }
    loop_.Drive(*this, [this] { return lines_.size() == shape_.servers(); });
    std::string text;
    for (const auto& [id, server] : servers_) {
      absl::StrAppendFormat(&text, "server %d:%s\n", id, lines_[server.connection]);
    }
    return text;
  }

  void OnFrame(Time, ConnectionId connection, FrameType type, ByteView payload) override {
    if (type == FrameType::kCluster) {
      lines_[connection] = payload;
      return;
    }
    const pb::ServerReport report = ParseControl(payload)->server_report();
    Known& server = servers_[report.member().server()];
    server.connection = connection;
    *server.address.mutable_member() = report.member();
    server.address.set_address(report.address());
  }
  void OnClosed(Time, ConnectionId) override { NJ_CHECK(!"a server has gone"); }
  Time Poll(Time now) override { return now + 1s; }

 private:
  struct Known {
    ConnectionId connection = 0;
    pb::ServerAddress address;
  };

  const LoadShape& shape_;
  EventLoop& loop_;
  std::map<uint32_t, Known> servers_;
  std::map<ConnectionId, std::string> lines_;
};

// Large enough that no cache holds its weights, and that no window has a step twice.
std::vector<DrawnStep> DrawPool(const LoadShape& shape, uint32_t threads) {
  std::vector<DrawnStep> pool(std::max(1U, 6'000'000 / shape.keys));
  std::vector<std::jthread> drawing;
  for (uint32_t first = 0; first < threads; ++first) {
    drawing.emplace_back([&, first] {
      for (size_t i = first; i < pool.size(); i += threads) pool[i] = DrawStep(shape, i);
    });
  }
  drawing.clear();
  return pool;
}

void Drive(const LoadShape& shape, const RunOptions& options, EventLoop& loop) {
  Driver driver(shape, loop);
  const pb::Control placement = driver.Place();
  driver.Wait(100ms);
  const std::vector<DrawnStep> pool = DrawPool(shape, options.threads);
  LoadProgress progress;
  std::vector<std::unique_ptr<EventLoop>> loops;
  std::vector<std::future<std::vector<Duration>>> groups;
  for (uint32_t first = 0; first < options.threads; ++first) {
    groups.push_back(std::async(std::launch::async, RunLoadWorkers, std::cref(shape),
                                std::cref(placement), std::cref(pool), first, options.threads,
                                std::ref(progress),
                                std::ref(*loops.emplace_back(EventLoop::Create(kLoadSecret)))));
  }
  while (progress.joined < shape.workers) driver.Wait(100ms);
  driver.Wait(options.warm_up * 1s);
  driver.Measure();
  progress.measuring = true;
  const uint64_t steps_before = progress.steps;
  driver.Wait(options.seconds * 1s);
  const auto steps = static_cast<double>(progress.steps - steps_before) / options.seconds;
  const std::string machines = driver.Measure();

  for (const auto& each : loops) each->Stop();
  std::vector<Duration> reads;
  for (auto& group : groups) std::ranges::copy(group.get(), std::back_inserter(reads));
  NJ_CHECK(!reads.empty());
  std::ranges::sort(reads);
  absl::PrintF("%sreads: median %.0f ms, slowest 1%% over %.0f ms\n", machines,
               reads[reads.size() / 2] / 1.0ms, reads[reads.size() * 99 / 100] / 1.0ms);
  absl::PrintF("%.0f steps/s: %.1fM rows/s\n", steps, steps * shape.step_rows / 1e6);
}

void Run(const LoadShape& shape, const RunOptions& options) {
  pb::ListenSpec listen;
  if (options.port != 0 || options.serve) listen.set_host("0.0.0.0");
  listen.set_first_port(options.port);
  if (options.serve) {
    return RunLoadServer(shape, *options.serve, listen, options.driver, options.folder + "/load");
  }
  auto loop = EventLoop::Create(kLoadSecret);
  const std::string address = loop->Listen(listen).value();
  for (ServerId id = 0; options.port == 0 && id < shape.servers(); ++id) {
    if (fork() != 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    RunLoadServer(shape, id, {}, address, absl::StrFormat("%s/load-%d", options.folder, id));
    _exit(0);
  }
  Drive(shape, options, *loop);
  loop.reset();
  while (wait(nullptr) > 0) {
  }
}

}  // namespace
}  // namespace nightjar

int main(int argc, char** argv) try {
  nightjar::LoadShape shape;
  nightjar::RunOptions options;
  CLI::App app("Gives a few servers the load that each has in the full night.");
  app.option_defaults()->always_capture_default()->take_last();
  app.add_option("folder", options.folder, "Where the servers keep their files")->required();
  app.add_option("--shards", shape.shards);
  app.add_flag("--ring", shape.ring, "One server for each shard, not one for each replica");
  app.add_flag("--direct", shape.direct, "No backup forwards to another");
  app.add_option("--replicas", shape.replicas);
  app.add_option("--workers", shape.workers);
  app.add_option("--step-rows", shape.step_rows);
  app.add_option("--weights", shape.weights, "In a shard");
  app.add_option("--keys", shape.keys, "In a step, at each shard")->check(CLI::Range(20, 1 << 22));
  app.add_option("--tail", shape.tail, "Share of those keys that are drawn evenly");
  app.add_option("--pushed", shape.pushed, "Share of the gradients that are not zero");
  app.add_option("--rows-in-flight", shape.rows_in_flight);
  app.add_option("--snapshot-bytes", shape.snapshot_bytes, "As for train");
  app.add_option("--compute-ms", shape.compute_ms, "Between a worker's read and its push");
  app.add_option("--most-rate", shape.most_rate, "Million rows a second that the input allows");
  app.add_option("--threads", options.threads, "That run the workers");
  app.add_option("--warm-up", options.warm_up, "Seconds");
  app.add_option("--seconds", options.seconds);
  app.add_option("--port", options.port, "Listen on all interfaces, and start no servers");
  app.add_option("--serve", options.serve, "Be this server")
      ->needs(app.add_option("--driver", options.driver, "HOST:PORT"));
  CLI11_PARSE(app, argc, argv);
  nightjar::TuneProcess();
  spdlog::set_level(spdlog::level::warn);
  nightjar::Run(shape, options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
