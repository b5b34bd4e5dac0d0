// How etcd's JSON gateway writes numbers, keys and ranges.
#pragma once

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

namespace nightjar {

// Empty unless `object` has such a string.
inline std::string EtcdText(const nlohmann::json& object, const char* name) {
  const auto found = object.find(name);
  return found != object.end() && found->is_string() ? found->get<std::string>() : "";
}

// The gateway writes 64-bit numbers as strings, and leaves out zeros and empty fields.
inline uint64_t EtcdNumber(const nlohmann::json& object, const char* name) {
  uint64_t number = 0;
  return absl::SimpleAtoi(EtcdText(object, name), &number) ? number : 0;
}

inline std::string EtcdDecoded(const nlohmann::json& object, const char* name) {
  std::string bytes;
  absl::Base64Unescape(EtcdText(object, name), &bytes);
  return bytes;
}

inline std::string EtcdEncoded(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

// The keys from `begin` up to, but not including, `end`.
inline nlohmann::json EtcdRange(std::string_view begin, std::string_view end) {
  return {{"key", EtcdEncoded(begin)}, {"range_end", EtcdEncoded(end)}};
}

// The first key after all that have this prefix.
inline std::string EndOfPrefix(std::string prefix) {
  while (prefix.back() == '\xff') prefix.pop_back();
  ++prefix.back();
  return prefix;
}

}  // namespace nightjar
