#include "io/net/event_loop.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <atomic>
#include <deque>

#include "base/time_spent.h"
#include "io/net/connection.h"
#include "io/net/lanes.h"
#include "io/net/listener.h"

namespace nightjar {
namespace {

constexpr size_t kScratchBytes = 256 << 10;
constexpr size_t kBacklogBytes = 64 << 10;
constexpr Duration kLowPrioritySlice = 10ms;

Time Now() { return std::chrono::steady_clock::now(); }

// Asio's handlers only queue the connections that are ready, and each pass then works through those
// queues. So a pass ends however fast input comes, and the node is never called re-entrantly.
class AsioLoop final : public EventLoop, public Connection::Owner {
 public:
  explicit AsioLoop(ByteView secret) : tls_(secret) { scratch_.Resize(kScratchBytes); }

  ~AsioLoop() override {
    lanes_.Stop();
    for (auto& [fd, watch] : watches_) watch->descriptor.release();
    for (auto& [id, connection] : connections_) connection->Close();
  }

  absl::StatusOr<std::string> Listen(const pb::ListenSpec& spec) override {
    return listener_.Open(spec);
  }

  ConnectionId Adopt(Descriptor socket) override {
    Connection& connection = AddConnection();
    connection.AdoptPrivate(socket.release());
    return connection.id();
  }

  void Drive(Node& node, const std::function<bool()>& finished) override {
    Time wake = PollAndWrite(node);
    while (!stopped_ && !(finished && finished())) {
      AwaitInput(wake);
      DeliverInput(node);
      wake = PollAndWrite(node);
    }
  }

  void RunOnce(Node& node, Time deadline) override {
    AwaitInput(std::min(deadline, PollAndWrite(node)));
    DeliverInput(node);
    PollAndWrite(node);
  }

  void Post(std::function<void()> task) override {
    asio::post(io_,
               [this, task = std::move(task)]() mutable { tasks_.push_back(std::move(task)); });
  }

  void Stop() override {
    stopped_ = true;
    Post([] {});
  }

  void Watch(int fd, std::function<void()> ready) override {
    auto watch = std::make_shared<Watched>(Watched{{io_, fd}, std::move(ready)});
    watches_[fd] = watch;
    AwaitReadable(watch);
  }

  void Unwatch(int fd) override {
    if (auto entry = watches_.extract(fd)) entry.mapped()->descriptor.release();
  }

  const absl::Status& close_cause() const override { return close_cause_; }

  void Run(uint32_t lane, std::function<void()> work, std::function<void()> done) override {
    lanes_.Run(lane, [this, work = std::move(work), done = std::move(done)]() mutable {
      std::exchange(work, nullptr)();
      if (done) Post(std::exchange(done, nullptr));
    });
  }

  void StopBackground() override { lanes_.Stop(); }

  ConnectionId Connect(const std::string& address) override {
    Connection& connection = AddConnection();
    connection.Dial(address);
    return connection.id();
  }

  void Send(ConnectionId id, FrameType type, ByteView head, SharedBytes body) override {
    if (Connection* connection = Find(id)) connection->Send(type, head, std::move(body));
  }

  void Close(ConnectionId id) override {
    if (auto entry = connections_.extract(id)) entry.mapped()->Close();
  }

  void SetReading(ConnectionId id, bool reading) override {
    if (Connection* connection = Find(id)) connection->SetReading(reading);
  }

  void LowerPriority(ConnectionId id) override {
    if (Connection* connection = Find(id)) connection->LowerPriority();
  }

  void StopKeepalives(ConnectionId id) override {
    if (Connection* connection = Find(id)) connection->StopKeepalives();
  }

  size_t UnsentBytes(ConnectionId id) const override {
    const Connection* connection = Find(id);
    const size_t unsent = connection != nullptr ? connection->unsent_bytes() : 0;
    if (unsent >= kBacklogBytes) node_saw_backlog_ = true;
    return unsent;
  }

  size_t PartialFrameBytes(ConnectionId id) const override {
    const Connection* connection = Find(id);
    return connection != nullptr ? connection->partial_frame_bytes() : 0;
  }

  double PartialFrameShare(ConnectionId id) const override {
    const Connection* connection = Find(id);
    return connection != nullptr ? connection->partial_frame_share() : 0;
  }

  std::optional<Duration> SinceLastPacket(ConnectionId id) const override {
    Connection* connection = Find(id);
    return connection != nullptr ? connection->since_last_packet() : std::nullopt;
  }

  std::string_view PeerHost(ConnectionId id) const override {
    const Connection* connection = Find(id);
    if (connection == nullptr) return {};
    const std::string_view peer = connection->peer();
    return peer.substr(0, peer.rfind(':'));
  }

  Bytes Keep(ByteView part) override {
    return reading_ != nullptr ? reading_->TakeDelivered(part) : Bytes(part);
  }

 private:
  struct Watched {
    asio::posix::stream_descriptor descriptor;
    std::function<void()> ready;
  };

