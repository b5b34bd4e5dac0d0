#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>

#include "base/status.h"
#include "core/protocol/agent.pb.h"
#include "io/os/descriptor.h"

namespace nightjar {

// The host in the addresses of the listeners that are opened for `spec`.
std::string AdvertisedHost(const pb::ListenSpec& spec);

class Listener {
 public:
  // Takes over the descriptor.
  using Accepted = std::function<void(int fd, const asio::ip::tcp::endpoint& peer)>;

  Listener(asio::io_context& io, Accepted accepted)
      : acceptor_(io), accepted_(std::move(accepted)) {}

  // Returns the address that peers should dial.
  absl::StatusOr<std::string> Open(const pb::ListenSpec& spec);
  // Like Open, with the socket that another listener opened for `spec` and released.
  std::string Adopt(const pb::ListenSpec& spec, Descriptor socket);
  Descriptor Release() { return Descriptor(acceptor_.release()); }
  // Needs a successful Open.
  bool loopback() const { return acceptor_.local_endpoint().address().is_loopback(); }
  // Accepts connections again, if it had stopped because the process ran out of descriptors.
  void Resume();

 private:
  asio::error_code Bind(const asio::ip::tcp::endpoint& endpoint);
  std::string Address(const pb::ListenSpec& spec) const;
  void AcceptAll();

  asio::ip::tcp::acceptor acceptor_;
  Accepted accepted_;
  bool waiting_ = false;
};

}  // namespace nightjar
