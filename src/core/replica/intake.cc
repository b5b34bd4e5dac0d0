#include "core/replica/intake.h"

#include <algorithm>

namespace nightjar {
namespace {

// A request that takes longer to arrive has a slow or stopped sender, and no longer takes up room.
constexpr Duration kLongestArrival = 2s;
// However many senders are ahead of a request, it waits no longer for their links. A wait for
// commits does not count, since reading more would not shorten it.
constexpr Duration kLongestWaitForSenders = 6s;
// One queue's worth may arrive while another commits.
constexpr uint64_t kQueuesInMemory = 2;

}  // namespace

void Intake::Announce(ConnectionId connection, uint64_t bytes) {
  End(connection);
  held_[connection] = {std::min<uint64_t>(bytes, kMaxFrameBytes),
                       filled_for_ + kLongestWaitForSenders};
  queue_.push_back(connection);
}

bool Intake::End(ConnectionId connection) {
  if (const auto arrival = arriving_.extract(connection)) arriving_bytes_ -= arrival.mapped().bytes;
  return held_.erase(connection) > 0 && std::erase(queue_, connection) > 0;
}

std::optional<ConnectionId> Intake::LetOneIn(uint64_t uncommitted,
                                             const std::function<bool(ConnectionId)>& may_read) {
  if (uncommitted > Room()) return std::nullopt;
  const auto first = std::ranges::find_if(queue_, may_read);
  if (first == queue_.end()) return std::nullopt;
  const ConnectionId connection = *first;
  const Held held = held_.at(connection);
  if (arriving_bytes_ + uncommitted > Room() && filled_for_ < held.overdue_at) return std::nullopt;
  queue_.erase(first);
  held_.erase(connection);
  arriving_[connection] = {.bytes = held.bytes, .began = context_.now};
  arriving_bytes_ += held.bytes;
  return connection;
}

void Intake::Poll() {
  const Duration passed = context_.now - std::exchange(polled_, context_.now);
  if (arriving_bytes_ > Room()) filled_for_ += passed;
  for (auto next = arriving_.begin(); next != arriving_.end();) {
    const auto [connection, arrival] = *next++;
    if (context_.now - arrival.began >= kLongestArrival) End(connection);
  }
}

uint64_t Intake::Room() const { return kQueuesInMemory * context_.setup.limits.uncommitted_bytes; }

}  // namespace nightjar