  void OnReadable(std::shared_ptr<Connection> connection) override {
    auto& queue = connection->low_priority() ? readable_later_ : readable_;
    queue.push_back(std::move(connection));
  }
  void OnWritable(std::shared_ptr<Connection> connection) override {
    writable_.push_back(std::move(connection));
  }
  void OnFailed(std::shared_ptr<Connection> connection, absl::Status cause) override {
    failed_.emplace_back(std::move(connection), std::move(cause));
  }

  Connection& AddConnection() {
    const ConnectionId id = ++last_id_;
    return *(connections_[id] = std::make_shared<Connection>(id, *this, io_, tls_));
  }

  Connection* Find(ConnectionId id) const {
    const auto found = connections_.find(id);
    return found == connections_.end() ? nullptr : found->second.get();
  }

  void AwaitReadable(const std::shared_ptr<Watched>& watch) {
    if (!watch->descriptor.is_open()) return;
    watch->descriptor.async_wait(asio::posix::stream_descriptor::wait_read, [this, watch](auto) {
      tasks_.emplace_back([this, watch] {
        if (watch->descriptor.is_open()) watch->ready();
        AwaitReadable(watch);
      });
    });
  }

  void AwaitInput(Time deadline) {
    deadline = std::min(deadline, next_check_);
    while (readable_.empty() && readable_later_.empty() && writable_.empty() && failed_.empty() &&
           tasks_.empty() && io_.run_one_until(deadline) > 0) {
    }
    io_.poll();
  }

  void DeliverInput(Node& node) {
    const Spending spending(Activity::kNetwork);
    // Write first, so that the node sees up-to-date values of UnsentBytes.
    Write();
    while (!readable_.empty()) ReadFirst(node, readable_);
    for (const Time end = Now() + kLowPrioritySlice; !readable_later_.empty() && Now() < end;) {
      ReadFirst(node, readable_later_);
    }
    for (const auto& task : tasks_) task();
    tasks_.clear();
    if (Now() >= next_check_) CheckTimeouts();
    for (const auto& [connection, cause] : std::exchange(failed_, {})) {
      ReportFailure(node, *connection, cause);
    }
  }

  void ReadFirst(Node& node, std::deque<std::shared_ptr<Connection>>& queue) {
    Connection& connection = *queue.front();
    const Time now = Now();
    reading_ = &connection;
    connection.Read({scratch_.data(), scratch_.size()}, [&](FrameType type, ByteView payload) {
      node.OnFrame(now, connection.id(), type, payload);
      return true;
    });
    reading_ = nullptr;
    queue.pop_front();
  }

  void CheckTimeouts() {
    next_check_ = Now() + 1s;
    may_warn_ = true;
    listener_.Resume();
    for (const auto& [id, connection] : connections_) connection->CheckTimeouts();
  }

  void ReportFailure(Node& node, Connection& connection, const absl::Status& cause) {
    if (Find(connection.id()) == nullptr) return;
    Close(connection.id());
    const bool warn = !absl::IsUnavailable(cause) && std::exchange(may_warn_, false);
    spdlog::log(warn ? spdlog::level::warn : spdlog::level::debug, "connection with {} closed: {}",
                connection.peer(), std::string(cause.message()));
    close_cause_ = cause;
    if (connection.known_to_node()) node.OnClosed(Now(), connection.id());
  }

  Time PollAndWrite(Node& node) {
    const Spending spending(Activity::kNetwork);
    const Time wake = node.Poll(Now());
    // The node may have held something back because a connection had unsent bytes. If the kernel
    // now takes them all, no event would wake the node, so it is polled again at once.
    const bool look_again = std::exchange(node_saw_backlog_, false) && !writable_.empty();
    Write();
    return look_again ? Time::min() : wake;
  }

  void Write() {
    for (const auto& connection : writable_) connection->Write();
    writable_.clear();
  }

  TlsContext tls_;
  asio::io_context io_{1};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running_{io_.get_executor()};
  Listener listener_{io_, [this](int fd, const asio::ip::tcp::endpoint& peer) {
                       AddConnection().Adopt(fd, peer);
                     }};
  absl::flat_hash_map<ConnectionId, std::shared_ptr<Connection>> connections_;
  absl::flat_hash_map<int, std::shared_ptr<Watched>> watches_;
  ConnectionId last_id_ = 0;
  Bytes scratch_;
  Connection* reading_ = nullptr;  // While its frames are delivered.

  std::deque<std::shared_ptr<Connection>> readable_;
  std::deque<std::shared_ptr<Connection>> readable_later_;
  std::vector<std::shared_ptr<Connection>> writable_;
  std::vector<std::pair<std::shared_ptr<Connection>, absl::Status>> failed_;
  std::vector<std::function<void()>> tasks_;

  mutable bool node_saw_backlog_ = false;
  absl::Status close_cause_;
  Time next_check_ = Now() + 1s;
  bool may_warn_ = true;  // Once a second, so that strangers cannot fill the log.
  std::atomic<bool> stopped_ = false;
  Lanes lanes_;
};

}  // namespace

std::unique_ptr<EventLoop> EventLoop::Create(ByteView secret) {
  return std::make_unique<AsioLoop>(secret);
}

}  // namespace nightjar
