// The tries of one read that have had no response yet. A lost request needs another try, and a slow
// server needs patience with the first. Nothing tells the two apart, so all tries stay open.
#pragma once

#include <optional>

#include "base/storage_progress.h"
#include "io/blob/http.h"

namespace nightjar {

class OpenTries {
 public:
  // Makes another try, which must ask for the same as the open ones. Returns the first of them all
  // to get a response or to fail, or null after the request's read_stall.
  std::unique_ptr<HttpTransfer> Add(HttpRequest request, const std::stop_token& stop);

 private:
  std::vector<std::unique_ptr<HttpTransfer>> tries_;
  std::optional<AwaitingAnswer> awaiting_;
};

}  // namespace nightjar
