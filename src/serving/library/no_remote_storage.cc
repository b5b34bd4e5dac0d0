// Takes the place of the HTTP and S3 backends, and so of their libraries.
#include "io/blob/remote_backend.h"
#include "registry/model_io/lost_report.h"

namespace nightjar {

RemoteBackend& HttpBackend() { FailInvariant("URLs are refused on entry", __FILE__, __LINE__); }
RemoteBackend& S3Backend() { return HttpBackend(); }

absl::StatusOr<std::optional<Manifest>> ReadCopyOfLostReport(const std::string& /*url*/) {
  return std::nullopt;
}

}  // namespace nightjar
