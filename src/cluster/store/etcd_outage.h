// Tells an outage of etcd from that of any other service, for callers that use several.
#pragma once

#include <absl/strings/cord.h>

#include "base/status.h"

namespace nightjar {

inline constexpr char kEtcdOutagePayload[] = "nightjar/etcd-outage";

// Unavailable, with the cause's message.
inline absl::Status AsEtcdOutage(const absl::Status& cause) {
  absl::Status outage = absl::UnavailableError(cause.message());
  outage.SetPayload(kEtcdOutagePayload, absl::Cord());
  return outage;
}

inline bool IsEtcdOutage(const absl::Status& status) {
  return status.GetPayload(kEtcdOutagePayload).has_value();
}

}  // namespace nightjar
