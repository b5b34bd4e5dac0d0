#include "io/blob/aws_signature.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <atomic>
#include <ctime>
#include <map>

namespace nightjar {
namespace {

using WallClock = std::chrono::system_clock;
using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

constinit std::atomic<WallClock::duration> correction{};

const unsigned char* Unsigned(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string Hash(std::string_view text) {
  Digest digest{};
  SHA256(Unsigned(text), text.size(), digest.data());
  return {digest.begin(), digest.end()};
}

std::string Hmac(const std::string& key, std::string_view text) {
  Digest digest{};
  NJ_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), Unsigned(text), text.size(),
                digest.data(), nullptr) != nullptr);
  return {digest.begin(), digest.end()};
}

std::string Timestamp(WallClock::time_point time) {
  const time_t seconds = WallClock::to_time_t(time);
  tm parts{};
  std::array<char, 32> text{};
  return {text.data(),
          strftime(text.data(), text.size(), "%Y%m%dT%H%M%SZ", gmtime_r(&seconds, &parts))};
}

// Empty if the URL lacks that part.
std::string PartOf(CURLU* url, CURLUPart part) {
  char* text = nullptr;
  if (curl_url_get(url, part, &text, CURLU_NO_DEFAULT_PORT) != CURLUE_OK) return "";
  return std::unique_ptr<char, decltype(&curl_free)>(text, curl_free).get();
}

}  // namespace

WallClock::time_point AwsNow() { return WallClock::now() + correction.load(); }

void SetAwsTime(const std::string& date) {
  const time_t seconds = curl_getdate(date.c_str(), nullptr);
  if (seconds > 0 && seconds < WallClock::to_time_t(WallClock::time_point::max())) {
    correction = WallClock::from_time_t(seconds) - WallClock::now();
  }
}

absl::Status SignForS3(HttpRequest& request, std::string_view payload_hash,
                       WallClock::time_point now) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> url(curl_url(), curl_url_cleanup);
  constexpr unsigned kAsGiven = CURLU_PATH_AS_IS | CURLU_GUESS_SCHEME;
  if (curl_url_set(url.get(), CURLUPART_URL, request.url.c_str(), kAsGiven) != CURLUE_OK) {
    return absl::InvalidArgumentError(request.name + ": S3's address is malformed");
  }
  const std::string port = PartOf(url.get(), CURLUPART_PORT);
  const std::string timestamp = Timestamp(now);
  request.headers.push_back(
      absl::StrCat("Host: ", PartOf(url.get(), CURLUPART_HOST), port.empty() ? "" : ":", port));
  request.headers.push_back("X-Amz-Date: " + timestamp);
  request.headers.push_back("x-amz-content-sha256: " + std::string(payload_hash));

  std::map<std::string, std::string> headers;
  for (const std::string& line : request.headers) {
    const std::pair<std::string, std::string> header =
        absl::StrSplit(line, absl::MaxSplits(':', 1));
    headers[absl::AsciiStrToLower(header.first)] =
        std::string(absl::StripAsciiWhitespace(header.second));
  }
  headers.erase("expect");  // A proxy may answer it, and pass the request on without it.
  std::string lines;
  std::string names;
  for (const auto& [name, value] : headers) {
    absl::StrAppend(&lines, name, ":", value, "\n");
    absl::StrAppend(&names, names.empty() ? "" : ";", name);
  }
  const std::string canonical =
      absl::StrJoin({request.method, PartOf(url.get(), CURLUPART_PATH),
                     PartOf(url.get(), CURLUPART_QUERY), lines, names, std::string(payload_hash)},
                    "\n");

  const auto& [id, secret] = request.aws_keys;
  const std::array<std::string, 4> scope_parts = {timestamp.substr(0, 8), request.aws_region, "s3",
                                                  "aws4_request"};
  const std::string scope = absl::StrJoin(scope_parts, "/");
  std::string key = "AWS4" + secret;
  for (const std::string& part : scope_parts) key = Hmac(key, part);
  const std::string signature =
      Hmac(key, absl::StrCat("AWS4-HMAC-SHA256\n", timestamp, "\n", scope, "\n",
                             absl::BytesToHexString(Hash(canonical))));
  request.headers.push_back(absl::StrCat("Authorization: AWS4-HMAC-SHA256 Credential=", id, "/",
                                         scope, ", SignedHeaders=", names,
                                         ", Signature=", absl::BytesToHexString(signature)));
  return absl::OkStatus();
}

}  // namespace nightjar
