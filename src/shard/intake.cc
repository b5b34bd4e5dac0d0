#include "shard/intake.h"

#include <algorithm>

namespace nightjar {
namespace {

constexpr Duration kArrivalStallsAfter = 2s;
// One queue's worth may arrive while another commits.
constexpr uint64_t kQueuesInMemory = 2;

}  // namespace

void Intake::Announce(ConnectionId connection, uint64_t bytes) {
  End(connection);
  held_[connection] = std::min<uint64_t>(bytes, kMaxFrameBytes);
  queue_.push_back(connection);
}

bool Intake::End(ConnectionId connection) {
  if (const auto arrival = arriving_.extract(connection)) arriving_bytes_ -= arrival.mapped().bytes;
  return held_.erase(connection) > 0 && std::erase(queue_, connection) > 0;
}

std::optional<ConnectionId> Intake::LetOneIn(uint64_t uncommitted,
                                             const std::function<bool(ConnectionId)>& may_read) {
  if (arriving_bytes_ + uncommitted > kQueuesInMemory * context_.setup.limits.uncommitted_bytes)
    return std::nullopt;
  const auto first = std::ranges::find_if(queue_, may_read);
  if (first == queue_.end()) return std::nullopt;
  const ConnectionId connection = *first;
  queue_.erase(first);
  const uint64_t bytes = held_.extract(connection).mapped();
  arriving_[connection] = {.bytes = bytes, .advanced = context_.now};
  arriving_bytes_ += bytes;
  return connection;
}

void Intake::ForgetStalled() {
  for (auto next = arriving_.begin(); next != arriving_.end();) {
    auto& [connection, arrival] = *next++;
    const size_t received = context_.network.PartialFrameBytes(connection);
    if (std::exchange(arrival.received, received) != received) arrival.advanced = context_.now;
    if (context_.now - arrival.advanced >= kArrivalStallsAfter) End(ConnectionId{connection});
  }
}

}  // namespace nightjar
