#include "cluster/status/access.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <sodium.h>

#include "io/os/secret.h"

namespace nightjar {
namespace {

constexpr size_t kTokenBytes = 16;

absl::string_view WithoutPort(absl::string_view address) {
  return address.substr(0,
                        address.find(':', absl::StartsWith(address, "[") ? address.find(']') : 0));
}

}  // namespace

std::string PageToken(const std::string& secret, const std::string& job) {
  // The handshake's proofs start with other letters, so no token is ever a proof.
  return absl::BytesToHexString(Sign(secret, {"page of ", job}).substr(0, kTokenBytes));
}

bool BearsToken(const PageRequest& request, const std::string& token) {
  const auto offers = [&](absl::string_view text, absl::string_view prefix) {
    return absl::ConsumePrefix(&text, prefix) && text.size() == token.size() &&
           sodium_memcmp(text.data(), token.data(), token.size()) == 0;
  };
  for (const absl::string_view parameter : absl::StrSplit(request.query, '&')) {
    if (offers(parameter, "token=")) return true;
  }
  return offers(request.authorization, "Bearer ");
}

bool NamesLoopback(const PageRequest& request, const std::string& own_address) {
  const absl::string_view host = WithoutPort(request.host);
  return host == "localhost" || host == "127.0.0.1" || host == "[::1]" ||
         host == WithoutPort(own_address);
}

}  // namespace nightjar
