#include "shard/worker_heartbeats.h"

namespace nightjar {

void WorkerHeartbeats::Poll(LogIndex applied) {
  if (context_.now < next_round_) return;
  next_round_ = context_.now + kHeartbeatInterval;
  const bool committing = std::exchange(applied_, applied) != applied;
  for (auto& [connection, session] : sessions_) {
    if (!session.welcomed || quiet_.QuietFor(session.task) < kHeartbeatInterval) continue;
    const size_t partial = context_.network.PartialFrameBytes(connection);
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
