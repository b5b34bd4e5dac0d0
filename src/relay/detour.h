// Stands between a worker's session and the network. It sends the session's requests by way of its
// group's relays, and is itself the relay for a few shards.
//
// The session keeps its own connection to each primary, and knows nothing of relays. Whenever the
// way to a shard changes, it sees that connection close. It then says Hello again and repeats what
// is unsaved, as after any broken link.
#pragma once

#include "base/ids.h"
#include "protocol/job.pb.h"
#include "protocol/ports.h"

namespace nightjar {

struct DetourSetup {
  pb::JobSpec job;
  TaskIndex task = 0;
  AttemptNumber attempt = 0;
  std::string address;  // Where `network` listens.
};

class Detour : public Network, public Node {
 public:
  static std::unique_ptr<Detour> Create(DetourSetup setup, Network& network);

  // Call first. The session must use this as its network, and get its Node calls only from here.
  virtual void Attach(Node& session) = 0;
};

}  // namespace nightjar
