#include "sim/world/process.h"

namespace nightjar::sim {

Disk& Process::Mount(SimDisk& disk) {
  return *mounts_.emplace_back(disk.Open([this] { return alive(); }));
}

void Process::Post(std::function<void()> action, Duration delay) {
  WhenRunning(delay, [this, action = std::move(action)] {
    action();
    RequestPoll();
  });
}

void Process::WhenRunning(Duration delay, std::function<void()> action) {
  world_.After(delay, std::move(action), this);
}

void Process::RequestPoll() {
  if (std::exchange(poll_requested_, true)) return;
  WhenRunning(world_.random().Between(1us, world_.options().batch_delay), [this] { Poll(); });
}

void Process::Poll() {
  poll_requested_ = false;
  if (node_ == nullptr) return;
  poll_by_ = node_->Poll(world_.now());
  SetTimer();
  if (after_poll && alive()) after_poll();
}

void Process::SetTimer() {
  if (poll_by_ >= timer_) return;
  timer_ = std::max(poll_by_, world_.now());
  WhenRunning(timer_ - world_.now(), [this, due = timer_] {
    if (due != timer_) return;
    timer_ = Time::max();
    poll_by_ <= world_.now() ? RequestPoll() : SetTimer();
  });
}

void Process::Pause() {
  if (state_ != State::kRunning) return;
  world_.Trace(name_, " pauses");
  state_ = State::kPaused;
  if (on_pause) on_pause();
}

void Process::Resume() {
  if (!paused()) return;
  world_.Trace(name_, " resumes");
  state_ = State::kRunning;
  if (on_pause) on_pause();
  // Timers and waiting frames race, as they do in a process that wakes.
  for (auto& action : std::exchange(held_, {})) WhenRunning(0s, std::move(action));
  for (auto& [id, socket] : sockets_) socket.connection->Wake(socket.side);
}

void Process::Kill() { Die(State::kKilled); }

void Process::PowerOff() { Die(State::kPoweredOff); }

void Process::Die(State how) {
  if (!alive()) return;
  world_.Trace(name_, how == State::kKilled ? " ends" : " loses power");
  state_ = how;
  for (auto& [id, socket] : std::exchange(sockets_, {})) {
    socket.connection->Leave(socket.side, /*silently=*/how == State::kPoweredOff);
  }
  world_.After(0s, [this] { Discard(); });
  if (on_death) on_death();
}

void Process::Discard() {
  if (alive()) state_ = State::kKilled;
  sockets_.clear();
  held_.clear();
  lanes_.clear();
  node_.reset();
}

void Process::ResetAConnection() {
  std::vector<Connection*> breakable;
  for (const auto& [id, socket] : sockets_) {
    if (!socket.connection->paired()) breakable.push_back(socket.connection.get());
  }
  if (!breakable.empty()) world_.random().Pick(breakable)->Reset();
}

void Process::PaceConnectionsTo(const Process& peer, uint64_t bytes_per_second) {
  for (auto& [id, socket] : sockets_) socket.connection->PaceIfAcceptedBy(peer, bytes_per_second);
}

void Process::HealLinks() {
  const bool were_slow = std::exchange(link_bytes_per_second_, 0) > 0;
  for (auto& [id, socket] : sockets_) {
    if (were_slow || socket.connection->IsBusy(socket.side)) socket.connection->Hasten(socket.side);
  }
}

const Process::Socket* Process::Find(ConnectionId connection) const {
  const auto found = sockets_.find(connection);
  return found == sockets_.end() ? nullptr : &found->second;
}

ConnectionId Process::Connect(const std::string& address) {
  return alive() ? Connection::Open(world_, *this, world_.Listener(address)) : world_.NewId();
}

void Process::Send(ConnectionId connection, FrameType type, ByteView head, SharedBytes body) {
  const Socket* socket = Find(connection);
  if (socket == nullptr) return;
  Bytes payload;
  payload.Reserve(head.size() + (body ? body->size() : 0));
  payload.Append(head);
  if (body) payload.Append(body->view());
  NJ_CHECK(payload.size() <= kMaxFrameBytes);
  socket->connection->Send(socket->side, type, std::move(payload));
}

void Process::Close(ConnectionId connection) {
  if (auto entry = sockets_.extract(connection)) {
    entry.mapped().connection->Leave(entry.mapped().side, /*silently=*/false);
  }
}

void Process::SetReading(ConnectionId connection, bool reading) {
  if (const Socket* socket = Find(connection))
    socket->connection->SetReading(socket->side, reading);
}

void Process::StopKeepalives(ConnectionId connection) {
  if (const Socket* socket = Find(connection)) socket->connection->StopKeepalives(socket->side);
}

void Process::LowerPriority(ConnectionId connection) {
  if (const Socket* socket = Find(connection)) socket->connection->LowerPriority(socket->side);
}

size_t Process::UnsentBytes(ConnectionId connection) const {
  const Socket* socket = Find(connection);
  return socket == nullptr ? 0 : socket->connection->UnsentBytes(socket->side);
}

size_t Process::PartialFrameBytes(ConnectionId connection) const {
  const Socket* socket = Find(connection);
  return socket == nullptr ? 0 : socket->connection->PartialFrameBytes(socket->side);
}

double Process::PartialFrameShare(ConnectionId connection) const {
  const Socket* socket = Find(connection);
  return socket == nullptr ? 0 : socket->connection->PartialFrameShare(socket->side);
}

void Process::Run(uint32_t lane, std::function<void()> work, std::function<void()> done) {
  if (!alive()) return;
  Lane& queue = lanes_[lane];
  queue.waiting.push_back({std::move(work), std::move(done)});
  if (queue.waiting.size() == 1) ScheduleWork(queue);
}

// The work happens at the end of its delay, so a crash before then finds none of it done.
void Process::ScheduleWork(Lane& lane) {
  if (work_stalls) return WhenRunning(50ms, [this, &lane] { ScheduleWork(lane); });
  if (hangs > 0) {
    --hangs;
    return world_.Trace(name_, " hangs in background work");
  }
  shared_work_until_ = std::max(shared_work_until_, world_.now()) + shared_work_delay;
  const Duration delay = world_.random().Around(world_.options().work_delay) + extra_work_delay +
                         (shared_work_until_ - world_.now());
  WhenRunning(delay, [this, &lane] {
    if (lane.waiting.front().work) lane.waiting.front().work();
    lane.finished.push_back(std::move(lane.waiting.front().done));
    lane.waiting.pop_front();
    if (!lane.waiting.empty()) ScheduleWork(lane);
    const auto finish = [&lane] {
      const auto done = std::move(lane.finished.front());
      lane.finished.pop_front();
      if (done) done();
    };
    Post(finish, world_.random().Around(world_.options().work_delay / 8));
  });
}

}  // namespace nightjar::sim
