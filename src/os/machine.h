// What this machine has to offer.
#pragma once

#include <filesystem>
#include <string>

#include "protocol/master.pb.h"

namespace nightjar {

// Fills in the cores and memory that this process may use, and the free space under `folder`.
pb::AgentReport DescribeMachine(const std::filesystem::path& folder);

// Of this process and the children that it has waited for.
double OwnCpuSeconds();

}  // namespace nightjar
