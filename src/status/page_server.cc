#include "status/page_server.h"

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <deque>
#include <thread>

#include "status/access.h"
#include "status/http_server.h"
#include "status/metrics.h"
#include "status/status_json.h"

namespace nightjar {
namespace {

constexpr Duration kQueryGap = 500ms;  // The master saves this often anyway.
constexpr Duration kAnswerPatience = 3s;
// Below the kernel's ephemeral ports, and clear of those that browsers refuse.
constexpr uint32_t kFirstUsualPort = 11000;
constexpr uint32_t kUsualPorts = 8000;

constexpr char kPage[] =
#include "page_text.inc"
    ;

class PageServerImpl final : public PageServer {
 public:
  PageServerImpl(const std::string& secret, pb::JobRecord job, Query query)
      : job_(std::move(job)),
        token_(PageToken(secret, job_.spec().id())),
        query_(std::move(query)) {}

  ~PageServerImpl() override {
    io_.stop();
    if (thread_.joinable()) thread_.join();
  }

  absl::Status Open(const pb::ListenSpec& listen) {
    if (listen.page_port() == 0 && listen.first_port() != 0) {
      return absl::FailedPreconditionError("the agent's --ports has fewer than four");
    }
    const auto usual = kFirstUsualPort + std::hash<std::string>()(job_.spec().id()) % kUsualPorts;
    auto address = OpenPort(listen, listen.page_port() != 0 ? listen.page_port() : usual);
    if (!address.ok() && listen.page_port() == 0) address = OpenPort(listen, 0);
    NJ_ASSIGN_OR_RETURN(address_, address);
    needs_token_ = !http_.listener().loopback();
    thread_ = std::thread([this] { io_.run(); });
    return absl::OkStatus();
  }

  const std::string& address() const override { return address_; }
  bool needs_token() const override { return needs_token_; }

 private:
  struct Viewer {
    Time arrived;
    bool wants_metrics = false;
    HttpServer::Reply reply;
  };

  absl::StatusOr<std::string> OpenPort(pb::ListenSpec listen, uint32_t port) {
    listen.set_first_port(port);
    listen.set_last_port(port);
    return http_.listener().Open(listen);
  }

  void OnRequest(const PageRequest& request, HttpServer::Reply reply) {
    if (!BearsToken(request, token_) && (needs_token_ || !NamesLoopback(request, address_))) {
      return reply(
          PlainResponse("401 Unauthorized",
                        "This page needs the job's token. `nightjar status` prints the link."));
    }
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
      query_([this, now](const pb::JobStatus& status) {
        asio::post(io_, [this, now, status] { OnStatus(status, now); });
      });
    }
    tick_.expires_after(kQueryGap);
    tick_.async_wait([this](asio::error_code) { Tick(); });
  }

  void OnStatus(const pb::JobStatus& status, Time asked) {
    asking_ = false;
    HttpResponse json, metrics;
    for (; !viewers_.empty() && viewers_.front().arrived <= asked; viewers_.pop_front()) {
      if (viewers_.front().wants_metrics) {
        if (!metrics)
          metrics = MakeResponse("200 OK", "text/plain; version=0.0.4", PrometheusText(status));
        viewers_.front().reply(metrics);
      } else {
        if (!json) json = MakeResponse("200 OK", "application/json", PageJson(status, job_));
        viewers_.front().reply(json);
      }
    }
  }

  const pb::JobRecord job_;
  const std::string token_;
  const Query query_;
  std::string address_;
  bool needs_token_ = true;

  asio::io_context io_;
  HttpServer http_{io_, std::bind_front(&PageServerImpl::OnRequest, this)};
  asio::steady_timer tick_{io_};
  std::deque<Viewer> viewers_;
  bool ticking_ = false;
  bool asking_ = false;
  std::thread thread_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<PageServer>> PageServer::Start(const pb::ListenSpec& listen,
                                                              const std::string& secret,
                                                              pb::JobRecord job, Query query) {
  auto server = std::make_unique<PageServerImpl>(secret, std::move(job), std::move(query));
  NJ_RETURN_IF_ERROR(server->Open(listen));
  return server;
}

}  // namespace nightjar
