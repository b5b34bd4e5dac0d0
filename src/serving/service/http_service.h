// An HTTP/1.1 server for requests that take processor time. No client can hold a thread, and all
// that clients can make it keep is bounded. journal/scoring-service.md compares other designs.
#pragma once

#include <functional>
#include <memory>

#include "base/status.h"
#include "serving/service/http_messages.h"
#include "serving/service/service_counts.h"

namespace nightjar {

struct ServiceLimits {
  size_t threads = 1;  // POSTs that are handled at once.
  // Further POSTs wait in one queue. A new one gets 503 if that is both this long and this old:
  // many small requests make a long queue that is soon gone, and a few large ones an old one.
  size_t waiting_per_thread = 32;
  Duration full_queue_age = 50ms;
  Duration longest_wait = 1s;  // One that has waited longer gets 503 too.

  uint32_t head_bytes = 16 << 10;
  size_t body_bytes = 16 << 20;
  size_t all_body_bytes = 256 << 20;  // That have arrived, and are not answered yet.
  // For a request to arrive, from its first byte, and for a reply to be taken.
  Duration transfer_time = 5s;

  // One more closes the connection whose latest request is oldest. Nothing else closes an idle
  // one, since its client may be sending at that moment.
  size_t connections = 10'000;
  // In a drain, an idle connection may bring one more request for this long.
  Duration last_call = 1s;
};

class HttpService {
 public:
  // Called on several threads. For any method but POST it must be quick: such requests pass the
  // queue, so that health checks are answered under overload. An exception becomes status 500.
  using Handler = std::function<ServiceReply(const ServiceRequest&)>;

  // Port 0 takes a free one. `counts` must outlive the service.
  static absl::StatusOr<std::unique_ptr<HttpService>> Start(const std::string& host, uint16_t port,
                                                            const ServiceLimits& limits,
                                                            ServiceCounts& counts, Handler handler);
  // Drains: takes no more connections, and answers every request that has begun.
  ~HttpService();

  uint16_t port() const;

 private:
  class Hub;
  class Peer;

  explicit HttpService(std::unique_ptr<Hub> hub);

  std::unique_ptr<Hub> hub_;
};

}  // namespace nightjar
