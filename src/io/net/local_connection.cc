#include "io/net/local_connection.h"

#include <absl/strings/str_cat.h>
#include <sys/stat.h>

#include <fstream>

namespace nightjar {
namespace {

// This boot of this kernel, and the network namespace. Empty if /proc does not say.
std::string NetworkStackName() {
  std::string boot;
  struct stat space {};
  const bool known = std::ifstream("/proc/sys/kernel/random/boot_id") >> boot &&
                     stat("/proc/thread-self/ns/net", &space) == 0;
  return known ? absl::StrCat(boot, " ", space.st_ino) : "";
}

// A listener on "::" sees IPv4 addresses in IPv6 form.
asio::ip::address Unmapped(const asio::ip::address& ip) {
  if (!ip.is_v6() || !ip.to_v6().is_v4_mapped()) return ip;
  return asio::ip::make_address_v4(asio::ip::v4_mapped, ip.to_v6());
}

}  // namespace

std::string LocalConnectionName(const asio::ip::tcp::endpoint& dialer,
                                const asio::ip::tcp::endpoint& listener) {
  thread_local const std::string stack = NetworkStackName();
  const asio::ip::address from = Unmapped(dialer.address());
  const asio::ip::address to = Unmapped(listener.address());
  if (stack.empty() || (from != to && !to.is_loopback())) return "";
  return absl::StrCat(stack, " ", from.to_string(), " ", dialer.port(), " ", to.to_string(), " ",
                      listener.port());
}

}  // namespace nightjar
