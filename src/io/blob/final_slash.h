// The one spelling of a model's folder, by which jobs are compared.
#pragma once

#include <absl/strings/match.h>

#include "io/blob/blob.h"

namespace nightjar {

inline std::string WithoutFinalSlash(std::string url) {
  if (!HasScheme(url) || absl::StrContains(url, '?')) return url;
  while (url.ends_with('/') && !url.ends_with("://")) url.pop_back();
  return url;
}

}  // namespace nightjar
