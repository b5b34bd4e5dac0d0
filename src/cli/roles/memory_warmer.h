// A virtual machine gives its idle memory back to the host, and takes seconds for each gigabyte
// that it needs again. So an agent that expects a server touches that much while the job is
// planned, and frees it just before the server starts, which then gets those pages at once.
#pragma once

#include <cstdint>
#include <thread>

namespace nightjar {

// Touches and holds the memory until the thread is stopped, or `kNoticeLifetime` has passed.
std::jthread WarmMemory(uint64_t bytes);

}  // namespace nightjar
