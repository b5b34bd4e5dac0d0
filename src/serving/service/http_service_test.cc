#include "serving/service/http_service.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <deque>
#include <thread>

#include "io/os/descriptor.h"

namespace nightjar {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class RawClient {
 public:
  explicit RawClient(uint16_t port) : socket_(socket(AF_INET, SOCK_STREAM, 0)) {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    connected_ =
        connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  }

  bool connected() const { return connected_; }
  void Send(std::string_view bytes) {
    EXPECT_EQ(send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
  }
  bool HasNews() {
    pollfd wanted{socket_.get(), POLLIN};
    return poll(&wanted, 1, 5) > 0;
  }
  // These two are empty if the server has closed the connection.
  std::string ReceiveHead() {
    std::string head;
    for (char c = 0; !head.ends_with("\r\n\r\n") && recv(socket_.get(), &c, 1, 0) == 1;) head += c;
    return head;
  }
  std::string Receive() {
    const std::string head = ReceiveHead();
    const size_t at = head.find("Length: ");
    std::string body(at == head.npos ? 0 : std::stoul(head.substr(at + 8)), '\0');
    if (!body.empty()) recv(socket_.get(), body.data(), body.size(), MSG_WAITALL);
    return head + body;
  }
  std::string Ask(std::string_view bytes) {
    Send(bytes);
    return Receive();
  }

 private:
  Descriptor socket_;
  bool connected_;
};

constexpr std::string_view kGet = "GET / HTTP/1.1\r\n\r\n";

std::string PostHead(size_t bytes, const std::string& more = "") {
  return "POST / HTTP/1.1\r\nContent-Length: " + std::to_string(bytes) + "\r\n" + more + "\r\n";
}
std::string PostOf(const std::string& body) { return PostHead(body.size()) + body; }

auto Echoes(const std::string& body) {
  return AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\r\n" + body));
}
auto Refuses(int status, const std::string& cause) {
  return AllOf(StartsWith("HTTP/1.1 " + std::to_string(status)), HasSubstr(R"({"error":")"),
               HasSubstr(cause));
}

void AwaitState(const std::function<bool()>& holds) {
  const Time deadline = Time::clock::now() + 240s;
  while (!holds()) {
    NJ_CHECK(Time::clock::now() < deadline);
    std::this_thread::sleep_for(1ms);
  }
}

// Its service echoes each body. It holds the body "hold" until Release.
class HttpServiceTest : public testing::Test {
 protected:
  static constexpr size_t kLargeReply = 32 << 20;

  void Start() {
    const auto echo = [this](const ServiceRequest& request) {
      if (request.body == "large") return ServiceReply{.body = std::string(kLargeReply, 'x')};
      if (request.body == "hold") {
        ++held_;
        AwaitState([&] { return released_.load(); });
      }
      return ServiceReply{.body = std::string(request.body)};
    };
    service_ = HttpService::Start("127.0.0.1", 0, limits_, counts_, echo).value();
    port_ = service_->port();
  }
  RawClient Connect() const { return RawClient(port_); }
  RawClient Hold() {
    const int before = held_;
    RawClient client = Connect();
    client.Send(PostOf("hold"));
    AwaitState([&] { return held_ > before; });
    return client;
  }
  void Release() { released_ = true; }

