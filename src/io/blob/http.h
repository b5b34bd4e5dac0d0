// HTTP through libcurl, over pooled connections.
#pragma once

#include <curl/curl.h>

#include <array>
#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "io/blob/aws_credentials.h"

namespace nightjar {

struct HttpRequest;

inline constexpr Duration kFirstReadStall = 15s;

// An S3 bucket, whose region may be learnt only from a refusal, and whose keys may expire.
class RegionalHost {
 public:
  virtual ~RegionalHost() = default;
  // Before each try: puts the host in front of request.url, and sets the region and the keys, and
  // signs.
  virtual absl::Status Aim(HttpRequest& request) = 0;
  virtual void MoveTo(const std::string& region) = 0;
  virtual void SetTime(const std::string& date) = 0;  // The bucket has refused ours.
  virtual void AcceptGzip() = 0;                      // From now on.
  // After a refusal that may be due to the keys. Makes it transient if others may do better.
  virtual absl::Status Reconsider(const HttpRequest& request, absl::Status refusal) = 0;
};

struct HttpRequest {
  std::string name;  // What messages call the file.
  std::string url;
  std::string method = "GET";
  std::vector<std::string> headers;
  RegionalHost* bucket = nullptr;
  std::string aws_region;
  AwsKeys aws_keys;  // They sign the request.
  std::string ca_file;
  bool accepts_gzip = false;              // The body is then taken as it comes.
  bool may_be_absent = false;             // Fetch then takes a 404 as a response.
  bool only_once = false;                 // Neither Fetch nor libcurl repeats it.
  Duration read_stall = kFirstReadStall;  // A GET or HEAD is given up after this much silence.

  uint64_t body_size = 0;
  // Fills a prefix of the buffer from the body at an offset, and returns its length.
  std::function<absl::StatusOr<size_t>(uint64_t, std::span<char>)> body;

  // `bytes` must outlive the request.
  void SetBody(std::string_view bytes);
};

CURL* NewCurlHandle();  // The caller owns it.
// Sets what every connection needs. An empty `ca_file` stands for the system's.
void ConfigureConnection(CURL* easy, const std::string& url, const std::string& ca_file);

// One try of a request. Runs only inside its calls; in between, the kernel's buffers fill.
class HttpTransfer {
 public:
  explicit HttpTransfer(HttpRequest request);
  HttpTransfer(const HttpTransfer&) = delete;
  HttpTransfer& operator=(const HttpTransfer&) = delete;
  ~HttpTransfer();

  // Waits for the response's head. Anything but a 2xx that means "done" is an error.
  absl::Status Start();
  // Waits at most so long. True once the response has begun, or the try has failed or was stopped.
  bool AwaitResponse(Duration longest);
  bool was_sent() const;
  // 0 at the end of the body.
  absl::StatusOr<size_t> Read(std::span<char> buffer);
  absl::StatusOr<std::string> ReadAll(size_t limit);
  // Once a stop is requested, the calls above give kCancelled instead of waiting.
  void StopOn(std::stop_token stop) { stop_ = std::move(stop); }

  long code() const;
  std::string header(const char* name) const;  // Empty if absent.
  std::string final_url() const;               // After redirects.

 private:
  struct Handles;

  void Configure();
  void Advance();
  bool Sleep(Duration longest);  // Until there is more to do. False if a stop was requested.
  absl::Status WaitForBody();
  absl::Status Outcome() const;
  absl::Status Refusal();
  uint64_t BytesMoved() const;
  size_t Receive(std::string_view bytes);

  HttpRequest request_;
  std::unique_ptr<Handles> handles_;
  absl::Status aimed_;
  std::stop_token stop_;
  curl_slist* headers_ = nullptr;
  uint64_t sent_ = 0;
  absl::Status body_failure_;
  bool done_ = false;
  CURLcode result_ = CURLE_OK;

  std::span<char> target_;  // The rest of the buffer that Read is filling.
  std::string spill_;       // What did not fit there.
  size_t spill_taken_ = 0;
  bool received_ = false;
  bool paused_ = false;
};

// From now on, a read from a host that has lately answered this process is patient from the start.
// That suits a command, but not a service that must report an outage and will try again anyway.
void WaitForKnownHosts();

// Waits between tries, for a random time that grows.
class Backoff {
 public:
  static constexpr Duration kBrief = 4s;      // A wrong address should fail soon.
  static constexpr Duration kPatient = 1min;  // Rides out a server's restart or overload.

  // With `counts_tries`, which suits reads, no try starts once tries and sleeps reach kPatient.
  // No try counts for more than one stall, so a process that was paused still has its tries.
  explicit Backoff(bool counts_tries = false) : counts_tries_(counts_tries) {}

  // Sleeps and returns true if `status` deserves another try. Only the sleeps use up `patience`.
  bool Retry(const absl::Status& status, Duration patience, const std::stop_token& own_stop = {});

  // For the next try. A lost connection is best given up soon, but a slow server is as slow the
  // next time. So this grows with each stall, to about the minute that AWS's clients wait.
  Duration read_stall() const { return kReadStalls[stalls_]; }

 private:
  static constexpr std::array<Duration, 3> kReadStalls{kFirstReadStall, 20s, 55s};

  const bool counts_tries_;
  size_t stalls_ = 0;
  Time try_began_ = Time::clock::now();
  Duration tried_{};
  Duration longest_ = 25ms;
  Duration slept_{};
};

struct HttpResponse {
  std::string body;
  std::string final_url;
  std::string length;
  std::string etag;
  std::string version;
  std::string expiry;    // S3's x-amz-expiration.
  std::string checksum;  // The header of AskForChecksum.
  bool syncs = false;    // It has the header of CheckWebServerSyncs.
};

// A whole request with a small response, tried again while it fails transiently. `check`
// may find such a failure in a response that claims success.
absl::StatusOr<HttpResponse> Fetch(
    const HttpRequest& request, const std::function<absl::Status(const HttpResponse&)>& check = {});

// An ETag or, without one, a date, as BlobInfo::version holds it.
std::string VersionOf(const HttpTransfer& transfer);
std::string VersionOfETag(std::string_view etag);

}  // namespace nightjar
