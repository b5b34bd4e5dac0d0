// The options of every command that talks to a cluster. Those of `train` are in its option table.
#pragma once

#include <CLI/CLI.hpp>

#include "cluster/store/store.h"

namespace nightjar {

// Returns --store.
CLI::Option* AddStoreOptions(CLI::App& command, std::string& url, pb::StoreAccess& access,
                             std::string& secret_file);

}  // namespace nightjar
