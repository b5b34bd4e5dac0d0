// The idle connections of workers that expect this server to lead next. See core/session/standby.h.
#pragma once

#include <map>

#include "core/protocol/report_rates.h"
#include "core/replica/context.h"

namespace nightjar {

class Standbys {
 public:
  explicit Standbys(ServerContext& context) : context_(context) {}

  void Renew(ConnectionId connection) {
    if (!heard_.insert_or_assign(connection, context_.now).second) return;
    context_.network.StopKeepalives(connection);
    context_.network.LowerPriority(connection);
  }
  // It has closed, or is in use.
  void Forget(ConnectionId connection) { heard_.erase(connection); }

  // Without keepalives, nothing else would close those of machines that have vanished.
  void Poll() {
    if (context_.now < next_sweep_) return;
    next_sweep_ = context_.now + kStandbyInterval;
    std::erase_if(heard_, [this](const auto& each) {
      const bool expired = context_.now - each.second > 3 * kStandbyInterval;
      if (expired) context_.network.Close(each.first);
      return expired;
    });
  }

 private:
  ServerContext& context_;
  std::map<ConnectionId, Time> heard_;
  Time next_sweep_;
};

}  // namespace nightjar
