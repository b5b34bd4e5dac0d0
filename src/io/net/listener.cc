#include "io/net/listener.h"

#include <absl/strings/str_cat.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <asio/ip/host_name.hpp>

namespace nightjar {

using asio::ip::tcp;

namespace {

std::string ListenHost(const pb::ListenSpec& spec) {
  return spec.host().empty() ? "127.0.0.1" : spec.host();
}

std::string HostToDial(const pb::ListenSpec& spec, bool is_wildcard) {
  std::string name = spec.advertised_host();
  if (name.empty()) name = is_wildcard ? asio::ip::host_name() : ListenHost(spec);
  return name.find(':') == std::string::npos ? name : "[" + name + "]";
}

}  // namespace

std::string AdvertisedHost(const pb::ListenSpec& spec) {
  return HostToDial(spec, spec.host() == "0.0.0.0" || spec.host() == "::");
}

absl::StatusOr<std::string> Listener::Open(const pb::ListenSpec& spec) {
  const std::string host = ListenHost(spec);
  const uint32_t first = spec.first_port();
  const uint32_t last = spec.last_port() == 0 ? first : spec.last_port();
  const std::string what = absl::StrCat("cannot listen on ", host, ", ports ", first, "-", last);
  if (first > last || last > UINT16_MAX)
    return absl::InvalidArgumentError(what + ": no such ports");

  asio::error_code error;
  const auto found =
      tcp::resolver(acceptor_.get_executor()).resolve(host, "0", tcp::resolver::passive, error);
  if (error) return absl::InvalidArgumentError(what + ": " + error.message());
  const asio::ip::address ip = found.begin()->endpoint().address();

  // A random start keeps a new process off the port that its predecessor's peers still dial.
  NJ_CHECK(sodium_init() >= 0);
  const uint32_t count = last - first + 1;
  const uint32_t start = randombytes_uniform(count);
  for (uint32_t i = 0; i < count; ++i) {
    error = Bind(tcp::endpoint(ip, first + (start + i) % count));
    if (error != asio::error::address_in_use) break;
  }
  if (error) return absl::UnavailableError(what + ": " + error.message());
  Resume();
  return Address(spec);
}

std::string Listener::Adopt(const pb::ListenSpec& spec, Descriptor socket) {
  tcp::endpoint local;
  socklen_t size = local.capacity();
  NJ_CHECK(getsockname(socket.get(), local.data(), &size) == 0);
  acceptor_.assign(local.protocol(), socket.release());
  Resume();
  return Address(spec);
}

std::string Listener::Address(const pb::ListenSpec& spec) const {
  const tcp::endpoint local = acceptor_.local_endpoint();
  return absl::StrCat(HostToDial(spec, local.address().is_unspecified()), ":", local.port());
}

asio::error_code Listener::Bind(const tcp::endpoint& endpoint) {
  const int fd =
      socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  if (fd < 0) return {errno, asio::system_category()};
  tcp::acceptor acceptor(acceptor_.get_executor(), endpoint.protocol(), fd);
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  asio::error_code error;
  acceptor.bind(endpoint, error);
  if (!error) acceptor.listen(tcp::acceptor::max_listen_connections, error);
  if (!error) acceptor_ = std::move(acceptor);
  return error;
}

void Listener::Resume() {
  if (!acceptor_.is_open() || std::exchange(waiting_, true)) return;
  acceptor_.async_wait(tcp::acceptor::wait_read, [this](asio::error_code error) {
    if (error == asio::error::operation_aborted) return;
    waiting_ = false;
    AcceptAll();
  });
}

void Listener::AcceptAll() {
  while (true) {
    tcp::endpoint peer;
    socklen_t size = peer.capacity();
    const int fd = accept4(acceptor_.native_handle(), peer.data(), &size, SOCK_CLOEXEC);
    if (fd >= 0) {
      accepted_(fd, peer);
    } else if (errno == EAGAIN) {
      return Resume();
    } else if (errno != ECONNABORTED) {
      return spdlog::warn("cannot accept a connection: {}", std::generic_category().message(errno));
    }
  }
}

}  // namespace nightjar
