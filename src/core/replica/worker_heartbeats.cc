#include "core/replica/worker_heartbeats.h"

namespace nightjar {
namespace {

constexpr Duration kOrdinaryPatience = 2s;
constexpr Duration kSlowestCommit = 24s;

}  // namespace

void WorkerHeartbeats::Poll(LogIndex applied) {
  if (context_.now < next_round_) return;
  next_round_ = context_.now + kHeartbeatInterval;
  // Commits still go on while the next is not long overdue, however slow they are.
  const Duration waited = context_.now - committed_at_;
  const bool committed = std::exchange(applied_, applied) != applied;
  if (committed) {
    patience_ = std::min(2 * waited, kSlowestCommit);
    committed_at_ = context_.now;
  }
  const bool commits_slowly = patience_ > kOrdinaryPatience && (committed || waited < patience_);
  const bool committing = committed || commits_slowly;
  for (auto& [connection, session] : sessions_) {
    // A Hello waits for up to two commits. A worker that dialled again would lose its place.
    if (!session.welcomed && commits_slowly && context_.network.UnsentBytes(connection) == 0)
      reads_.SendBareReply(session);
    if (!session.welcomed) continue;
    const size_t partial = context_.network.PartialFrameBytes(connection);
    if (partial > 0 && !back_pressure_.IsPaused(connection))
      session.arriving_for += kHeartbeatInterval;
    if (context_.network.PartialFrameShare(connection) >= kTricklesBelow) session.arriving_for = {};
    if (quiet_.QuietFor(session.task) < kHeartbeatInterval) continue;
    const bool arriving = partial > std::exchange(session.partial_frame_bytes, partial);
    if (arriving) quiet_.Hear(session.task);
    const bool queued = committing && session.acknowledge_after;
    if ((back_pressure_.IsPaused(connection) || arriving || queued) &&
        context_.network.UnsentBytes(connection) == 0) {
      reads_.SendBareReply(session);
    }
  }
}

}  // namespace nightjar
