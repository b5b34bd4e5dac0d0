// The lifecycle rules of S3, which delete objects by age.
#pragma once

#include <string>

#include "base/status.h"

namespace nightjar {

// When and by which rule the storage will delete this file, as its header x-amz-expiration says.
// Empty if no rule applies, and for storage other than S3.
absl::StatusOr<std::string> ExpiryOfBlob(const std::string& url);

}  // namespace nightjar
