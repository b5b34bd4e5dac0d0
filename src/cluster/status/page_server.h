// Serves a job's page and metrics from a thread of its own.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/status.h"
#include "base/time.h"
#include "cluster/records/records.pb.h"
#include "cluster/status/job_list.h"
#include "core/protocol/agent.pb.h"
#include "core/protocol/status.pb.h"
#include "io/os/descriptor.h"

namespace nightjar {

// However many viewers there are, it has one query open, and starts at most two a second. A viewer
// is answered only from a query that started after its request came.
class PageServer {
 public:
  // May be called from any thread, but not once the server is destroyed.
  using Answer = std::function<void(const pb::JobStatus&, const JobList&)>;
  // Called on the server's thread. It must not block, and may never answer.
  using Query = std::function<void(const Answer&)>;

  // `listen` is the agent's. `socket` is from OpenPageSocket; if it is empty, this opens one.
  static absl::StatusOr<std::unique_ptr<PageServer>> Start(const pb::ListenSpec& listen,
                                                           Descriptor socket,
                                                           const std::string& secret,
                                                           pb::JobRecord job, Query query);
  // Waits for no client.
  virtual ~PageServer() = default;

  virtual const std::string& address() const = 0;
  virtual bool needs_token() const = 0;

  // Whether a page has lately been open. Scrapes of the metrics do not count.
  virtual bool watched() const = 0;
  // An earlier master's page may still be open, and must not miss a job that ends at once. So the
  // job counts as watched until such a page would have asked.
  virtual void ExpectViewers() = 0;
  // Replaces the job's.
  virtual void SetOverview(std::string overview) = 0;
  // The job has ended. Returns how long the open pages need to see that.
  virtual Duration AnnounceEnd() = 0;
};

// Without a page port or a range in `listen`, the port follows from the job's id if it is free, so
// that an open page survives the master's restart.
absl::StatusOr<Descriptor> OpenPageSocket(pb::ListenSpec listen, const std::string& job);

}  // namespace nightjar
