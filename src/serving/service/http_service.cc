#include "serving/service/http_service.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/strand.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

namespace nightjar {
namespace {

namespace net = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;
using net::ip::tcp;
using Strand = net::strand<net::io_context::executor_type>;
using Socket = net::basic_stream_socket<tcp, Strand>;

constexpr char kNoMemory[] = "it has no memory for this request";
constexpr size_t kReadBytes = 64 << 10;
// One timer checks all deadlines, since a timer for each request would cost system calls.
constexpr Duration kSweepPeriod = 100ms;

// Beast's string_body reserves all that a request announces, so a few hundred clients could take
// all memory without sending a byte. This body grows as its bytes arrive.
struct GrowingBody : http::string_body {
  struct reader : http::string_body::reader {  // NOLINT(readability-identifier-naming)
    using http::string_body::reader::reader;
    // NOLINTNEXTLINE(readability-identifier-naming)
    static void init(const boost::optional<uint64_t>& /*announced*/, error_code& error) {
      error = {};
    }
  };
};

std::string_view View(boost::beast::string_view text) { return {text.data(), text.size()}; }

// A request's target is a path or, as sent to a proxy, a whole URL. See RFC 9112, section 3.2.
std::string_view PathOfTarget(std::string_view target) {
  target = target.substr(0, target.find('?'));
  const size_t scheme = target.starts_with('/') ? target.npos : target.find("://");
  if (scheme == target.npos) return target;
  const size_t path = target.find('/', scheme + 3);
  return path == target.npos ? "/" : target.substr(path);
}

ServiceReply Overloaded(std::string_view cause) {
  return ErrorReply(503, fmt::format("the server is overloaded: {}", cause));
}

}  // namespace

// What the connections share. All threads run one event loop, and the one that has read a POST
// handles it too, if a turn is free. There is one thread more than turns, so one always reads.
class HttpService::Hub {
 public:
  using Peers = std::list<std::shared_ptr<Peer>>;

  Hub(const ServiceLimits& limits, ServiceCounts& counts, Handler handler)
      : limits(limits), counts(counts), handler(std::move(handler)) {}

  absl::Status Start(const std::string& host, uint16_t wanted_port);
  void Drain();

  // These are called on the peer's strand.
  void NoteRequest(Peers::iterator place);
  void Forget(Peers::iterator place);
  void HandleInTurn(Peer& peer);

  const ServiceLimits limits;
  ServiceCounts& counts;
  const Handler handler;
  uint16_t port = 0;
  std::atomic<size_t> body_bytes = 0;
  std::atomic<Time> idle_deadline = Time::max();  // Set by a drain.

 private:
  struct Waiting {
    std::shared_ptr<Peer> peer;
    Time since;
  };

  void AcceptAll();
  void Admit(Socket socket);
  void Sweep();
  void PassTurn();
  bool IsQueueFull(Time now) const {
    return queue_.size() >= limits.threads * limits.waiting_per_thread &&
           now - queue_.front().since >= limits.full_queue_age;
  }

  net::io_context io_;
  Strand strand_{io_.get_executor()};  // For the next three.
  tcp::acceptor acceptor_{strand_};
  net::steady_timer sweep_{strand_};
  bool awaits_connection_ = false;

  std::mutex mutex_;  // For the next three.
  Peers peers_;       // By the start of their latest request.
  std::deque<Waiting> queue_;
  size_t turns_taken_ = 0;

  std::vector<std::jthread> threads_;
};

// One connection. Its methods run on its strand, unless they say otherwise.
class HttpService::Peer : public std::enable_shared_from_this<Peer> {
 public:
  Peer(Hub& hub, Socket socket, Hub::Peers::iterator place)
      : hub_(hub), strand_(socket.get_executor()), socket_(std::move(socket)), place_(place) {}

  // These three are for any thread.
  void Post(std::function<void(Peer&)> work) {
    net::post(strand_, [self = shared_from_this(), work = std::move(work)] { work(*self); });
  }
  bool IsLate(Time now) const {
    return now > (phase_ == Phase::kIdle ? hub_.idle_deadline : deadline_).load();
  }
  // Closes it, to make room for another. False if it is owed a reply, or is going already.
  bool Evict() {
    if (IsOwedReply() || evicted_.exchange(true)) return false;
    Post([](Peer& self) {
      if (!self.IsOwedReply()) self.Close();
    });
    return true;
  }

