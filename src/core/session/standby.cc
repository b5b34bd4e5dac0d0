#include "core/session/standby.h"

#include "core/protocol/report_rates.h"

namespace nightjar {

void Standby::Prepare(Time now, const pb::Member& next_primary, std::string address,
                      Duration spread) {
  if (connection_ != 0) network_.Close(std::exchange(connection_, 0));
  next_primary_ = next_primary;
  address_ = std::move(address);
  due_ = now + Duration(jitter_.Next() % spread.count());
}

ConnectionId Standby::Take(const pb::Member& primary) {
  if (primary != next_primary_) return 0;
  due_ = Time::max();
  return std::exchange(connection_, 0);
}

// It is not dialled again: workers do not hear when a backup is replaced.
void Standby::OnClosed(ConnectionId connection) {
  if (connection == connection_) Take(next_primary_);
}

Time Standby::Poll(Time now) {
  if (now < due_) return due_;
  if (connection_ == 0) {
    connection_ = network_.Connect(address_);
    network_.StopKeepalives(connection_);
  }
  pb::Control message;
  message.mutable_standby();
  SendControl(network_, connection_, message);
  return due_ = now + kStandbyInterval;
}

}  // namespace nightjar
