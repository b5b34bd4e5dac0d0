// What each kind of storage provides to blob.h, whose comments hold here too.
#pragma once

#include <cstring>

#include "io/blob/blob.h"

namespace nightjar {

class BlobBackend {
 public:
  virtual ~BlobBackend() = default;
  virtual absl::StatusOr<BlobInfo> Stat(const std::string& url) = 0;
  // In any order.
  virtual absl::StatusOr<BlobListing> List(const std::string& url, const std::string& start) = 0;
  virtual absl::StatusOr<std::vector<std::string>> Names(const std::string& folder) = 0;
  virtual absl::StatusOr<std::unique_ptr<BlobReader>> Open(const BlobInfo& blob, uint64_t begin,
                                                           uint64_t likely_end) = 0;
  virtual absl::StatusOr<std::unique_ptr<BlobWriter>> Create(const std::string& url) = 0;
  virtual absl::Status Remove(const std::string& url) = 0;
  virtual absl::Status AbortUploads(const std::string& /*folder*/,
                                    absl::FunctionRef<bool(const std::string&)> /*is_dead*/) {
    return absl::OkStatus();
  }
};

BlobBackend& LocalBackend();

inline bool IsNaturallyBefore(const std::string& a, const std::string& b) {
  return strverscmp(a.c_str(), b.c_str()) < 0;
}

inline absl::Status BlobChanged(const std::string& url) {
  return absl::FailedPreconditionError(
      url + " changed while it was in use: its size, modification time or ETag differs");
}

}  // namespace nightjar
