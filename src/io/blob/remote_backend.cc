#include "io/blob/remote_backend.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "base/storage_progress.h"
#include "base/time_spent.h"
#include "io/blob/open_tries.h"
#include "io/blob/prefetcher.h"
#include "io/os/logins.h"

namespace nightjar {
namespace {

// Asks for one range after another, and after a failure for the rest of the range.
class RangeReader : public BlobReader {
 public:
  RangeReader(HttpRequest request, BlobInfo blob, uint64_t begin, uint64_t likely_end)
      : request_(std::move(request)),
        blob_(std::move(blob)),
        offset_(begin),
        range_end_(std::max(begin, likely_end)) {}

  absl::StatusOr<size_t> Read(std::span<char> buffer) override {
    const Spending spending(Activity::kInput);
    const AwaitingInput awaiting;
    if (prefetcher_) {
      NJ_ASSIGN_OR_RETURN(const size_t count, prefetcher_->Read(buffer));
      if (count > 0) return count;
      prefetcher_.reset();
    }
    return offset_ == blob_.size ? 0 : ReadPatiently(buffer, {});
  }

  std::span<char> Borrow() override {
    return prefetcher_ ? prefetcher_->Borrow() : std::span<char>();
  }

  void Prefetch(size_t bytes) override {
    if (prefetcher_ || range_end_ - offset_ < kLeastPrefetchBytes) return;
    prefetcher_.emplace(
        [this, end = range_end_](std::span<char> buffer, const std::stop_token& stop) {
          return offset_ >= end ? 0 : ReadPatiently(buffer, stop);
        },
        bytes);
  }

 private:
  static constexpr int kTriesUntilWarning = 7;  // Two or three seconds of refusals.
  static constexpr uint64_t kMaxExtraBytes = 8 << 20;
  static constexpr uint64_t kLeastPrefetchBytes = 64 << 10;  // Less fits in the socket's buffer.

  absl::StatusOr<size_t> ReadPatiently(std::span<char> buffer, const std::stop_token& stop) {
    Backoff backoff(/*counts_tries=*/true);
    OpenTries tries;
    for (int number = 1;; ++number) {
      request_.read_stall = backoff.read_stall();
      absl::StatusOr<size_t> count = TryRead(tries, buffer, stop);
      if (count.ok()) return count;
      transfer_.reset();
      // A worker is replaced before its tries run out, so it would never give the reason.
      if (number == kTriesUntilWarning) {
        spdlog::warn("{}; trying again", std::string(count.status().message()));
      }
      if (!backoff.Retry(count.status(), Backoff::kPatient, stop)) return count;
    }
  }

  absl::StatusOr<size_t> TryRead(OpenTries& tries, std::span<char> buffer,
                                 const std::stop_token& stop) {
    if (offset_ == range_end_) {
      transfer_.reset();
      range_end_ = std::min(blob_.size, offset_ + extra_bytes_);
      extra_bytes_ = std::min(4 * extra_bytes_, kMaxExtraBytes);
    }
    if (!transfer_) NJ_RETURN_IF_ERROR(Request(tries, buffer, stop));
    transfer_->StopOn(stop);
    NJ_ASSIGN_OR_RETURN(const size_t count, ReadSome(buffer, range_end_ - offset_));
    offset_ += count;
    return count;
  }

  absl::StatusOr<size_t> ReadSome(std::span<char> buffer, uint64_t limit) {
    NJ_ASSIGN_OR_RETURN(const size_t count,
                        transfer_->Read(buffer.first(std::min<uint64_t>(buffer.size(), limit))));
    if (count == 0) return absl::UnavailableError(blob_.url + ": the response ended early");
    return count;
  }

  absl::Status Request(OpenTries& tries, std::span<char> scratch, const std::stop_token& stop) {
    HttpRequest request = request_;
    request.headers.push_back(absl::StrCat("Range: bytes=", offset_, "-", range_end_ - 1));
    transfer_ = tries.Add(std::move(request), stop);
    if (!transfer_)
      return absl::UnavailableError(request_.name + ": the server stopped responding");
    const absl::Status status = transfer_->Start();
    if (absl::IsFailedPrecondition(status)) return BlobChanged(blob_.url);
    NJ_RETURN_IF_ERROR(status);
    if (BareVersion(VersionOf(*transfer_)) != BareVersion(blob_.version)) {
      return BlobChanged(blob_.url);
    }
    if (transfer_->code() != 206) return SkipToOffset(scratch);
    const std::string range = transfer_->header("Content-Range");
    if (!range.ends_with(absl::StrCat("/", blob_.size))) return BlobChanged(blob_.url);
    if (range.starts_with(absl::StrCat("bytes ", offset_, "-"))) return absl::OkStatus();
    return absl::InvalidArgumentError(blob_.url + ": the server sent the wrong range: " + range);
  }

