// Serves a job's page and metrics from a thread of its own.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/status.h"
#include "protocol/agent.pb.h"
#include "protocol/records.pb.h"
#include "protocol/status.pb.h"

namespace nightjar {

// However many viewers there are, it has one query open, and starts at most two a second. A viewer
// is answered only from a query that started after its request came.
class PageServer {
 public:
  // May be called from any thread, but not once the server is destroyed.
  using Answer = std::function<void(const pb::JobStatus&)>;
  // Called on the server's thread. It must not block, and may never answer.
  using Query = std::function<void(const Answer&)>;

  // `listen` is the agent's. Without a page port or a range in it, the port follows from the job's
  // id if it is free, so that an open page survives the master's restart.
  static absl::StatusOr<std::unique_ptr<PageServer>> Start(const pb::ListenSpec& listen,
                                                           const std::string& secret,
                                                           pb::JobRecord job, Query query);
  // Waits for no client.
  virtual ~PageServer() = default;

  virtual const std::string& address() const = 0;
  virtual bool needs_token() const = 0;
};

}  // namespace nightjar
