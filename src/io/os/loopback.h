#pragma once

#include <string_view>

namespace nightjar {

// Whether only the machine itself can be reached by this name or address.
inline bool IsLoopback(std::string_view host) {
  return host == "localhost" || host == "::1" || host == "[::1]" || host.starts_with("127.");
}

}  // namespace nightjar
