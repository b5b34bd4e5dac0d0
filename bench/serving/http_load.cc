// Sends prepared HTTP requests to a port of this machine, for serve.py, which checks the replies.
//
//   http_load PORT SECONDS RATE CONNECTIONS < REQUESTS > REPLIES
//
// Requests fall due at random, RATE a second, whether or not earlier ones were answered, and their
// latency counts from then. With RATE 0, each connection asks again as soon as it has its reply.
// Each request follows a line with its size. Each reply follows a line with its request's number,
// the latency in seconds, and its own size.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <deque>
#include <iostream>
#include <random>
#include <thread>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

struct Exchange {
  size_t request;
  double due;
  double latency = 0;
  std::string reply;
};

bool IsWholeReply(const std::string& reply) {
  const size_t head = reply.find("\r\n\r\n");
  if (head == reply.npos) return false;
  constexpr std::string_view kLength = "\nContent-Length: ";
  return reply.size() ==
         head + 4 + std::stoul(reply.substr(reply.find(kLength) + kLength.size(), 12));
}

class LoadConnections {
 public:
  LoadConnections(uint16_t port, size_t count) : lines_(count) {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    for (Line& line : lines_) {
      line.socket = socket(AF_INET, SOCK_STREAM, 0);
      const int on = 1;
      setsockopt(line.socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
      NJ_CHECK(connect(line.socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) ==
               0);
      epoll_event event{EPOLLIN, {&line}};
      NJ_CHECK(epoll_ctl(epoll_, EPOLL_CTL_ADD, line.socket, &event) == 0);
      free_.push_back(&line);
    }
    std::this_thread::sleep_for(500ms);  // Until the server has accepted them all.
    start_ = Time::clock::now();
  }

  double Now() const { return std::chrono::duration<double>(Time::clock::now() - start_).count(); }
  bool has_free() const { return !free_.empty(); }
  bool has_busy() const { return free_.size() < lines_.size(); }

  void Send(const std::string& request, Exchange& exchange) {
    Line& line = *free_.back();
    free_.pop_back();
    line.exchange = &exchange;
    NJ_CHECK(write(line.socket, request.data(), request.size()) == std::ssize(request));
  }

  void Receive(double seconds) {
    const timespec wait{0, static_cast<int64_t>(std::clamp(seconds, 0.0, 0.5) * 1e9)};
    epoll_event event{};
    if (epoll_pwait2(epoll_, &event, 1, &wait, nullptr) != 1) return;
    Line& line = *static_cast<Line*>(event.data.ptr);
    std::array<char, 4096> bytes{};
    const ssize_t size = read(line.socket, bytes.data(), bytes.size());
    NJ_CHECK(size > 0);
    if (!IsWholeReply(line.exchange->reply.append(bytes.data(), size))) return;
    line.exchange->latency = Now() - line.exchange->due;
    free_.push_back(&line);
  }

 private:
  struct Line {
    int socket = -1;
    Exchange* exchange = nullptr;
  };

  const int epoll_ = epoll_create1(0);
  std::vector<Line> lines_;
  std::vector<Line*> free_;
  Time start_;
};

void RunLoad(uint16_t port, double seconds, double rate, size_t count) {
  std::vector<std::string> requests;
  for (std::streamsize size = 0; std::cin >> size;) {
    std::cin.ignore().read(requests.emplace_back(size, '\0').data(), size);
  }
  NJ_CHECK(!requests.empty());
  std::mt19937_64 random(std::random_device{}());
  std::deque<Exchange> exchanges;
  LoadConnections connections(port, count);
  for (double due = 0; due < seconds || connections.has_busy();) {
    const bool may_send = due < seconds && connections.has_free();
    const double now = connections.Now();
    NJ_CHECK(now < seconds + 60);
    if (may_send && due <= now) {
      if (rate == 0) due = now;
      exchanges.push_back({exchanges.size() % requests.size(), due});
      connections.Send(requests[exchanges.back().request], exchanges.back());
      if (rate > 0) due += std::exponential_distribution(rate)(random);
    } else {
      connections.Receive(may_send ? due - now : 1);
    }
  }
  for (const Exchange& each : exchanges) {
    std::cout << each.request << ' ' << each.latency << ' ' << each.reply.size() << '\n'
              << each.reply;
  }
}

}  // namespace
}  // namespace nightjar

int main(int count, char** words) {
  if (count != 5) return std::puts("usage: http_load PORT SECONDS RATE CONNECTIONS");
  nightjar::TuneProcess();
  prctl(PR_SET_TIMERSLACK, 1);
  nightjar::RunLoad(std::stoi(words[1]), std::stod(words[2]), std::stod(words[3]),
                    std::stoul(words[4]));
}
