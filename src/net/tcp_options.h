// Apart from the rest because the kernel's TCP header clashes with the C library's.
#pragma once

#include <cstdint>

namespace nightjar {

// No Nagle delay, and keepalives after a few idle seconds.
void SetTcpOptions(int fd);

// Packets that the peer's kernel has sent here, keepalives included. The count moves while the
// peer is paused or not reading, and stands still only if its machine or the link is gone.
uint32_t PacketsReceived(int fd);

}  // namespace nightjar
