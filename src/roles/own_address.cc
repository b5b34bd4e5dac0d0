#include "roles/own_address.h"

#include <absl/strings/match.h>
#include <arpa/inet.h>
#include <netdb.h>

#include <array>
#include <optional>
#include <regex>

#include "os/files.h"
#include "os/loopback.h"

namespace nightjar {
namespace {

constexpr char kLoopback[] = "127.0.0.1";
constexpr char kEveryInterface[] = "0.0.0.0";

// Connecting a datagram socket picks a route and sends nothing.
std::optional<std::string> AddressTowards(const std::string& host) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), "2379", &hints, &found) != 0) return std::nullopt;
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const bool routed = connect(probe.get(), found->ai_addr, found->ai_addrlen) == 0;
  freeaddrinfo(found);
  sockaddr_in own{};
  socklen_t size = sizeof own;
  if (!routed || getsockname(probe.get(), reinterpret_cast<sockaddr*>(&own), &size) != 0) {
    return std::nullopt;
  }
  std::array<char, INET_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET, &own.sin_addr, text.data(), text.size());
}

std::string DefaultHost(const std::string& store_url) {
  std::smatch first;
  if (!std::regex_search(store_url, first, std::regex("^etcds?://([^:,/]+)")) ||
      IsLoopback(first.str(1))) {
    return kLoopback;
  }
  // A machine's own name often resolves to loopback on that machine alone.
  const std::optional<std::string> address = AddressTowards(first[1]);
  return address && !IsLoopback(*address) ? *address : kEveryInterface;
}

std::string MachineName() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

}  // namespace

pb::ListenSpec CompleteListenSpec(pb::ListenSpec given, const std::string& store_url) {
  const std::string advertised = given.advertised_host();
  if (given.host().empty()) {
    const char* every_interface = absl::StrContains(advertised, ':') ? "::" : kEveryInterface;
    given.set_host(advertised.empty()       ? DefaultHost(store_url)
                   : IsLoopback(advertised) ? advertised
                                            : every_interface);
  }
  if (advertised.empty()) {
    given.set_advertised_host(given.host() == kEveryInterface ? MachineName() : given.host());
  }
  return given;
}

}  // namespace nightjar
