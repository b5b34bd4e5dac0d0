// What passes between the HTTP service and the code that answers its requests.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace nightjar {

// Its views last until it is answered.
struct ServiceRequest {
  // Empty if there is none.
  std::string_view Header(std::string_view name) const;

  std::string_view method;  // HEAD comes as GET.
  std::string_view path;    // Without the query, and still escaped.
  std::vector<std::pair<std::string_view, std::string_view>> headers;
  std::string_view body;
};

struct ServiceReply {
  unsigned status = 200;
  std::string body;
  const char* type = "application/json";
  std::vector<std::pair<const char*, std::string>> headers;
};

// In quotes. Bytes that are not UTF-8 are replaced.
std::string JsonString(std::string_view text);

// With the body {"error": message}.
ServiceReply ErrorReply(unsigned status, std::string_view message);

}  // namespace nightjar
