// Takes the place of the HTTP and S3 backends, and so of their libraries.
#include "io/blob/remote_backend.h"

namespace nightjar {

RemoteBackend& HttpBackend() { FailInvariant("URLs are refused on entry", __FILE__, __LINE__); }
RemoteBackend& S3Backend() { return HttpBackend(); }

}  // namespace nightjar
