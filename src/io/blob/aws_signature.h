// AWS's Signature Version 4. libcurl has it too, but release 7.88 signs only with this machine's
// time, and S3 refuses that if the clock is 15 minutes off.
#pragma once

#include <chrono>

#include "io/blob/http.h"

namespace nightjar {

// This machine's time, corrected by the last call of SetAwsTime. Both are thread-safe.
std::chrono::system_clock::time_point AwsNow();
// Takes the Date header of a reply in which S3 has refused our time. Ignores one that is no date.
void SetAwsTime(const std::string& date);

// Adds the headers that sign the request for S3, with its keys and region. Its URL must be
// canonical. `payload_hash` is what its x-amz-content-sha256 header says.
absl::Status SignForS3(HttpRequest& request, std::string_view payload_hash,
                       std::chrono::system_clock::time_point now);

}  // namespace nightjar
