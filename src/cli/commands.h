// Each command adds its options and its action to the program.
#pragma once

#include <CLI/CLI.hpp>

namespace nightjar {}  // namespace nightjar
