// CPU time of both ends for one request and its reply, over loopback.
#include <benchmark/benchmark.h>

#include <thread>

#include "net/event_loop.h"
#include "os/process.h"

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
  void OnClosed(Time, ConnectionId) override {}
  Time Poll(Time) override { return Time::max(); }

  std::unique_ptr<EventLoop> loop = EventLoop::Create("secret");
  SharedBytes body;
  int64_t frames = 0;
};

void RoundTrip(benchmark::State& state) {
  TuneProcess();
  Echo server(state.range(1));
  Echo client(state.range(1));
  const std::string address = server.loop->Listen({}).value();
  const std::jthread serving([&] { server.loop->Drive(server); });
  for (int i = 0; i < state.range(0); ++i) {
    client.loop->Send(client.loop->Connect(address), FrameType::kRequest, "", client.body);
  }
  const auto await = [&](int64_t frames) {
    while (client.frames < frames) client.loop->Turn(client, Time::max());
  };
  await(10 * state.range(0));
  int64_t goal = client.frames;
  while (state.KeepRunning()) await(++goal);
  server.loop->Stop();
}

BENCHMARK(RoundTrip)
    ->ArgNames({"connections", "bytes"})
    ->ArgsProduct({{1, 16, 800}, {100, 4'000, 200'000}})
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace nightjar
