#include "core/replica/reply_budget.h"

namespace nightjar {
namespace {

// Closing a connection only costs time: its worker dials again, and repeats its reads.
constexpr Duration kStoppedReadingAfter = 2s;
// A reply that takes longer has a slow reader, and no longer keeps the others from being answered.
constexpr Duration kLongestReply = 4s;

}  // namespace

bool ReplyBudget::HasRoom(ConnectionId connection, size_t reply_bytes) {
  if (context_.network.UnsentBytes(connection) > small_bytes()) return false;
  if (reply_bytes <= small_bytes()) return true;
  wanted_ |= unsent_bytes_ >= context_.setup.limits.reply_bytes;
  return fresh_bytes_ < context_.setup.limits.reply_bytes;
}

void ReplyBudget::OnSent(ConnectionId connection, size_t reply_bytes) {
  if (reply_bytes <= small_bytes()) return;
  Backlog& backlog = backlogs_[connection];
  backlog = {backlog.bytes + reply_bytes, context_.now, context_.now};
  fresh_bytes_ += reply_bytes;
  unsent_bytes_ += reply_bytes;
}

std::vector<ConnectionId> ReplyBudget::Poll() {
  std::vector<ConnectionId> stopped;
  unsent_bytes_ = fresh_bytes_ = 0;
  for (auto& [connection, backlog] : backlogs_) {
    const size_t bytes = context_.network.UnsentBytes(connection);
    if (bytes < std::exchange(backlog.bytes, bytes)) backlog.moved_at = context_.now;
    if (wanted_ && context_.now - backlog.moved_at >= kStoppedReadingAfter) {
      stopped.push_back(connection);
      backlog.bytes = 0;
    }
    unsent_bytes_ += backlog.bytes;
    if (context_.now - backlog.sent_at < kLongestReply) fresh_bytes_ += backlog.bytes;
  }
  std::erase_if(backlogs_, [](const auto& each) { return each.second.bytes == 0; });
  wanted_ = false;
  return stopped;
}

}  // namespace nightjar
