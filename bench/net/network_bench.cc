// CPU time of both ends of connections over loopback, with and without encryption.
#include <benchmark/benchmark.h>

#include <malloc.h>

#include <thread>

#include "io/net/event_loop.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

// Answers each frame with one of the same size.
struct Echo : Node {
  explicit Echo(size_t bytes) : body(Share(Bytes(std::string(bytes, 'x')))) {}

  void OnFrame(Time, ConnectionId connection, FrameType type, ByteView payload) override {
    NJ_CHECK(payload.size() == body->size());
    loop->Send(connection, type, "", body);
    ++frames;
  }
  void OnClosed(Time, ConnectionId) override { ++closed; }
  Time Poll(Time) override { return Time::max(); }

  std::unique_ptr<EventLoop> loop = EventLoop::Create("secret");
  SharedBytes body;
  int64_t frames = 0;
  int64_t closed = 0;
};

// 0.0.0.0 leads to this machine, but is not the address that the listener sees, so it is encrypted.
std::string Listen(Echo& server, bool encrypted) {
  const std::string address = server.loop->Listen({}).value();
  return encrypted ? "0.0.0.0" + address.substr(address.rfind(':')) : address;
}

// One request and its reply.
void RoundTrip(benchmark::State& state) {
  TuneProcess();
  Echo server(state.range(1));
  Echo client(state.range(1));
  const std::string address = Listen(server, state.range(2) != 0);
  const std::jthread serving([&] { server.loop->Drive(server); });
  for (int i = 0; i < state.range(0); ++i) {
    client.loop->Send(client.loop->Connect(address), FrameType::kRequest, "", client.body);
  }
  const auto await = [&](int64_t frames) {
    while (client.frames < frames) client.loop->RunOnce(client, Time::max());
  };
  await(10 * state.range(0));
  int64_t goal = client.frames;
  while (state.KeepRunning()) await(++goal);
  server.loop->Stop();
}

BENCHMARK(RoundTrip)
    ->ArgNames({"connections", "bytes", "encrypted"})
    ->ArgsProduct({{1, 16, 800}, {100, 10'000, 100'000}, {0, 1}})
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMicrosecond);

// 800 connections at once, as after a failover: each is opened, used once and closed.
void Reconnect(benchmark::State& state) {
  constexpr int kConnections = 800;
  TuneProcess();
  Echo server(8);
  Echo client(8);
  const std::string address = Listen(server, state.range(0) != 0);
  while (state.KeepRunningBatch(kConnections)) {
    const size_t heap = mallinfo2().uordblks;
    std::vector<ConnectionId> connections(kConnections);
    for (ConnectionId& connection : connections) {
      connection = client.loop->Connect(address);
      client.loop->Send(connection, FrameType::kRequest, "", client.body);
    }
    for (server.frames = server.closed = 0; server.frames < kConnections;) {
      client.loop->RunOnce(client, Time::min());
      server.loop->RunOnce(server, Time::min());
    }
    state.counters["heap_per_end"] =
        static_cast<double>(mallinfo2().uordblks - heap) / (2 * kConnections);
    for (const ConnectionId connection : connections) client.loop->Close(connection);
    while (server.closed < kConnections) server.loop->RunOnce(server, Time::min());
  }
}

BENCHMARK(Reconnect)->ArgName("encrypted")->Arg(0)->Arg(1)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace nightjar