  void AwaitRequest() {
    // Empty lines may stand between requests. See RFC 9112, section 2.2.
    const std::string_view bytes(static_cast<const char*>(buffer_.data().data()), buffer_.size());
    buffer_.consume(std::min(bytes.find_first_not_of("\r\n"), bytes.size()));
    if (buffer_.size() > 0) return BeginRequest();
    buffer_.shrink_to_fit();
    Enter(Phase::kIdle);
    AwaitBytes();
  }

  void Handle() {
    const auto& message = parser_->get();
    ServiceRequest request{.method = IsHead() ? "GET" : View(message.method_string()),
                           .path = PathOfTarget(View(message.target())),
                           .body = message.body()};
    for (const auto& field : message) {
      request.headers.emplace_back(View(field.name_string()), View(field.value()));
    }
    ServiceReply reply;
    try {
      reply = hub_.handler(request);
    } catch (const std::bad_alloc&) {
      reply = Overloaded(kNoMemory);
    } catch (const std::exception& error) {
      reply = ErrorReply(500, error.what());
    }
    if (message.method() == http::verb::post && reply.status == 200) {
      hub_.counts.NoteLatency(Time::clock::now() - began_);
    }
    Reply(std::move(reply));
  }

  void Reply(ServiceReply reply) {
    ++hub_.counts.replies.at(reply.status);
    response_ = {};
    response_.result(reply.status);
    if (parser_->is_header_done()) response_.version(parser_->get().version());
    // After part of a request, nothing says where the next one begins.
    response_.keep_alive(phase_ == Phase::kHandling && parser_->keep_alive() && !evicted_ &&
                         hub_.idle_deadline.load() == Time::max());
    response_.set(http::field::content_type, reply.type);
    for (const auto& [name, value] : reply.headers) response_.set(name, value);
    response_.content_length(reply.body.size());
    if (!IsHead()) response_.body() = std::move(reply.body);
    DropRequest();
    Enter(Phase::kWriting);
    http::async_write(socket_, response_, Then(&Peer::OnReplied));
  }

  void EndIfLate() {
    if (!IsLate(Time::clock::now())) return;
    if (phase_ != Phase::kReading) return Close();
    error_code ignored;
    socket_.cancel(ignored);  // The wait's continuation then refuses the request.
  }

 private:
  enum class Phase { kIdle, kReading, kHandling, kWriting, kDiscarding, kClosed };

  // Goes on with `next` when an operation on the socket has succeeded.
  struct Continuation {
    void operator()(error_code error, size_t /*bytes*/ = 0) const {
      if (self->phase_ == Phase::kReading && self->IsLate(Time::clock::now())) {
        return self->RefuseAsSlow();
      }
      if (error || self->phase_ == Phase::kClosed) return self->Close();
      (*self.*next)();
    }

    std::shared_ptr<Peer> self;
    void (Peer::*next)();
  };

  Continuation Then(void (Peer::*next)()) { return {shared_from_this(), next}; }

  void Enter(Phase phase) {
    const bool awaits_client =
        phase == Phase::kReading || phase == Phase::kWriting || phase == Phase::kDiscarding;
    deadline_ = awaits_client ? Time::clock::now() + hub_.limits.transfer_time : Time::max();
    phase_ = phase;
  }

  bool IsOwedReply() const { return phase_ == Phase::kHandling || phase_ == Phase::kWriting; }
  bool IsHead() const { return parser_->get().method() == http::verb::head; }

