// The rules for names that come from the store, the network or a model's files, and then become
// part of a path or a key. None that passes can leave the folder that it is joined to.
#pragma once

#include <algorithm>
#include <string_view>

namespace nightjar {

inline constexpr size_t kJobIdDigits = 19;

inline bool IsJobId(std::string_view id) {
  return id.size() == kJobIdDigits &&
         id.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

// One step of a path or a URL, such as an agent's name or a part's file.
inline bool IsPlainName(std::string_view name) {
  const auto plain = [](char c) {
    return c > ' ' && c <= '~' && std::string_view("/\\%?#").find(c) == std::string_view::npos;
  };
  return !name.empty() && name.size() <= 255 && !name.starts_with('.') &&
         std::ranges::all_of(name, plain);
}

}  // namespace nightjar
