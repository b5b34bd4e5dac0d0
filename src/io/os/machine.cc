#include "io/os/machine.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <fstream>
#include <random>

#include "base/time.h"
#include "io/os/descriptor.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;

// The files of both versions of control groups. No limit reads as "max" or -1.
void ApplyLimitsOf(const fs::path& group, pb::AgentReport& machine) {
  for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
    if (uint64_t bytes = 0; std::ifstream(group / name) >> bytes) {
      machine.set_memory_bytes(std::min(machine.memory_bytes(), bytes));
    }
  }
  int64_t quota = 0;
  int64_t period = 0;
  if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group / "cpu.cfs_period_us") >> period;
  }
  if (quota <= 0 || period <= 0) return;
  machine.set_cores(std::min<int64_t>(machine.cores(), (quota + period - 1) / period));
  const double cores = static_cast<double>(quota) / static_cast<double>(period);
  if (machine.cpu_quota() == 0 || cores < machine.cpu_quota()) machine.set_cpu_quota(cores);
}

constexpr int kSpeedTrials = 3;  // The best counts, since noise only ever slows one.

// Random updates of a table, which is most of what a server's processor does.
uint64_t TimeProcessor(std::vector<uint64_t>& table) {
  constexpr uint64_t kUpdates = 1 << 20;
  std::minstd_rand random(table[0]);
  const std::clock_t start = std::clock();
  for (uint64_t i = 0; i < kUpdates; ++i) table[random() % table.size()] += i;
  return kUpdates * CLOCKS_PER_SEC / std::max<std::clock_t>(std::clock() - start, 1);
}

// 0 if it cannot be written.
uint64_t TimeDisk(const fs::path& folder, const std::vector<uint64_t>& table) {
  const Descriptor file(open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  const size_t bytes = table.size() * sizeof table[0];
  const Time start = Time::clock::now();
  if (std::cmp_not_equal(write(file.get(), table.data(), bytes), bytes) || fsync(file.get()) != 0)
    return 0;
  return bytes * (1s / 1us) / std::max<int64_t>((Time::clock::now() - start) / 1us, 1);
}

}  // namespace

// Each line is ID:CONTROLLERS:/GROUP. Version 1 mounts each set of controllers under its name, and
// version 2 names none. The limits of a group's parents hold too.
void ApplyGroupLimits(const fs::path& root, pb::AgentReport& machine) {
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    for (fs::path group = fs::path(fields[2]).relative_path();; group = group.parent_path()) {
      ApplyLimitsOf(root / "sys/fs/cgroup" / fields[1] / group, machine);
      if (group.empty()) break;
    }
  }
}

double CpuQuota(const fs::path& root) {
  pb::AgentReport machine;
  ApplyGroupLimits(root, machine);
  return machine.cpu_quota();
}

pb::AgentReport DescribeMachine(const fs::path& folder) {
  pb::AgentReport machine;
  cpu_set_t cpus;
  machine.set_cores(sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? CPU_COUNT(&cpus) : 1);
  machine.set_memory_bytes(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  ApplyGroupLimits("/", machine);
  std::error_code error;
  const fs::space_info space = fs::space(folder, error);
  machine.set_disk_bytes(error ? 0 : space.available);
  return machine;
}

void MeasureSpeed(const fs::path& folder, pb::AgentReport& machine) {
  std::vector<uint64_t> table(1 << 19);
  for (int trial = 0; trial < kSpeedTrials; ++trial) {
    machine.set_cpu_speed(std::max(machine.cpu_speed(), TimeProcessor(table)));
    machine.set_disk_speed(std::max(machine.disk_speed(), TimeDisk(folder, table)));
  }
}

ProcessorTicks ReadProcessorTicks(const fs::path& root) {
  std::ifstream file(root / "proc/stat");
  std::string name;
  std::array<uint64_t, 8> ticks{};
  file >> name;
  for (uint64_t& count : ticks) file >> count;
  if (!file) return {};
  const auto [user, nice, system, idle, awaiting_io, interrupts, soft_interrupts, stolen] = ticks;
  return {user + nice + system + interrupts + soft_interrupts, stolen};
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
