// What plain HTTP and S3 have in common.
#pragma once

#include "io/blob/backend.h"
#include "io/blob/http.h"

namespace nightjar {

std::string Environment(const char* name);  // Empty if unset.

class RemoteBackend : public BlobBackend {
 public:
  absl::StatusOr<BlobInfo> Stat(const std::string& url) final;
  absl::StatusOr<std::unique_ptr<BlobReader>> Open(const BlobInfo& blob, uint64_t begin,
                                                   uint64_t likely_end) final;
  absl::Status Remove(const std::string& url) final;
  absl::Status WriteIf(const std::string& url, std::string_view bytes, const std::string& version);
  absl::Status CheckConditions(const std::string& url);
  absl::StatusOr<std::string> Expiry(const std::string& url);
  absl::StatusOr<std::string> Locate(const std::string& url);
  std::optional<uint64_t> Checksum(const std::string& url);
  absl::Status CheckSyncs(const std::string& url);
  absl::Status Move(const std::string& from, const std::string& to, bool once_per_name);
  absl::Status Delete(const std::string& url);  // Like Remove, but reports kNotFound.
  absl::Status Offer(const std::string& url, uint64_t size);

 protected:
  virtual HttpRequest MakeRequest(const std::string& url, const char* method) const = 0;

  static absl::StatusOr<BlobInfo> InfoOf(const std::string& url, const HttpResponse& head);

 private:
  // `condition` is a header, or empty.
  absl::Status PutIf(const std::string& url, std::string_view bytes,
                     const std::string& condition) const;
  absl::StatusOr<HttpResponse> HeadEvenIfAbsent(const std::string& url) const;
};

RemoteBackend& HttpBackend();
RemoteBackend& S3Backend();

}  // namespace nightjar
