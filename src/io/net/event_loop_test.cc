#include "io/net/event_loop.h"

#include <gmock/gmock.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <future>
#include <thread>

namespace nightjar {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Time Now() { return std::chrono::steady_clock::now(); }

struct Peer : Node {
  explicit Peer(const std::string& secret = "secret") : loop(EventLoop::Create(secret)) {}

  void OnFrame(Time, ConnectionId connection, FrameType, ByteView payload) override {
    last = connection;
    frames.emplace_back(payload);
    if (payload == "close") loop->Close(connection);
    if (payload == "lower") loop->LowerPriority(connection);
    if (payload == "slow") std::this_thread::sleep_for(20ms);
  }
  void OnClosed(Time, ConnectionId) override { closed.push_back(loop->close_cause()); }
  Time Poll(Time) override { return Time::max(); }
  void Say(ConnectionId connection, ByteView text) const {
    loop->Send(connection, FrameType::kControl, text, nullptr);
  }

  std::unique_ptr<EventLoop> loop;
  ConnectionId last = 0;
  std::vector<std::string> frames;
  std::vector<absl::Status> closed;
};

class EventLoopTest : public testing::Test {
 protected:
  bool RunUntil(const std::function<bool()>& done, Duration limit = 60s) {
    for (const Time end = Now() + limit; !done() && Now() < end;) {
      for (Peer* peer : running_) peer->loop->RunOnce(*peer, Now() + 1ms);
    }
    return done();
  }

  ConnectionId Open() {
    const ConnectionId connection = client_.loop->Connect(address_);
    client_.Say(connection, "hello");
    EXPECT_TRUE(RunUntil([&] { return !server_.frames.empty(); }));
    server_.frames.clear();
    return connection;
  }

  std::string port() const { return address_.substr(address_.rfind(':') + 1); }