  // For a server that ignores ranges and sends the whole file.
  absl::Status SkipToOffset(std::span<char> scratch) {
    const std::string length = transfer_->header("Content-Length");
    if (!length.empty() && length != absl::StrCat(blob_.size)) return BlobChanged(blob_.url);
    range_end_ = blob_.size;
    for (uint64_t left = offset_; left > 0;) {
      NJ_ASSIGN_OR_RETURN(const size_t count, ReadSome(scratch, left));
      left -= count;
    }
    return absl::OkStatus();
  }

  HttpRequest request_;
  BlobInfo blob_;
  uint64_t offset_;
  uint64_t range_end_;
  uint64_t extra_bytes_ = 16 << 10;  // The next range beyond the likely end.
  std::unique_ptr<HttpTransfer> transfer_;
  std::optional<Prefetcher> prefetcher_;  // While it exists, only its thread uses the above.
};

// The header, or nothing for a weak tag, which If-Match never matches.
std::string IfMatch(const std::string& etag) {
  return etag.empty() || etag.starts_with("W/") ? "" : "If-Match: " + etag;
}

}  // namespace

absl::StatusOr<BlobInfo> RemoteBackend::InfoOf(const std::string& url, const HttpResponse& head) {
  BlobInfo blob{.url = url, .version = head.version};
  if (absl::SimpleAtoi(head.length, &blob.size)) return blob;
  return absl::InvalidArgumentError(url + ": the server does not give the file's size");
}

std::string Environment(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets these.
  return value != nullptr ? value : "";
}

absl::StatusOr<BlobInfo> RemoteBackend::Stat(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(const HttpResponse head, Fetch(MakeRequest(url, "HEAD")));
  return InfoOf(url, head);
}

absl::StatusOr<std::unique_ptr<BlobReader>> RemoteBackend::Open(const BlobInfo& blob,
                                                                uint64_t begin,
                                                                uint64_t likely_end) {
  return std::make_unique<RangeReader>(MakeRequest(blob.url, "GET"), blob, begin, likely_end);
}

absl::Status RemoteBackend::WriteIf(const std::string& url, std::string_view bytes,
                                    const std::string& version) {
  const absl::Status replaced = absl::AbortedError(url + " was replaced by another writer");
  // Looking first narrows the race on servers that ignore the condition.
  const absl::StatusOr<HttpResponse> head = Fetch(MakeRequest(url, "HEAD"));
  if (!head.ok() && !absl::IsNotFound(head.status())) return head.status();
  if ((head.ok() ? head->version : "") != version) return replaced;

  if (!head.ok()) {
    const absl::Status status = PutIf(url, bytes, "If-None-Match: *");
    return absl::IsFailedPrecondition(status) ? replaced : status;
  }
  absl::Status status = PutIf(url, bytes, IfMatch(head->etag));
  if (absl::IsFailedPrecondition(status)) {
    // Ceph and DigitalOcean Spaces match an ETag only without its quotes. Another server might
    // ignore that spelling, so it is sent only after a refusal of the tag that the file still has.
    const absl::StatusOr<HttpResponse> again = Fetch(MakeRequest(url, "HEAD"));
    if (again.ok() && again->etag == head->etag) {
      status = PutIf(url, bytes, IfMatch(absl::StrReplaceAll(head->etag, {{"\"", ""}})));
    }
  }
  // S3 answers If-Match with 404 once the file has been removed.
  return absl::IsFailedPrecondition(status) || absl::IsNotFound(status) ? replaced : status;
}

absl::Status RemoteBackend::PutIf(const std::string& url, std::string_view bytes,
                                  const std::string& condition) const {
  HttpRequest request = MakeRequest(url, "PUT");
  request.SetBody(bytes);
  if (!condition.empty()) request.headers.push_back(condition);
  return Fetch(request).status();
}

absl::Status RemoteBackend::CheckConditions(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(const HttpResponse head, Fetch(MakeRequest(url, "HEAD")));
  if (IfMatch(head.etag).empty()) {
    return absl::FailedPreconditionError(url + ": the server gives no strong ETag");
  }
  // The wrong tag is spelt as WriteIf will have to spell the right one.
  const absl::Status quoted = PutIf(url, "", IfMatch(head.etag));
  if (!absl::IsFailedPrecondition(quoted)) NJ_RETURN_IF_ERROR(quoted);
  const std::string zeros(32, '0');
  const std::string wrong_tag = quoted.ok() ? '"' + zeros + '"' : zeros;
  for (const std::string& condition : {std::string("If-None-Match: *"), IfMatch(wrong_tag)}) {
    const absl::Status status = PutIf(url, "", condition);
    if (status.ok()) {
      return absl::FailedPreconditionError(absl::StrCat(
          url, ": the server ignores ", condition, " on a write, as Google Cloud Storage does"));
    }
    if (!absl::IsFailedPrecondition(status)) return status;
  }
  return absl::OkStatus();
}

absl::StatusOr<HttpResponse> RemoteBackend::HeadEvenIfAbsent(const std::string& url) const {
  HttpRequest request = MakeRequest(url, "HEAD");
  request.may_be_absent = true;
  return Fetch(request);
}

absl::StatusOr<std::string> RemoteBackend::Expiry(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(const HttpResponse head, HeadEvenIfAbsent(url));
  return head.expiry;
}

absl::StatusOr<std::string> RemoteBackend::Locate(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(const HttpResponse head, HeadEvenIfAbsent(url));
  return head.final_url;
}

std::optional<uint64_t> RemoteBackend::Checksum(const std::string& url) {
  HttpRequest request = MakeRequest(url, "HEAD");
  request.headers.emplace_back("Nightjar-Checksum: xxh3");
  request.only_once = true;
  const std::string text = Fetch(request).value_or(HttpResponse()).checksum;
  uint64_t checksum = 0;
  return absl::SimpleAtoi(text, &checksum) ? std::optional(checksum) : std::nullopt;
}

// Not in blob.cc, which libnightjar_model links without RemoteBackend: under UBSan, this call needs
// that class's type information even if nothing makes the call.
std::optional<uint64_t> AskForChecksum(const std::string& url) {
  return IsWebUrl(url) ? HttpBackend().Checksum(url) : std::nullopt;
}

absl::Status RemoteBackend::CheckSyncs(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(const HttpResponse head, HeadEvenIfAbsent(url));
  if (head.syncs) return absl::OkStatus();
  const std::string server = WithoutLogin(head.final_url);
  return absl::InvalidArgumentError(absl::StrCat(
      "the web server at ", server.substr(0, server.find('/', server.find("//") + 2)),
      " does not say that it syncs its writes, so a loss of power could undo a model that was "
      "confirmed. Use deploy/storage.sh, or mount its folder with -o sync and have it send the "
      "header Nightjar-Syncs: yes (nginx: add_header Nightjar-Syncs yes always)"));
}

// Redirects apply to a request's own URL, never to its Destination. That is sent as a path, which
// also holds behind a proxy that changes the scheme or the host.
absl::Status RemoteBackend::Move(const std::string& from, const std::string& to,
                                 bool once_per_name) {
  NJ_ASSIGN_OR_RETURN(const std::string source, Locate(from));
  NJ_ASSIGN_OR_RETURN(const std::string target, Locate(to));
  const size_t path = target.find('/', target.find("//") + 2);
  if (path == std::string::npos || !source.starts_with(target.substr(0, path + 1))) {
    return absl::InvalidArgumentError(
        absl::StrCat("cannot move ", from, " to ", to, ": they redirect to different servers"));
  }
  HttpRequest request = MakeRequest(from, "MOVE");
  request.only_once = once_per_name;
  std::string destination = target.substr(path);
  const size_t name_end = std::min(destination.find('?'), destination.size());
  Backoff backoff;
  // The names are not located again, which could use up what a limit on the rate allows.
  for (int repeats = 1;; ++repeats) {
    request.headers = {"Destination: " + destination, "Overwrite: T"};
    absl::Status status = Fetch(request).status();
    if (!once_per_name || !IsTransient(status)) return status;
    // Only the reply may have been lost.
    if (absl::Status left = Stat(from).status(); absl::IsNotFound(left)) return left;
    if (!backoff.Retry(status, Backoff::kPatient)) return status;
    destination = target.substr(path).insert(name_end, absl::StrCat("-", repeats));
  }
}

// The body is asked for only once the server has accepted the head, or has kept silent about it.
absl::Status RemoteBackend::Offer(const std::string& url, uint64_t size) {
  HttpRequest request = MakeRequest(url, "PUT");
  request.headers.emplace_back("Expect: 100-continue");
  request.body_size = size;
  request.body = [](uint64_t, std::span<char>) { return absl::CancelledError(); };
  const absl::Status status = Fetch(request).status();
  return absl::IsCancelled(status) ? absl::OkStatus() : status;
}

absl::Status RemoteBackend::Delete(const std::string& url) {
  return Fetch(MakeRequest(url, "DELETE")).status();
}

absl::Status RemoteBackend::Remove(const std::string& url) {
  const absl::Status status = Delete(url);
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

}  // namespace nightjar
