// Passes a primary's entries on to its other backup, so that the primary sends each only once.
// Nothing depends on it: the other backup acknowledges to the primary, which sends it whatever does
// not arrive. See journal/server-cost.md.
#pragma once

#include "core/replica/context.h"

namespace nightjar {

class Forwarder {
 public:
  explicit Forwarder(ServerContext& context) : context_(context) {}

  // `header` is as the entry came with.
  void Forward(const EntryFrameHeader& header, SharedBytes entry) {
    if (header.onward_server >= context_.servers.size()) return;
    const std::string& address = context_.servers[header.onward_server].address();
    if (address.empty()) return;
    if (connection_ == 0 || address != address_) {
      if (connection_ != 0) context_.network.Close(connection_);
      connection_ = context_.network.Connect(address_ = address);
    }
    if (context_.network.UnsentBytes(connection_) >= context_.setup.limits.unacknowledged_bytes)
      return;
    const EntryFrameHeader onward{header.shard, header.onward_stream, header.commit_index, 0, 0, 1};
    context_.network.Send(connection_, FrameType::kEntry, AsBytes(std::span(&onward, 1)),
                          std::move(entry));
  }

  void OnClosed(ConnectionId connection) {
    if (connection == connection_) connection_ = 0;
  }

 private:
  ServerContext& context_;
  ConnectionId connection_ = 0;
  std::string address_;
};

}  // namespace nightjar