  Peer server_;
  Peer client_;
  std::vector<Peer*> running_{&server_, &client_};
  std::string address_ = server_.loop->Listen({}).value();
};

TEST_F(EventLoopTest, CarriesFramesBothWaysByHostName) {
  EXPECT_TRUE(address_.starts_with("127.0.0.1:"));
  const ConnectionId connection = client_.loop->Connect("localhost:" + port());
  const std::string large(8'000'003, 'x');
  client_.Say(connection, "");
  client_.loop->Send(connection, FrameType::kEntry, "head", Share(Bytes(large)));
  client_.Say(connection, "last");
  ASSERT_TRUE(RunUntil([&] { return server_.frames.size() == 3; }));
  EXPECT_TRUE(server_.frames == (std::vector<std::string>{"", "head" + large, "last"}));
  server_.Say(server_.last, "reply");
  server_.loop->Close(server_.last);
  ASSERT_TRUE(RunUntil([&] { return !client_.closed.empty(); }));
  EXPECT_THAT(client_.frames, ElementsAre("reply"));
  EXPECT_TRUE(server_.closed.empty());
}

TEST_F(EventLoopTest, APeerThatDoesNotRunStillSendsPackets) {
  const ConnectionId connection = Open();
  running_ = {&client_};
  const auto quiet = [&] { return client_.loop->SinceLastPacket(connection).value(); };
  ASSERT_TRUE(RunUntil([&] { return quiet() >= 500ms; }));
  EXPECT_TRUE(RunUntil(
      [&] {
        client_.Say(connection, "its kernel acknowledges this");
        return quiet() < 250ms;
      },
      3s));
  client_.loop->Close(connection);
  EXPECT_EQ(client_.loop->SinceLastPacket(connection), std::nullopt);
}

// 0.0.0.0 leads to this machine, but is not the address that the listener sees, so it is encrypted.
TEST_F(EventLoopTest, EncryptedFramesOfAllSizesOutlastAFullSocket) {
  address_ = "0.0.0.0:" + port();
  const ConnectionId connection = Open();
  server_.loop->SetReading(server_.last, false);
  std::vector<std::string> sent;
  for (size_t size = 0; size < 5'000'000; size += size / 8 + 1) {
    const std::string body(size, static_cast<char>(sent.size()));
    client_.loop->Send(connection, FrameType::kEntry, "head", Share(Bytes(body)));
    sent.push_back("head" + body);
  }
  RunUntil([] { return false; }, 100ms);
  EXPECT_GT(client_.loop->UnsentBytes(connection), 0);
  server_.loop->SetReading(server_.last, true);
  ASSERT_TRUE(RunUntil([&] { return server_.frames.size() == sent.size(); }));
  EXPECT_TRUE(server_.frames == sent);
  server_.Say(server_.last, "reply");
  server_.loop->Close(server_.last);
  ASSERT_TRUE(RunUntil([&] { return !client_.closed.empty(); }));
  EXPECT_THAT(client_.frames, ElementsAre("reply"));
}

// Both ends see a loopback address, as they do with a tunnel to another machine.
TEST_F(EventLoopTest, ProxyOnLoopbackSeesNoPlainText) {
  using asio::ip::tcp;
  asio::io_context io;
  tcp::acceptor proxy(io, {asio::ip::address_v4::loopback(), 0});
  tcp::socket front(io);
  tcp::socket back(io);
  proxy.async_accept(front, [](auto) {});
  back.connect({asio::ip::address_v4::loopback(), static_cast<uint16_t>(std::stoi(port()))});
  std::string seen;
  const auto relay = [&](tcp::socket& from, tcp::socket& to) {
    std::string bytes(from.available(), '\0');
    asio::read(from, asio::buffer(bytes));
    asio::write(to, asio::buffer(bytes));
    seen += bytes;
  };
  const auto relay_until_heard = [&](const Peer& peer) {
    return RunUntil([&] {
      io.poll();
      if (!front.is_open()) return false;
      relay(front, back);
      relay(back, front);
      return !peer.frames.empty();
    });
  };
  const std::string address = "127.0.0.1:" + std::to_string(proxy.local_endpoint().port());
  client_.Say(client_.loop->Connect(address), "a private question");
  ASSERT_TRUE(relay_until_heard(server_));
  server_.Say(server_.last, "a private answer");
  ASSERT_TRUE(relay_until_heard(client_));
  EXPECT_THAT(server_.frames, ElementsAre("a private question"));
  EXPECT_THAT(client_.frames, ElementsAre("a private answer"));
  EXPECT_THAT(seen, HasSubstr("nightjar/3"));
  EXPECT_EQ(seen.find("private"), std::string::npos);
}

TEST_F(EventLoopTest, NothingArrivesAfterClose) {
  const ConnectionId connection = Open();
  client_.Say(connection, "close");
  client_.Say(connection, "too late");
  ASSERT_TRUE(RunUntil([&] { return !client_.closed.empty(); }));
  EXPECT_THAT(server_.frames, ElementsAre("close"));
}

TEST_F(EventLoopTest, SlowConnectionsOfLowPriorityLetOthersPass) {
  const ConnectionId urgent = Open();
  const std::vector<ConnectionId> crowd{Open(), Open(), Open(), Open()};
  for (const ConnectionId connection : crowd) client_.Say(connection, "lower");
  ASSERT_TRUE(RunUntil([&] { return server_.frames.size() == crowd.size(); }));
  server_.frames.clear();
  for (const ConnectionId connection : crowd) client_.Say(connection, "slow");
  ASSERT_TRUE(RunUntil([&] { return !server_.frames.empty(); }));
  EXPECT_THAT(server_.frames, ElementsAre("slow"));
  client_.Say(urgent, "urgent");
  ASSERT_TRUE(RunUntil([&] { return server_.frames.size() == crowd.size() + 1; }));
  EXPECT_EQ(server_.frames.back(), "slow");
}

TEST_F(EventLoopTest, WrongSecretNeverReachesTheNode) {
  Peer stranger("wrong");
  running_.push_back(&stranger);
  stranger.Say(stranger.loop->Connect(address_), "hello");
  ASSERT_TRUE(RunUntil([&] { return !stranger.closed.empty(); }));
  EXPECT_TRUE(absl::IsUnauthenticated(stranger.closed[0]));
  EXPECT_TRUE(server_.frames.empty() && server_.closed.empty());
}

TEST_F(EventLoopTest, GarbageClosesOnlyItsConnection) {
  const ConnectionId connection = Open();
  asio::io_context io;
  asio::ip::tcp::socket socket(io);
  socket.connect({asio::ip::address_v4::loopback(), static_cast<uint16_t>(std::stoi(port()))});
  asio::write(socket, asio::buffer("GET / HTTP/1.1\r\n\r\n"));
  std::string answer;
  asio::async_read(socket, asio::dynamic_buffer(answer), [](auto...) {});
  ASSERT_TRUE(RunUntil([&] {
    io.poll();
    return io.stopped();
  }));
  client_.Say(connection, "still here");
  ASSERT_TRUE(RunUntil([&] { return !server_.frames.empty(); }));
  EXPECT_THAT(server_.frames, ElementsAre("still here"));
}

TEST_F(EventLoopTest, FailedDialsArriveAsOnClosed) {
  server_.loop.reset();
  running_ = {&client_};
  client_.loop->Connect(address_);
  client_.loop->Connect("no port");
  EXPECT_TRUE(client_.closed.empty());
  EXPECT_TRUE(RunUntil([&] { return client_.closed.size() == 2; }));
}

TEST_F(EventLoopTest, ListensInsideItsPortRange) {
  pb::ListenSpec spec;
  spec.set_first_port(std::stoi(port()));
  EXPECT_THAT(client_.loop->Listen(spec).status().ToString(), HasSubstr("in use"));
  spec.set_last_port(spec.first_port());
  spec.set_first_port(spec.last_port() - 20);
  spec.set_advertised_host("host7");
  const std::string address = client_.loop->Listen(spec).value();
  ASSERT_TRUE(address.starts_with("host7:"));
  EXPECT_GE(std::stoi(address.substr(6)), spec.first_port());
  EXPECT_LT(std::stoi(address.substr(6)), spec.last_port());
}

TEST_F(EventLoopTest, PausedPeerKeepsItsConnectionsButCannotFinishAHandshake) {
  const ConnectionId full = Open();
  server_.loop->SetReading(server_.last, false);
  const ConnectionId held = server_.last;
  Open();
  for (int i = 0; i < 40; ++i) client_.Say(full, std::string(1 << 20, 'x'));
  RunUntil([] { return false; }, 200ms);
  EXPECT_TRUE(server_.frames.empty());
  EXPECT_GT(client_.loop->UnsentBytes(full), 0);

  running_ = {&client_};
  client_.loop->Connect(address_);
  ASSERT_TRUE(RunUntil([&] { return !client_.closed.empty(); }));
  RunUntil([] { return false; }, 12s);  // By now zero-window probes are over 10 s apart.
  ASSERT_EQ(client_.closed.size(), 1);
  EXPECT_THAT(client_.closed[0].ToString(), HasSubstr("handshake"));

  running_.push_back(&server_);
  server_.loop->SetReading(held, true);
  EXPECT_TRUE(RunUntil([&] { return server_.frames.size() == 40; }));
}

void SetLoopback(bool up) {
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  ifreq request{};
  std::memcpy(request.ifr_name, "lo", 2);
  request.ifr_flags = up ? IFF_UP : 0;
  EXPECT_EQ(ioctl(fd, SIOCSIFFLAGS, &request), 0);
  close(fd);
}

TEST_F(EventLoopTest, CutLinkClosesBothEnds) {
  // A network namespace belongs to one thread.
  std::thread([&] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "network namespaces need root";
    SetLoopback(true);
    server_.loop = EventLoop::Create("secret");
    address_ = server_.loop->Listen({}).value();
    const ConnectionId connection = Open();
    SetLoopback(false);
    client_.Say(connection, "lost");
    ASSERT_TRUE(RunUntil([&] { return !client_.closed.empty() && !server_.closed.empty(); }));
    EXPECT_THAT(client_.closed[0].ToString(), HasSubstr("silent"));
    EXPECT_THAT(server_.closed[0].ToString(), HasSubstr("silent"));
  }).join();
}

