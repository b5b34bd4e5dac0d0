#include "io/os/process_age.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <string>

namespace nightjar {

std::chrono::milliseconds AgeOfProcess() {
  constexpr int kFieldsFromNameToStart = 19;  // See proc(5). The name may hold spaces.
  std::string line;
  std::getline(std::ifstream("/proc/self/stat"), line);
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string skipped;
  for (int field = 0; field < kFieldsFromNameToStart; ++field) fields >> skipped;
  double start_ticks = 0;
  double uptime = 0;
  if (!(fields >> start_ticks) || !(std::ifstream("/proc/uptime") >> uptime)) return {};
  const double seconds = uptime - start_ticks / static_cast<double>(sysconf(_SC_CLK_TCK));
  return std::chrono::milliseconds(static_cast<int64_t>(1000 * std::max(seconds, 0.0)));
}

}  // namespace nightjar
