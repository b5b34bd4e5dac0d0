// Sorts an embedding table's rows for export, without moving them.
#pragma once

#include <span>
#include <vector>

#include "nightjar/types.h"

namespace nightjar {

// The places in `keys`, by ascending PositionOf. Needs about 4 bytes for each key.
std::vector<uint32_t> OrderByPosition(std::span<const Key> keys);

}  // namespace nightjar
