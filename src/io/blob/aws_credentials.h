// Keys for S3: those in the environment, or else what AWS's library finds, renewed as they age.
// Both calls are thread-safe, and may block while they look.
#pragma once

#include <string>

#include "base/status.h"

namespace nightjar {

struct AwsKeys {
  bool empty() const { return id.empty(); }
  bool operator==(const AwsKeys&) const = default;

  std::string id;
  std::string secret;
};

struct AwsCredentials {
  AwsKeys keys;  // Empty if there are none.
  std::string token;
};

AwsCredentials CurrentAwsCredentials();

// S3 refused a request that was signed with `keys`. Returns `refusal` with what is known about
// them, and as a transient error if another try may have better ones.
absl::Status ReconsiderAwsCredentials(const AwsKeys& keys, absl::Status refusal);

}  // namespace nightjar
