#include "core/replica/back_pressure.h"

#include <algorithm>

namespace nightjar {
namespace {

// Even the slowest joiner lets each worker send a step this often.
constexpr Duration kLongestYield = 12s;
// Yields can add up, since a task also waits for other tasks' clocks and turns. Every shard gets
// every step, so all of them stop yielding once a task has sent none for this long.
constexpr Duration kOverdueAfter = 18s;
// A task that then still sends none is not held up by a yield.
constexpr Duration kOverdueUntil = 30s;

}  // namespace

void BackPressure::OnStep(const WorkerSession& session, Time began, size_t bytes, bool has_keys) {
  stepped_at_[session.task] = context_.now;
  ExpectNoStep(session.connection);
  const bool full = replicator_.uncommitted_bytes() > replicator_.QueueLimit();
  // An empty step costs a joiner next to nothing, and a task that lags sends several in a row.
  const bool yields = has_keys && MustYield();
  if (!full && !yields) return;
  if (!paused_.emplace(session.connection, yields).second) return;
  queue_.insert(
      std::ranges::upper_bound(queue_, began, {}, &Pause::since),
      {session.connection, session.task, began, static_cast<int64_t>(bytes), session.last_push});
  UpdateReading(session.connection);
}

void BackPressure::OnAnnounced(ConnectionId connection, uint64_t bytes) {
  intake_.Announce(connection, bytes);
  LetRequestsIn();
  UpdateReading(connection);
}

void BackPressure::OnArrived(ConnectionId connection) {
  if (intake_.End(connection)) UpdateReading(connection);
}

void BackPressure::LetRequestsIn() {
  const auto may_read = [this](ConnectionId connection) { return !paused_.contains(connection); };
  while (const auto connection = intake_.LetOneIn(replicator_.uncommitted_bytes(), may_read)) {
    UpdateReading(*connection);
  }
}

void BackPressure::UpdateReading(ConnectionId connection) {
  context_.network.SetReading(connection, !IsPaused(connection));
}

void BackPressure::OnClosed(ConnectionId connection) {
  ExpectNoStep(connection);
  OnArrived(connection);
  if (paused_.erase(connection) == 0) return;
  std::erase_if(queue_, [&](const Pause& pause) { return pause.connection == connection; });
  UpdateReading(connection);  // Or its end would never be noticed.
}

// While training yields to a joiner, workers are resumed one by one, as the headroom allows.
// Resuming all at once would let in a burst of steps, and then stop the job until the joiner had
// them.
void BackPressure::Poll(LogIndex applied) {
  const bool has_room = replicator_.uncommitted_bytes() <= replicator_.QueueLimit() / 2;
  for (auto next = queue_.begin(); next != queue_.end();) {
    // Others may keep the queue from ever emptying, so nobody waits beyond its own step's commit.
    if (!has_room && next->entry > applied) {
      ++next;
      continue;
    }
    if (MustYield() && context_.now - next->since < kLongestYield) break;
    const Pause pause = *next;
    next = queue_.erase(next);
    Resume(pause);
  }
  if (!queue_.empty() && LacksHeadroom()) replicator_.NoteYield();
  intake_.Poll();
  LetRequestsIn();
}

bool BackPressure::SomeTaskIsOverdue() const {
  return std::ranges::any_of(stepped_at_, [this](const auto& step) {
    const Duration waited = context_.now - step.second;
    return waited >= kOverdueAfter && waited < kOverdueUntil && !tip_.Mark(step.first).retired();
  });
}

bool BackPressure::Yields(ConnectionId connection) const {
  const auto found = paused_.find(connection);
  return found != paused_.end() && found->second;
}

void BackPressure::Resume(const Pause& pause) {
  paused_.erase(pause.connection);
  ExpectNoStep(pause.connection);
  expected_[pause.connection] = pause.step_bytes;
  expected_bytes_ += pause.step_bytes;
  UpdateReading(pause.connection);
  quiet_.Hear(pause.task);
}

void BackPressure::ExpectNoStep(ConnectionId connection) {
  if (const auto expected = expected_.extract(connection)) expected_bytes_ -= expected.mapped();
}

}  // namespace nightjar
