#include "os/machine.h"

#include <absl/strings/match.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace nightjar {
namespace {

namespace fs = std::filesystem;

// Containers and batch schedulers limit a process through its control group and that one's parents.
void ApplyGroupLimits(pb::AgentReport& machine) {
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!absl::StartsWith(line, "0::/")) continue;
    for (fs::path group = line.substr(4);; group = group.parent_path()) {
      const fs::path folder = "/sys/fs/cgroup" / group;
      if (uint64_t bytes = 0; std::ifstream(folder / "memory.max") >> bytes) {
        machine.set_memory_bytes(std::min(machine.memory_bytes(), bytes));
      }
      if (uint32_t quota = 0, period = 0; std::ifstream(folder / "cpu.max") >> quota >> period) {
        machine.set_cores(std::min(machine.cores(), (quota + period - 1) / period));
      }
      if (group.empty()) break;
    }
  }
}

}  // namespace

pb::AgentReport DescribeMachine(const fs::path& folder) {
  pb::AgentReport machine;
  cpu_set_t cpus;
  machine.set_cores(sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? CPU_COUNT(&cpus) : 1);
  machine.set_memory_bytes(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  ApplyGroupLimits(machine);
  std::error_code error;
  const fs::space_info space = fs::space(folder, error);
  machine.set_disk_bytes(error ? 0 : space.available);
  return machine;
}

double OwnCpuSeconds() {
  double seconds = 0;
  for (const auto who : {RUSAGE_SELF, RUSAGE_CHILDREN}) {
    rusage usage{};
    getrusage(who, &usage);
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
      seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
    }
  }
  return seconds;
}

}  // namespace nightjar