  // Beast's own reads would pass a request through the event loop once for each of its parts.
  void OnReadable() {
    const net::mutable_buffer room = buffer_.prepare(kReadBytes - buffer_.size());
    const ssize_t size = recv(socket_.native_handle(), room.data(), room.size(), MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return phase_ == Phase::kIdle ? AwaitRequest() : AwaitBytes();
    if (size <= 0) return Close();
    buffer_.commit(size);
    return phase_ == Phase::kIdle ? AwaitRequest() : Parse();
  }

  void AwaitBytes() { socket_.async_wait(Socket::wait_read, Then(&Peer::OnReadable)); }

  void BeginRequest() {
    began_ = Time::clock::now();
    Enter(Phase::kReading);
    hub_.NoteRequest(place_);
    parser_ = std::make_unique<http::request_parser<GrowingBody>>();
    parser_->header_limit(hub_.limits.head_bytes);
    parser_->body_limit(hub_.limits.body_bytes);
    Parse();
  }

  void Parse() {
    while (!parser_->is_done()) {
      if (buffer_.size() == 0) return AwaitBytes();
      const bool had_head = parser_->is_header_done();
      error_code error;
      try {
        buffer_.consume(parser_->put(buffer_.data(), error));
      } catch (const std::bad_alloc&) {
        return Reply(Overloaded(kNoMemory));
      }
      if (error == http::error::need_more) {
        if (buffer_.size() < hub_.limits.head_bytes) return AwaitBytes();
        error = http::error::header_limit;  // Of a chunk, which Beast does not limit.
      }
      if (error) return RefuseAsMalformed(error);
      if (!CountBody()) return Reply(Overloaded("other requests fill its memory"));
      if (!had_head && boost::beast::iequals(parser_->get()[http::field::expect], "100-continue")) {
        response_ = {};
        response_.result(http::status::continue_);
        return http::async_write(socket_, response_, Then(&Peer::Parse));
      }
    }
    Enter(Phase::kHandling);
    if (parser_->get().method() != http::verb::post) return Handle();
    hub_.HandleInTurn(*this);
  }

  // False if there is no room. A body counts as it arrives, or a few clients could take all the
  // room by announcing theirs.
  bool CountBody() {
    const size_t added = parser_->get().body().size() - counted_bytes_;
    counted_bytes_ += added;
    return added == 0 || (hub_.body_bytes += added) <= hub_.limits.all_body_bytes;
  }

  void RefuseAsSlow() {
    const double seconds = hub_.limits.transfer_time / 1.0s;
    Reply(ErrorReply(408, fmt::format("the request did not arrive within {:g} s", seconds)));
  }

  void RefuseAsMalformed(error_code error) {
    const ServiceLimits& limits = hub_.limits;
    if (error == http::error::body_limit) {
      Reply(ErrorReply(413, fmt::format("the body has over {} bytes", limits.body_bytes)));
    } else if (error == http::error::header_limit) {
      Reply(ErrorReply(431, fmt::format("the headers have over {} bytes", limits.head_bytes)));
    } else {
      Reply(ErrorReply(400, "the request is not valid HTTP: " + error.message()));
    }
  }

  void OnReplied() {
    std::string().swap(response_.body());
    if (evicted_) return Close();
    if (response_.keep_alive()) return AwaitRequest();
    error_code ignored;
    socket_.shutdown(Socket::shutdown_send, ignored);
    Enter(Phase::kDiscarding);
    Discard();
  }

  // Closing a socket with unread bytes resets it, and the client might never see the reply.
  void Discard() {
    buffer_.clear();
    socket_.async_read_some(buffer_.prepare(kReadBytes), Then(&Peer::Discard));
  }

  void DropRequest() {
    hub_.body_bytes -= std::exchange(counted_bytes_, 0);
    parser_.reset();
  }

  void Close() {
    if (phase_ == Phase::kClosed) return;
    Enter(Phase::kClosed);
    DropRequest();
    error_code ignored;
    socket_.close(ignored);
    hub_.Forget(place_);
  }

  Hub& hub_;
  const Strand strand_;
  Socket socket_;
  const Hub::Peers::iterator place_;
  std::atomic<Phase> phase_ = Phase::kIdle;
  std::atomic<Time> deadline_ = Time::max();
  std::atomic<bool> evicted_ = false;
  Time began_;
  boost::beast::flat_buffer buffer_{kReadBytes};
  std::unique_ptr<http::request_parser<GrowingBody>> parser_;
  size_t counted_bytes_ = 0;  // Its share of Hub::body_bytes.
  http::response<http::string_body> response_;
};

absl::Status HttpService::Hub::Start(const std::string& host, uint16_t wanted_port) {
  try {
    const tcp::endpoint endpoint =
        *tcp::resolver(io_).resolve(host, std::to_string(wanted_port), tcp::resolver::passive);
    acceptor_ = tcp::acceptor(strand_, endpoint);
    acceptor_.non_blocking(true);
    acceptor_.set_option(tcp::no_delay(true));  // Its connections inherit this.
    port = acceptor_.local_endpoint().port();
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(
        fmt::format("cannot listen on {}, port {}: {}", host, wanted_port, error.code().message()));
  }
  net::post(strand_, [this] { Sweep(); });
  for (size_t i = 0; i <= limits.threads; ++i) threads_.emplace_back([this] { io_.run(); });
  return absl::OkStatus();
}

void HttpService::Hub::Drain() {
  net::post(strand_, [this] {
    idle_deadline = Time::clock::now() + limits.last_call;
    AcceptAll();  // Closing would reset the connections that the kernel has accepted.
    acceptor_.close();
  });
  threads_.clear();  // They run out of work when the last connection has ended.
}

// After an error, such as a lack of descriptors, the next sweep tries again.
void HttpService::Hub::AcceptAll() {
  error_code error;
  while (!error) {
    Socket socket{Strand(io_.get_executor())};
    acceptor_.accept(socket, error);
    if (!error) Admit(std::move(socket));
  }
  if (error != net::error::would_block || std::exchange(awaits_connection_, true)) return;
  acceptor_.async_wait(tcp::acceptor::wait_read, [this](error_code) {
    awaits_connection_ = false;
    AcceptAll();
  });
}

void HttpService::Hub::Admit(Socket socket) {
  const std::lock_guard lock(mutex_);
  const auto place = peers_.emplace(peers_.end());
  *place = std::make_shared<Peer>(*this, std::move(socket), place);
  (*place)->Post(&Peer::AwaitRequest);
  counts.connections = peers_.size();
  if (peers_.size() <= limits.connections) return;
  for (const std::shared_ptr<Peer>& peer : peers_) {
    if (peer->Evict()) break;
  }
}

void HttpService::Hub::NoteRequest(Peers::iterator place) {
  const std::lock_guard lock(mutex_);
  peers_.splice(peers_.end(), peers_, place);
}

void HttpService::Hub::Forget(Peers::iterator place) {
  const std::lock_guard lock(mutex_);
  peers_.erase(place);
  counts.connections = peers_.size();
}

void HttpService::Hub::Sweep() {
  if (!awaits_connection_) AcceptAll();
  const Time now = Time::clock::now();
  const std::lock_guard lock(mutex_);
  if (!acceptor_.is_open() && peers_.empty()) return;
  for (const std::shared_ptr<Peer>& peer : peers_) {
    if (peer->IsLate(now)) peer->Post(&Peer::EndIfLate);
  }
  sweep_.expires_after(kSweepPeriod);
  sweep_.async_wait([this](error_code) { Sweep(); });
}

void HttpService::Hub::HandleInTurn(Peer& peer) {
  std::unique_lock lock(mutex_);
  if (turns_taken_ < limits.threads) {
    ++turns_taken_;
    lock.unlock();
    peer.Handle();
    PassTurn();
  } else if (const Time now = Time::clock::now(); !IsQueueFull(now)) {
    queue_.push_back({peer.shared_from_this(), now});
    counts.waiting = queue_.size();
  } else {
    lock.unlock();
    peer.Reply(Overloaded("its queue is full"));
  }
}

void HttpService::Hub::PassTurn() {
  while (true) {
    std::unique_lock lock(mutex_);
    if (queue_.empty()) {
      --turns_taken_;
      return;
    }
    const Waiting next = std::move(queue_.front());
    queue_.pop_front();
    counts.waiting = queue_.size();
    lock.unlock();
    if (Time::clock::now() - next.since <= limits.longest_wait) {
      return next.peer->Post([this](Peer& peer) {
        peer.Handle();
        PassTurn();
      });
    }
    next.peer->Post([](Peer& peer) { peer.Reply(Overloaded("this request waited too long")); });
  }
}

absl::StatusOr<std::unique_ptr<HttpService>> HttpService::Start(const std::string& host,
                                                                uint16_t port,
                                                                const ServiceLimits& limits,
                                                                ServiceCounts& counts,
                                                                Handler handler) {
  auto hub = std::make_unique<Hub>(limits, counts, std::move(handler));
  NJ_RETURN_IF_ERROR(hub->Start(host, port));
  return std::unique_ptr<HttpService>(new HttpService(std::move(hub)));
}

HttpService::HttpService(std::unique_ptr<Hub> hub) : hub_(std::move(hub)) {}

HttpService::~HttpService() { hub_->Drain(); }

uint16_t HttpService::port() const { return hub_->port; }

}  // namespace nightjar
