#include "io/os/machine.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

namespace nightjar {
namespace {

// The cores and memory that these files leave of 64 cores and a terabyte, and the quota.
std::tuple<uint32_t, uint64_t, double> LimitsUnder(
    const std::map<std::string, std::string>& files) {
  std::string root = testing::TempDir() + "groups-XXXXXX";
  EXPECT_NE(mkdtemp(root.data()), nullptr);
  for (const auto& [name, text] : files) {
    const auto path = std::filesystem::path(root) / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text;
  }
  pb::AgentReport machine;
  machine.set_cores(64);
  machine.set_memory_bytes(1'000'000'000'000);
  ApplyGroupLimits(root, machine);
  const double quota = CpuQuota(root);
  std::filesystem::remove_all(root);
  return {machine.cores(), machine.memory_bytes(), quota};
}

TEST(ProcessorTicks, IdleTimeIsNeitherWorkedNorStolen) {
  std::string root = testing::TempDir() + "ticks-XXXXXX";
  ASSERT_NE(mkdtemp(root.data()), nullptr);
  EXPECT_EQ(ReadProcessorTicks(root).worked, 0);
  std::filesystem::create_directory(root + "/proc");
  std::ofstream(root + "/proc/stat")
      << "cpu  1 2 4 8 16 32 64 128 256 0\ncpu0 1 1 1 1 1 1 1 1 1 0\n";
  const ProcessorTicks ticks = ReadProcessorTicks(root);
  std::filesystem::remove_all(root);
  EXPECT_EQ(ticks.worked, 1 + 2 + 4 + 32 + 64);
  EXPECT_EQ(ticks.stolen, 128);
}

TEST(GroupLimits, VersionTwoTakesTheLowestAmongParents) {
  EXPECT_EQ(LimitsUnder({{"proc/self/cgroup", "0::/batch/job\n"},
                         {"sys/fs/cgroup/batch/job/cpu.max", "250000 100000\n"},
                         {"sys/fs/cgroup/batch/job/memory.max", "max\n"},
                         {"sys/fs/cgroup/batch/cpu.max", "max 100000\n"},
                         {"sys/fs/cgroup/batch/memory.max", "4096\n"}}),
            std::tuple(3U, 4096UL, 2.5));
}

TEST(GroupLimits, VersionOneHasAHierarchyForEachController) {
  EXPECT_EQ(LimitsUnder({{"proc/self/cgroup", "4:memory:/job\n3:cpu,cpuacct:/job\n0::/\n"},
                         {"sys/fs/cgroup/memory/job/memory.limit_in_bytes", "8192\n"},
                         {"sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n"},
                         {"sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us", "200000\n"},
                         {"sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_period_us", "100000\n"},
                         {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n"},
                         {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n"}}),
            std::tuple(2U, 8192UL, 2.0));
}

TEST(GroupLimits, AContainerSeesItsOwnGroupAsTheRoot) {
  EXPECT_EQ(LimitsUnder({{"proc/self/cgroup", "4:memory:/containers/abc\n"},
                         {"sys/fs/cgroup/memory/memory.limit_in_bytes", "8192\n"}}),
            std::tuple(64U, 8192UL, 0.0));
}

}  // namespace
}  // namespace nightjar