TEST_F(EventLoopTest, LanesKeepOrderAndDoNotBlockEachOther) {
  std::promise<void> release;
  std::vector<int> done;
  EventLoop& loop = *server_.loop;
  const auto finish = [&](int job) {
    return [&, job] {
      done.push_back(job);
      if (job == 3) release.set_value();
      if (job == 2) loop.Stop();
    };
  };
  loop.Run(
      0, [&, released = release.get_future().share()] { released.wait(); }, finish(1));
  loop.Run(
      0, [] {}, finish(2));
  loop.Run(
      9, [] {}, finish(3));
  loop.Drive(server_);
  EXPECT_THAT(done, ElementsAre(3, 1, 2));
}

TEST_F(EventLoopTest, WatchFiresWhileReadable) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  ASSERT_EQ(write(ends[1], "abc", 3), 3);
  std::string got;
  server_.loop->Watch(ends[0], [&] {
    ASSERT_EQ(read(ends[0], &*got.insert(got.end(), ' '), 1), 1);
    if (got.size() == 2) server_.loop->Unwatch(ends[0]);
  });
  ASSERT_TRUE(RunUntil([&] { return got.size() == 2; }));
  RunUntil([] { return false; }, 20ms);
  EXPECT_EQ(got, "ab");
  EXPECT_EQ(close(ends[0]) | close(ends[1]), 0);
}

}  // namespace
}  // namespace nightjar
