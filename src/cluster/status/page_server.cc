#include "cluster/status/page_server.h"

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <atomic>
#include <deque>
#include <nlohmann/json.hpp>
#include <thread>

#include "cluster/records/job_records.h"
#include "cluster/status/access.h"
#include "cluster/status/http_server.h"
#include "cluster/status/metrics.h"
#include "cluster/status/status_json.h"

namespace nightjar {
namespace {

constexpr Duration kQueryGap = 500ms;  // The master saves this often anyway.
constexpr Duration kAnswerPatience = 3s;
constexpr Duration kLongestSleep = 8s;
constexpr Duration kLastLook = 3s;   // A visible page asks a second after its last answer.
constexpr Duration kFirstLook = 2s;  // One that has no master asks every second.
// Below the kernel's ephemeral ports, and clear of those that browsers refuse.
constexpr uint32_t kFirstUsualPort = 11000;
constexpr uint32_t kUsualPorts = 8000;

constexpr char kPage[] =
#include "page_text.inc"
    ;

class PageServerImpl final : public PageServer {
 public:
  PageServerImpl(const std::string& secret, pb::JobRecord job, Query query)
      : job_(std::move(job)), token_(PageToken(secret, OwnIdOf(job_))), query_(std::move(query)) {}

  ~PageServerImpl() override {
    io_.stop();
    if (thread_.joinable()) thread_.join();
  }

  void Serve(const pb::ListenSpec& listen, Descriptor socket) {
    address_ = http_.listener().Adopt(listen, std::move(socket));
    needs_token_ = !http_.listener().loopback();
    thread_ = std::thread([this] { io_.run(); });
  }

  const std::string& address() const override { return address_; }
  bool needs_token() const override { return needs_token_; }
  bool watched() const override {
    return Time::clock::now() < std::max(watched_until_.load(), expected_until_);
  }
  void ExpectViewers() override { expected_until_ = Time::clock::now() + kFirstLook; }

  void SetOverview(std::string overview) override {
    asio::post(io_, [this, overview = std::move(overview)] { job_.set_overview(overview); });
  }

  Duration AnnounceEnd() override {
    asio::post(io_, [this] {
      ended_ = true;
      WakeSleepers();
    });
    const Time now = Time::clock::now();
    return now < watched_until_.load() ? kLastLook : std::max<Duration>(expected_until_ - now, {});
  }

 private:
  struct Viewer {
    Time arrived;
    bool wants_metrics = false;
    HttpServer::Reply reply;
  };

  // A browser all but stops the timers of a hidden tab, so that sleeps in a request instead.
  void Sleep(HttpServer::Reply reply) {
    if (sleepers_.size() == HttpServer::kMostClients / 2) {
      return reply(PlainResponse("503 Service Unavailable", "Too many pages are open."));
    }
    sleepers_.push_back(std::move(reply));
    if (ended_) return WakeSleepers();
    if (sleepers_.size() > 1) return;
    alarm_.expires_after(kLongestSleep);
    alarm_.async_wait([this](asio::error_code replaced) {
      if (!replaced) WakeSleepers();
    });
  }

  void WakeSleepers() {
    const HttpResponse response = PlainResponse("200 OK", "Look again.");
    for (const HttpServer::Reply& reply : std::exchange(sleepers_, {})) reply(response);
  }

  void OnRequest(const PageRequest& request, HttpServer::Reply reply) {
    if (!BearsToken(request, token_) && (needs_token_ || !NamesLoopback(request, address_))) {
      return reply(
          PlainResponse("401 Unauthorized",
                        "This page needs the job's token. `nightjar status` prints the link."));
    }
    if (request.path == "/sleep" || request.path == "/status.json") {
      watched_until_ = Time::clock::now() + kLongestSleep + kLastLook;
    }
    if (request.path == "/sleep") return Sleep(std::move(reply));
    if (request.path == "/") return reply(MakeResponse("200 OK", "text/html", kPage));
    if (request.path != "/status.json" && request.path != "/metrics") {
      return reply(PlainResponse("404 Not Found", "There are /, /status.json and /metrics."));
    }
    viewers_.push_back({Time::clock::now(), request.path == "/metrics", std::move(reply)});
    if (!ticking_) Tick();
  }

  void Tick() {
    const Time now = Time::clock::now();
    for (; !viewers_.empty() && now - viewers_.front().arrived > kAnswerPatience;
         viewers_.pop_front()) {
      viewers_.front().reply(PlainResponse("503 Service Unavailable",
                                           "The master cannot confirm its status: the store does "
                                           "not answer it, or another has taken over."));
    }
    ticking_ = !viewers_.empty();
    if (!ticking_) return;
    if (!std::exchange(asking_, true)) {
      query_([this, now](const pb::JobStatus& status, const JobList& jobs) {
        asio::post(io_, [this, now, status, jobs] { OnStatus(status, jobs, now); });
      });
    }
    tick_.expires_after(kQueryGap);
    tick_.async_wait([this](asio::error_code) { Tick(); });
  }

  void OnStatus(const pb::JobStatus& status, const JobList& jobs, Time asked) {
    asking_ = false;
    HttpResponse json, metrics;
    for (; !viewers_.empty() && viewers_.front().arrived <= asked; viewers_.pop_front()) {
      if (viewers_.front().wants_metrics) {
        if (!metrics)
          metrics =
              MakeResponse("200 OK", "text/plain; version=0.0.4", PrometheusText(status, jobs));
        viewers_.front().reply(metrics);
      } else {
        if (!json) json = MakeResponse("200 OK", "application/json", PageJson(status, job_, jobs));
        viewers_.front().reply(json);
      }
    }
  }

  pb::JobRecord job_;
  const std::string token_;
  const Query query_;
  std::string address_;
  bool needs_token_ = true;

  asio::io_context io_;
  HttpServer http_{io_, std::bind_front(&PageServerImpl::OnRequest, this)};
  asio::steady_timer tick_{io_};
  std::deque<Viewer> viewers_;
  asio::steady_timer alarm_{io_};
  std::vector<HttpServer::Reply> sleepers_;
  std::atomic<Time> watched_until_;
  Time expected_until_;  // Only the owner's thread uses it.
  bool ended_ = false;
  bool ticking_ = false;
  bool asking_ = false;
  std::thread thread_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<PageServer>> PageServer::Start(const pb::ListenSpec& listen,
                                                              Descriptor socket,
                                                              const std::string& secret,
                                                              pb::JobRecord job, Query query) {
  if (!socket) {
    NJ_ASSIGN_OR_RETURN(socket, OpenPageSocket(listen, OwnIdOf(job)));
  }
  auto server = std::make_unique<PageServerImpl>(secret, std::move(job), std::move(query));
  server->Serve(listen, std::move(socket));
  return server;
}

absl::StatusOr<Descriptor> OpenPageSocket(pb::ListenSpec listen, const std::string& job) {
  if (listen.page_port() == 0 && listen.first_port() != 0) {
    return absl::FailedPreconditionError("the agent's --ports has fewer than four");
  }
  asio::io_context io;
  Listener listener(io, nullptr);
  const auto open = [&](uint32_t port) {
    listen.set_first_port(port);
    listen.set_last_port(port);
    return listener.Open(listen).status();
  };
  const auto usual = kFirstUsualPort + std::hash<std::string>()(job) % kUsualPorts;
  absl::Status opened = open(listen.page_port() != 0 ? listen.page_port() : usual);
  if (!opened.ok() && listen.page_port() == 0) opened = open(0);
  NJ_RETURN_IF_ERROR(opened);
  return listener.Release();
}

}  // namespace nightjar
