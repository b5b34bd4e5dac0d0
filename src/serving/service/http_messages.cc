#include "serving/service/http_messages.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace nightjar {

std::string_view ServiceRequest::Header(std::string_view name) const {
  for (const auto& [given, value] : headers) {
    if (std::ranges::equal(given, name, {}, absl::ascii_tolower, absl::ascii_tolower)) return value;
  }
  return {};
}

std::string JsonString(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

ServiceReply ErrorReply(unsigned status, std::string_view message) {
  return {.status = status, .body = R"({"error":)" + JsonString(message) + "}"};
}

}  // namespace nightjar
