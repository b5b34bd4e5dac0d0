// An agent's connection to the current master: a stream through the master's agent, or a direct
// one to a master of its own.
#pragma once

#include "base/jitter.h"
#include "cluster/agent/tunnel.h"

namespace nightjar {

class MasterLine {
 public:
  // The way to one master. With neither an address nor a carrier, there is none.
  struct Route {
    std::string master;
    std::string address;
    ConnectionId carrier = 0;
    bool operator==(const Route&) const = default;
  };

  MasterLine(Tunnel& tunnel, uint64_t seed) : tunnel_(tunnel), jitter_(seed) {}

  // Keeps a connection open by `route`. Returns when to call it again.
  Time Follow(Time now, const Route& route);
  void OnFrame(ConnectionId connection) {
    if (connection == connection_) failures_ = 0;
  }
  void OnClosed(Time now, ConnectionId connection);
  void Close();

  ConnectionId connection() const { return connection_; }  // 0 while there is none.
  ConnectionId carrier() const { return route_.carrier; }

 private:
  Tunnel& tunnel_;
  Jitter jitter_;
  Route route_;
  ConnectionId connection_ = 0;
  Time open_at_;
  uint32_t failures_ = 0;
};

}  // namespace nightjar
