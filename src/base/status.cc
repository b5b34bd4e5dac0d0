#include "base/status.h"

#include <cstdio>
#include <cstdlib>

namespace nightjar {

void FailInvariant(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: invariant broken: %s\n", file, line, condition);
  std::abort();
}

}  // namespace nightjar
