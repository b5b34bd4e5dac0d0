// What this machine has to offer.
#pragma once

#include <filesystem>
#include <string>

#include "core/protocol/master.pb.h"

namespace nightjar {

// Fills in the cores and memory that this process may use, and the free space under `folder`.
pb::AgentReport DescribeMachine(const std::filesystem::path& folder);

// Lowers the cores and memory to what containers and batch schedulers allow this process, through
// its control groups. `root` holds proc and sys.
void ApplyGroupLimits(const std::filesystem::path& root, pb::AgentReport& machine);
// The processor time that they allow it, in cores, or 0 for no limit. It can change at any time.
double CpuQuota(const std::filesystem::path& root);

// Times the processor, and the disk under `folder`, for a few hundredths of a second each.
void MeasureSpeed(const std::filesystem::path& folder, pb::AgentReport& machine);

// Clock ticks of all of this machine's processors, since it booted.
struct ProcessorTicks {
  uint64_t worked = 0;
  uint64_t stolen = 0;  // A thread wanted to run, and the machine's host ran another machine.
};
// Zeros if they cannot be read. `root` holds proc.
ProcessorTicks ReadProcessorTicks(const std::filesystem::path& root = "/");

// Of this process and the children that it has waited for.
double OwnCpuSeconds();

}  // namespace nightjar
