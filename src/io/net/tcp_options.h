// These have their own file because <linux/tcp.h> clashes with the <netinet/tcp.h> that Asio uses.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace nightjar {

// No Nagle delay, and keepalives after a few idle seconds.
void SetTcpOptions(int fd);
// In place of keepalives: the connection ends if data goes unacknowledged for this long.
void SetUserTimeout(int fd, int seconds);

// Packets that the peer's kernel has sent here, keepalives included. The count moves while the
// peer is paused or not reading, and stands still only if its machine or the link is gone.
uint32_t PacketsReceived(int fd);
// How long ago the peer's kernel last sent data or an acknowledgement here.
std::optional<Duration> SinceLastPacket(int fd);

}  // namespace nightjar
