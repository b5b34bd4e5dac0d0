// A protobuf message cannot be parsed at all if one of its strings is not UTF-8.
#pragma once

#include <google/protobuf/stubs/common.h>

#include <string>
#include <string_view>

namespace nightjar {

// The start of `text`, with a question mark for each byte that is not part of a character.
inline std::string AsUtf8(std::string_view text, size_t most_bytes = 4000) {
  std::string clean(text.substr(0, most_bytes));
  for (size_t at = 0; at < clean.size(); ++at) {
    at += google::protobuf::internal::UTF8SpnStructurallyValid({&clean[at], clean.size() - at});
    if (at < clean.size()) clean[at] = '?';
  }
  return clean;
}

}  // namespace nightjar
