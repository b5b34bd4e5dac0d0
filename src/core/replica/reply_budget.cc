#include "core/replica/reply_budget.h"

namespace nightjar {
namespace {

// A reader is judged after this long. Closing its connection only costs time: its worker dials
// again, and repeats its reads.
constexpr Duration kPatience = 2s;
// A reply that will take longer than the promise is hopeless.
constexpr Duration kLongestPassing = 30s;

}  // namespace

bool ReplyBudget::HasRoom(ConnectionId connection, size_t reply_bytes) {
  if (context_.network.UnsentBytes(connection) > small_bytes()) return false;
  if (reply_bytes <= small_bytes()) return true;
  const bool is_full = unsent_bytes_ >= limit();
  const bool is_other = only_host_ && *only_host_ != context_.network.PeerHost(connection);
  wanted_ |= is_full;
  other_host_waits_ |= is_full && is_other;
  return !is_full && (is_other || !has_made_way_);
}

void ReplyBudget::OnSent(ConnectionId connection, size_t reply_bytes) {
  if (reply_bytes <= small_bytes()) return;
  Backlog& backlog = backlogs_[connection];
  const size_t bytes = backlog.bytes + reply_bytes;
  backlog = {bytes, context_.now, context_.now, bytes, unsent_bytes_ >= limit() / 2};
  unsent_bytes_ += reply_bytes;
}

bool ReplyBudget::IsHopeless(const Backlog& backlog) const {
  const Duration spent = context_.now - backlog.sent_at;
  const size_t taken = backlog.whole_bytes - std::min(backlog.bytes, backlog.whole_bytes);
  return taken * (kLongestPassing / 1ms) < backlog.whole_bytes * (spent / 1ms);
}

std::vector<ConnectionId> ReplyBudget::Poll() {
  std::vector<ConnectionId> closing;
  unsent_bytes_ = 0;
  has_made_way_ = false;
  for (auto& [connection, backlog] : backlogs_) {
    const size_t bytes = context_.network.UnsentBytes(connection);
    if (bytes < std::exchange(backlog.bytes, bytes)) backlog.moved_at = context_.now;
    if (bytes == 0) continue;
    const bool has_stopped = context_.now - backlog.moved_at >= kPatience;
    const bool may_give_way = backlog.passes && context_.now - backlog.sent_at >= kPatience;
    const bool makes_way = may_give_way && other_host_waits_ && !has_made_way_ &&
                           only_host_ == context_.network.PeerHost(connection);
    has_made_way_ |= makes_way;
    if (wanted_ && (has_stopped || makes_way || (may_give_way && IsHopeless(backlog)))) {
      closing.push_back(connection);
      backlog.bytes = 0;
      continue;
    }
    // A reply's memory is freed only once all of it has been taken.
    unsent_bytes_ += backlog.whole_bytes;
  }
  std::erase_if(backlogs_, [](const auto& each) { return each.second.bytes == 0; });
  FillFirstHalf();
  wanted_ = other_host_waits_ = false;
  return closing;
}

void ReplyBudget::FillFirstHalf() {
  size_t bytes = 0;
  for (const auto& [connection, backlog] : backlogs_) {
    if (!backlog.passes) bytes += backlog.whole_bytes;
  }
  for (auto& [connection, backlog] : backlogs_) {
    if (bytes < limit() / 2 && std::exchange(backlog.passes, false)) bytes += backlog.whole_bytes;
  }
  only_host_.reset();
  if (bytes < limit() / 2) return;
  for (const auto& [connection, backlog] : backlogs_) {
    if (backlog.passes) continue;
    const std::string_view host = context_.network.PeerHost(connection);
    if (only_host_ && *only_host_ != host) return only_host_.reset();
    only_host_ = host;
  }
}

}  // namespace nightjar
