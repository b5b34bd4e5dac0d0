// Asks web servers about very many files. A request at a time costs a round trip and about 50 µs of
// this machine for each file, so a hundred HEADs are sent at once on each connection.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>
#include <vector>

#include "io/blob/blob.h"
#include "io/blob/parallel.h"

namespace nightjar {

// For each URL, what StatBlob would give. This is only a shortcut, which reports no error and
// repeats no request. It gives nothing for a file unless its server answered plainly, with 200, and
// nothing at all for paths, for S3, or for a few files. The caller must ask about those singly.
std::vector<std::optional<BlobInfo>> StatByPipelining(
    size_t count, absl::FunctionRef<std::string_view(size_t)> url,
    size_t most_connections = kThreadsForRequests);

}  // namespace nightjar
