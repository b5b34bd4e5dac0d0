// Agents start the rig's servers and workers, so run.py passes their settings in the environment.
#pragma once

#include <cstdlib>

#include "base/status.h"

namespace nightjar {

inline const char* RigText(const char* name) {
  const char* text = std::getenv(name);
  NJ_CHECK(text != nullptr && "bench/pace/run.py must start this program");
  return text;
}

inline double RigNumber(const char* name) { return std::strtod(RigText(name), nullptr); }

}  // namespace nightjar
