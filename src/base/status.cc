#include "base/status.h"

#include <cstdio>
#include <cstdlib>

namespace nightjar {

void FailInvariant(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: invariant broken: %s\n", file, line, condition);
  std::abort();
}

void FailOutOfMemory() {
  std::fputs("out of memory: the system refused to give more\n", stderr);
  std::_Exit(1);
}

}  // namespace nightjar
