#pragma once

#include <asio/ip/tcp.hpp>
#include <string>

namespace nightjar {

// A name that the two ends of a connection arrive at only if one kernel joins them directly. A
// loopback address alone does not show that, as a tunnel or a proxy may listen there. Empty if the
// connection plainly leaves this machine.
std::string LocalConnectionName(const asio::ip::tcp::endpoint& dialer,
                                const asio::ip::tcp::endpoint& listener);

}  // namespace nightjar
