#include "core/replica/reply_budget.h"

namespace nightjar {
namespace {

// Closing a connection only costs time: its worker dials again, and repeats its reads.
constexpr Duration kStoppedReadingAfter = 2s;
// A reply that takes longer has a slow reader, and no longer keeps the others from being answered.
constexpr Duration kLongestReply = 4s;
// One that will take longer than the promise gives its place beyond the limit to the next.
constexpr Duration kLongestPassing = 30s;

}  // namespace

bool ReplyBudget::HasRoom(ConnectionId connection, size_t reply_bytes) {
  if (context_.network.UnsentBytes(connection) > small_bytes()) return false;
  if (reply_bytes <= small_bytes()) return true;
  const size_t limit = context_.setup.limits.reply_bytes;
  if (unsent_bytes_ < limit) return true;
  wanted_ = true;
  if (fresh_bytes_ >= limit) return false;
  wants_to_pass_ |= passing_bytes_ >= limit;
  return passing_bytes_ < limit;
}

void ReplyBudget::OnSent(ConnectionId connection, size_t reply_bytes) {
  if (reply_bytes <= small_bytes()) return;
  Backlog& backlog = backlogs_[connection];
  const size_t bytes = backlog.bytes + reply_bytes;
  backlog = {bytes, context_.now, context_.now, bytes,
             unsent_bytes_ >= context_.setup.limits.reply_bytes};
  if (backlog.passes) passing_bytes_ += reply_bytes;
  fresh_bytes_ += reply_bytes;
  unsent_bytes_ += reply_bytes;
}

bool ReplyBudget::IsHopeless(const Backlog& backlog) const {
  const Duration spent = context_.now - backlog.sent_at;
  const size_t taken = backlog.whole_bytes - std::min(backlog.bytes, backlog.whole_bytes);
  return spent >= kLongestReply &&
         taken * (kLongestPassing / 1ms) < backlog.whole_bytes * (spent / 1ms);
}

std::vector<ConnectionId> ReplyBudget::Poll() {
  std::vector<ConnectionId> stopped;
  unsent_bytes_ = fresh_bytes_ = passing_bytes_ = 0;
  for (auto& [connection, backlog] : backlogs_) {
    const size_t bytes = context_.network.UnsentBytes(connection);
    if (bytes < std::exchange(backlog.bytes, bytes)) backlog.moved_at = context_.now;
    if (bytes == 0) continue;
    if ((wanted_ && context_.now - backlog.moved_at >= kStoppedReadingAfter) ||
        (wants_to_pass_ && backlog.passes && IsHopeless(backlog))) {
      stopped.push_back(connection);
      backlog.bytes = 0;
      continue;
    }
    // A reply's memory is freed only once all of it has been taken.
    unsent_bytes_ += backlog.whole_bytes;
    if (context_.now - backlog.sent_at < kLongestReply) fresh_bytes_ += backlog.whole_bytes;
    if (backlog.passes) passing_bytes_ += backlog.whole_bytes;
  }
  std::erase_if(backlogs_, [](const auto& each) { return each.second.bytes == 0; });
  for (auto& [connection, backlog] : backlogs_) {
    if (unsent_bytes_ - passing_bytes_ >= context_.setup.limits.reply_bytes) break;
    if (std::exchange(backlog.passes, false)) passing_bytes_ -= backlog.whole_bytes;
  }
  wanted_ = wants_to_pass_ = false;
  return stopped;
}

}  // namespace nightjar