  ServiceLimits limits_{.longest_wait = 1h, .transfer_time = 1h, .last_call = 1h};
  ServiceCounts counts_;
  std::atomic<int> held_ = 0;
  std::atomic<bool> released_ = false;
  uint16_t port_ = 0;
  std::unique_ptr<HttpService> service_;
};

TEST_F(HttpServiceTest, TakesEveryFormOfRequestOnOneConnection) {
  Start();
  RawClient client = Connect();
  const std::string large(300'000, 'b');
  client.Send(PostOf("a") + PostOf("b") + PostOf(large));
  EXPECT_THAT(client.Receive(), Echoes("a"));
  EXPECT_THAT(client.Receive(), Echoes("b"));
  EXPECT_THAT(client.Receive(), Echoes(large));
  for (const char c : std::string_view("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                                       "1\r\nc\r\n2\r\nde\r\n0\r\n\r\n")) {
    EXPECT_FALSE(client.HasNews());
    client.Send({&c, 1});
  }
  EXPECT_THAT(client.Receive(), Echoes("cde"));
  EXPECT_EQ(client.Ask(PostHead(1, "Expect: 100-continue\r\n")), "HTTP/1.1 100 Continue\r\n\r\n");
  EXPECT_THAT(client.Ask("f"), Echoes("f"));
  EXPECT_THAT(client.Ask("\r\n" + PostOf("h") + "\r\n"), Echoes("h"));
  client.Send("HEAD / HTTP/1.1\r\nContent-Length: 1\r\n\r\ng");
  EXPECT_THAT(client.ReceiveHead(), HasSubstr("Content-Length: 1"));
  EXPECT_THAT(client.Ask("GET / HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.0 200"));
  EXPECT_EQ(client.Receive(), "");
}

TEST_F(HttpServiceTest, EachOfManyClientsGetsItsOwnRepliesWhileOthersHangUp) {
  limits_.threads = 3;
  limits_.full_queue_age = 1h;
  Start();
  std::vector<std::jthread> clients(12);
  for (char letter = 'a'; std::jthread & thread : clients) {
    thread = std::jthread([this, own = letter++] {
      RawClient client = Connect();
      for (size_t i = 1; i <= 60; ++i) {
        const std::string body(100 * i, own);
        EXPECT_THAT(client.Ask(PostOf(body)), Echoes(body));
        Connect().Send(PostOf("gone").substr(0, i));
      }
    });
  }
  clients.clear();
  AwaitState([&] { return counts_.connections == 0 && counts_.waiting == 0; });
}

TEST_F(HttpServiceTest, RefusesOversizedAndMalformedRequests) {
  limits_.body_bytes = 1000;
  Start();
  EXPECT_THAT(Connect().Ask(PostHead(1001)), Refuses(413, "over 1000 bytes"));
  // Many clients send all of a request before they read.
  EXPECT_THAT(Connect().Ask(PostOf(std::string(8 << 20, 'x'))), Refuses(413, "over 1000 bytes"));
  const std::string chunk = "200\r\n" + std::string(0x200, 'x') + "\r\n";
  EXPECT_THAT(
      Connect().Ask("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunk + chunk),
      Refuses(413, "over 1000 bytes"));
  EXPECT_THAT(Connect().Ask(PostHead(0, "A: " + std::string(20'000, 'x') + "\r\n")),
              Refuses(431, "headers"));
  for (const char* bad :
       {"\x16\x03\x01 hello\r\n\r\n", "POST / HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
        "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nxyz\r\n"}) {
    RawClient client = Connect();
    EXPECT_THAT(client.Ask(bad), Refuses(400, "not valid HTTP"));
    EXPECT_EQ(client.Receive(), "");
  }
  EXPECT_THAT(Connect().Ask(PostOf(std::string(1000, 'x'))), Echoes(std::string(1000, 'x')));
}

TEST_F(HttpServiceTest, EndsSlowTransfersButNotIdleConnections) {
  limits_.transfer_time = 1s;
  Start();
  RawClient idle = Connect();
  RawClient deaf = Connect();
  deaf.Send(PostOf("large"));
  RawClient stalled = Connect();
  stalled.Send("POST / HT");
  RawClient trickling = Connect();
  trickling.Send(PostHead(1'000'000));
  while (!trickling.HasNews()) trickling.Send("x");
  EXPECT_THAT(trickling.Receive(), Refuses(408, "within 1 s"));
  EXPECT_THAT(stalled.Receive(), Refuses(408, "within 1 s"));
  AwaitState([&] { return counts_.connections == 1; });
  EXPECT_FALSE(idle.HasNews());
}

TEST_F(HttpServiceTest, ShedsBeyondItsQueueAndStillAnswersHealthChecks) {
  limits_.threads = 2;
  limits_.waiting_per_thread = 2;
  limits_.full_queue_age = 0s;
  Start();
  std::deque<RawClient> clients;
  for (int i = 0; i < 2; ++i) clients.push_back(Hold());
  for (int i = 0; i < 4; ++i) clients.emplace_back(port_).Send(PostOf("hold"));
  AwaitState([&] { return counts_.waiting == 4; });
  RawClient late = Connect();
  EXPECT_THAT(late.Ask(PostOf("a")), Refuses(503, "queue is full"));
  EXPECT_THAT(late.Ask(kGet), Echoes(""));
  EXPECT_EQ(held_, 2);
  Release();
  for (RawClient& client : clients) EXPECT_THAT(client.Receive(), Echoes("hold"));
  EXPECT_THAT(late.Ask(PostOf("a")), Echoes("a"));
}

TEST_F(HttpServiceTest, KeepsALongQueueThatIsYoung) {
  limits_.waiting_per_thread = 1;
  limits_.full_queue_age = 1h;
  Start();
  std::deque<RawClient> clients;
  for (int i = 0; i < 5; ++i) clients.emplace_back(port_).Send(PostOf("hold"));
  AwaitState([&] { return counts_.waiting == 4; });
  Release();
  for (RawClient& client : clients) EXPECT_THAT(client.Receive(), Echoes("hold"));
}

TEST_F(HttpServiceTest, ShedsWhatHasWaitedTooLong) {
  limits_.longest_wait = 0s;
  Start();
  RawClient first = Hold();
  RawClient second = Connect();
  second.Send(PostOf("a"));
  AwaitState([&] { return counts_.waiting == 1; });
  Release();
  EXPECT_THAT(first.Receive(), Echoes("hold"));
  EXPECT_THAT(second.Receive(), Refuses(503, "waited too long"));
}

TEST_F(HttpServiceTest, BoundsTheBodiesThatHaveArrived) {
  limits_.all_body_bytes = 10;
  Start();
  RawClient announcing = Connect();
  EXPECT_THAT(announcing.Ask(PostHead(10, "Expect: 100-continue\r\n")), HasSubstr("Continue"));
  RawClient first = Hold();
  EXPECT_THAT(Connect().Ask(PostOf("1234567")), Refuses(503, "memory"));
  Release();
  EXPECT_THAT(first.Receive(), Echoes("hold"));
  EXPECT_THAT(first.Ask(PostOf("1234567890")), Echoes("1234567890"));
}

TEST_F(HttpServiceTest, ANewConnectionReplacesTheStalestThatIsOwedNothing) {
  limits_.connections = 3;
  Start();
  RawClient owed = Hold();
  RawClient active = Connect();
  RawClient stale = Connect();
  AwaitState([&] { return counts_.connections == 3; });
  EXPECT_THAT(active.Ask(kGet), Echoes(""));
  EXPECT_THAT(Connect().Ask(kGet), Echoes(""));
  EXPECT_EQ(stale.Receive(), "");
  EXPECT_THAT(active.Ask(kGet), Echoes(""));
  Release();
  EXPECT_THAT(owed.Receive(), Echoes("hold"));
}

TEST_F(HttpServiceTest, ADrainAnswersEveryConnectionOnceMore) {
  Start();
  std::jthread drain;
  RawClient held = Hold();
  RawClient queued = Connect();
  queued.Send(PostOf("a"));
  RawClient begun = Connect();
  begun.Send(PostHead(1));
  RawClient idle = Connect();
  drain = std::jthread([&] { service_.reset(); });
  AwaitState([&] { return !Connect().connected(); });
  Release();
  EXPECT_THAT(held.Receive(), AllOf(Echoes("hold"), HasSubstr("Connection: close")));
  EXPECT_THAT(queued.Receive(), Echoes("a"));
  EXPECT_THAT(begun.Ask("b"), Echoes("b"));
  EXPECT_THAT(idle.Ask(PostOf("c")), Echoes("c"));
  EXPECT_EQ(idle.Receive(), "");
}

TEST_F(HttpServiceTest, AnIdleConnectionCannotHoldUpADrain) {
  limits_.last_call = 0s;
  Start();
  RawClient idle = Connect();
  service_.reset();
  EXPECT_EQ(idle.Receive(), "");
}

}  // namespace
}  // namespace nightjar
