#include "cli/roles/own_address.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <netdb.h>

#include <array>
#include <optional>
#include <regex>

#include "io/os/files.h"
#include "io/os/loopback.h"

namespace nightjar {
namespace {

constexpr char kLoopback[] = "127.0.0.1";
constexpr char kEveryInterface[] = "0.0.0.0";

// Connecting a datagram socket picks a route and sends nothing. No descriptor if there is none.
Descriptor RouteTowards(const std::string& host, int family) {
  const addrinfo hints{.ai_family = family, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), "2379", &hints, &found) != 0) return {};
  Descriptor probe(socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const bool routed = connect(probe.get(), found->ai_addr, found->ai_addrlen) == 0;
  freeaddrinfo(found);
  return routed ? std::move(probe) : Descriptor();
}

std::optional<std::string> AddressTowards(const std::string& host) {
  const Descriptor probe = RouteTowards(host, AF_INET);
  sockaddr_in own{};
  socklen_t size = sizeof own;
  if (!probe || getsockname(probe.get(), reinterpret_cast<sockaddr*>(&own), &size) != 0) {
    return std::nullopt;
  }
  std::array<char, INET_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET, &own.sin_addr, text.data(), text.size());
}

absl::StatusOr<std::string> DefaultHost(const std::string& store_url,
                                        const std::vector<std::string>& seeds) {
  std::smatch members;
  if (!std::regex_search(store_url, members, std::regex("^etcds?://([^/]+)"))) return kLoopback;
  const std::vector<std::string> addresses = absl::StrSplit(members.str(1), ',');
  for (const std::string& member : addresses) {
    const std::string host = member.substr(0, member.rfind(':'));
    if (IsLoopback(host)) return kLoopback;
    // A machine's own name often resolves to loopback on that machine alone.
    const std::optional<std::string> address = AddressTowards(host);
    if (address && !IsLoopback(*address)) return *address;
    if (address || host.starts_with('[') || RouteTowards(host, AF_INET6)) return kEveryInterface;
  }
  for (const std::string& seed : seeds) {
    const std::string host = seed.substr(0, seed.rfind(':'));
    // A seed may be this machine, and a way to itself does not show that the network is up.
    const std::optional<std::string> address = AddressTowards(host);
    if (address && !IsLoopback(*address)) return *address;
    if (address || IsLoopback(host)) continue;
    if (host.starts_with('[') || RouteTowards(host, AF_INET6)) return kEveryInterface;
  }
  return absl::UnavailableError(
      "no member of etcd, and no address of --join, has a name that resolves and a route. With "
      "--host, the agent does not wait for that");
}

std::string MachineName() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

}  // namespace

absl::StatusOr<pb::ListenSpec> CompleteListenSpec(pb::ListenSpec given,
                                                  const std::string& store_url,
                                                  const std::vector<std::string>& seeds) {
  const std::string advertised = given.advertised_host();
  if (given.host().empty() && advertised.empty()) {
    NJ_ASSIGN_OR_RETURN(*given.mutable_host(), DefaultHost(store_url, seeds));
  } else if (given.host().empty()) {
    const char* every_interface = absl::StrContains(advertised, ':') ? "::" : kEveryInterface;
    given.set_host(IsLoopback(advertised) ? advertised : every_interface);
  }
  if (advertised.empty()) {
    given.set_advertised_host(given.host() == kEveryInterface ? MachineName() : given.host());
  }
  return given;
}

}  // namespace nightjar
