#pragma once

#include <string_view>

#include "base/ids.h"

namespace nightjar {

// Names the calling thread as in "log-7", for tools such as top and perf. Only its first call
// counts. The main thread keeps the name of the process.
void NameThread(std::string_view work, ShardId shard);

}  // namespace nightjar
