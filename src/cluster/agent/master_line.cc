#include "cluster/agent/master_line.h"

namespace nightjar {

Time MasterLine::Follow(Time now, const Route& route) {
  if (route != route_) {
    Close();
    route_ = route;
  }
  if (connection_ != 0 || (route.address.empty() && route.carrier == 0)) return Time::max();
  if (now < open_at_) return open_at_;
  connection_ = route.carrier != 0 ? tunnel_.Open(route.carrier, route.master, jitter_.Next())
                                   : tunnel_.Connect(route.address);
  return Time::max();
}

void MasterLine::OnClosed(Time now, ConnectionId connection) {
  if (connection != connection_) return;
  connection_ = 0;
  open_at_ = now + jitter_.Backoff(failures_);
}

void MasterLine::Close() {
  if (connection_ != 0) tunnel_.Close(std::exchange(connection_, 0));
  open_at_ = {};
  failures_ = 0;
}

}  // namespace nightjar
