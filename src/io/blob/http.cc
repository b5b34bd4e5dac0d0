#include "io/blob/http.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <openssl/evp.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <pugixml.hpp>
#include <random>

#include "base/storage_progress.h"
#include "base/time.h"
#include "io/blob/blob.h"
#include "io/blob/descriptor_mark.h"
#include "io/os/logins.h"

namespace nightjar {
namespace {

constexpr Duration kWriteStall = 60s;  // A server may store a large body before it answers.
constexpr long kBufferBytes = 128 << 10;
constexpr size_t kMaxSpillBytes = 32 << 10;
constexpr size_t kMaxResponseBytes = 256 << 20;
constexpr size_t kMaxErrorBytes = 64 << 10;

bool IsRead(const HttpRequest& request) {
  return request.method == "GET" || request.method == "HEAD";
}

std::atomic<bool> waits_for_known_hosts = false;

// When a host last answered this process.
struct LastAnswers {
  std::atomic<Time> any;
  std::atomic<Time> slow;  // To a read, after more than kFirstReadStall.
};

bool IsRecent(Time then) { return then != Time() && Time::clock::now() - then < Backoff::kPatient; }

// It takes no lock, which a fork could copy. Hosts that share a place only lend each other
// patience.
LastAnswers& LastAnswersTo(const HttpRequest& request) {
  static constinit std::array<LastAnswers, 256> times{};
  const std::string_view name = request.name;
  const std::string_view host = name.substr(0, name.find('/', name.find("//") + 2));
  return times[std::hash<std::string_view>()(host) % times.size()];
}

// It becomes part of a host's name.
bool IsRegionName(std::string_view name) {
  return !name.empty() &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string_view::npos;
}

absl::StatusCode CodeOf(CURLcode result) {
  switch (result) {
    case CURLE_URL_MALFORMAT:
    case CURLE_UNSUPPORTED_PROTOCOL:
    case CURLE_TOO_MANY_REDIRECTS:
    case CURLE_PEER_FAILED_VERIFICATION:
    case CURLE_SSL_CACERT_BADFILE:
    case CURLE_BAD_FUNCTION_ARGUMENT:
      return absl::StatusCode::kInvalidArgument;
    default:
      return absl::StatusCode::kUnavailable;
  }
}

// S3's refusals that may pass, whichever HTTP status they come with.
bool MayPass(std::string_view s3_code) {
  constexpr auto kCodes = std::to_array<std::string_view>(
      {// The request was damaged on its way.
       "BadDigest", "IncompleteBody", "XAmzContentSHA256Mismatch",
       // It was late, as when its process was paused.
       "RequestExpired", "RequestTimeTooSkewed", "RequestTimeout", "RequestTimeoutException",
       // It met another.
       "ConditionalRequestConflict", "OperationAborted", "PriorRequestNotComplete",
       // The service is busy or unwell.
       "BandwidthLimitExceeded", "InternalError", "RequestLimitExceeded", "RequestThrottled",
       "RequestThrottledException", "ServiceUnavailable", "SlowDown", "ThrottledException",
       "Throttling", "ThrottlingException", "TooManyRequestsException"});
  return std::ranges::find(kCodes, s3_code) != kCodes.end();
}

// A server's words end up in protobuf and JSON strings, which take only UTF-8.
std::string AsAscii(std::string_view bytes) {
  std::string text;
  for (const char byte : bytes) {
    const auto code = static_cast<uint8_t>(byte);
    text += code < 0x80 ? std::string(1, byte) : absl::StrCat("%", absl::Hex(code));
  }
  return text;
}

absl::StatusCode CodeOf(long http_code, std::string_view s3_code) {
  if (http_code == 404 || http_code == 410) return absl::StatusCode::kNotFound;
  if (http_code == 412 || http_code == 416) return absl::StatusCode::kFailedPrecondition;
  if (http_code == 507) return absl::StatusCode::kResourceExhausted;
  if ((http_code >= 500 && http_code != 501) || http_code == 408 || http_code == 429 ||
      MayPass(s3_code)) {
    return absl::StatusCode::kUnavailable;
  }
  if (http_code == 401 || http_code == 403) return absl::StatusCode::kPermissionDenied;
  return absl::StatusCode::kInvalidArgument;
}

absl::StatusOr<HttpResponse> FetchOnce(const HttpRequest& request, HttpTransfer& transfer) {
  const absl::Status status = transfer.Start();
  if (!request.may_be_absent || !absl::IsNotFound(status)) NJ_RETURN_IF_ERROR(status);
  NJ_ASSIGN_OR_RETURN(std::string body, transfer.ReadAll(kMaxResponseBytes));
  return HttpResponse{.body = std::move(body),
                      .final_url = transfer.final_url(),
                      .length = transfer.header("Content-Length"),
                      .etag = transfer.header("ETag"),
                      .version = VersionOf(transfer),
                      .expiry = transfer.header("x-amz-expiration"),
                      .checksum = transfer.header("Nightjar-Checksum"),
                      .syncs = transfer.header("Nightjar-Syncs") == "yes"};
}

// S3 explains a refusal in the body, which the reply to a HEAD lacks.
bool IsUnexplained(const HttpRequest& request, long http_code) {
  return request.bucket != nullptr && request.method == "HEAD" &&
         (http_code == 400 || http_code == 403 || http_code == 409);
}

// Asks for the object's first byte instead.
absl::Status ExplainHead(HttpRequest request) {
  request.method = "GET";
  request.headers.emplace_back("Range: bytes=0-0");
  HttpTransfer transfer(std::move(request));
  const absl::Status status = transfer.Start();
  return transfer.code() == 416 || absl::IsNotFound(status) ? absl::OkStatus() : status;
}

}  // namespace

CURL* NewCurlHandle() {
  static const CURLcode initialized = curl_global_init(CURL_GLOBAL_DEFAULT);
  NJ_CHECK(initialized == CURLE_OK);
  return curl_easy_init();
}

void ConfigureConnection(CURL* easy, const std::string& url, const std::string& ca_file) {
  const auto set = [easy](CURLoption option, auto value) { curl_easy_setopt(easy, option, value); };
  set(CURLOPT_URL, url.c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set(CURLOPT_NOSIGNAL, 1L);
  if (!ca_file.empty()) set(CURLOPT_CAINFO, ca_file.c_str());
  set(
      CURLOPT_SOCKOPTFUNCTION, +[](void*, curl_socket_t socket, curlsocktype) {
        return fcntl(socket, F_SETFD, FD_CLOEXEC) == 0 ? CURL_SOCKOPT_OK : CURL_SOCKOPT_ERROR;
      });
}

// The multi handle keeps its connections open between transfers.
struct HttpTransfer::Handles {
  Handles() = default;
  Handles(const Handles&) = delete;
  Handles& operator=(const Handles&) = delete;
  ~Handles() {
    curl_easy_cleanup(easy);
    curl_multi_cleanup(multi);
  }

  struct Pool {
    std::mutex mutex;
    std::vector<std::unique_ptr<Handles>> idle;
    pid_t owner = getpid();
    // A program that closes the connections' descriptors closes this one too.
    DescriptorMark witness = NewWitness();

    static DescriptorMark NewWitness() {
      return DescriptorMark(memfd_create("nightjar-connections", MFD_CLOEXEC));
    }

    std::unique_ptr<Handles> Take(std::string_view url) {
      const std::lock_guard lock(mutex);
      const bool are_closed = !witness.IsThere();
      if (are_closed) witness = NewWitness();
      // After a fork the connections are the parent's, and even closing them would write to them.
      if (const pid_t self = getpid(); std::exchange(owner, self) != self || are_closed) {
        for (auto& handles : std::exchange(idle, {})) std::ignore = handles.release();
      }
      if (idle.empty()) idle.push_back(std::make_unique<Handles>());
      // Each keeps only a few connections, so the one that last spoke to this host goes first.
      const std::string_view origin = url.substr(0, url.find('/', url.find("//") + 2));
      const auto found = std::find_if(idle.rbegin(), idle.rend(), [&](const auto& handles) {
        return handles->origin == origin;
      });
      const auto chosen = std::prev(found == idle.rend() ? idle.end() : found.base());
      std::unique_ptr<Handles> handles = std::move(*chosen);
      idle.erase(chosen);
      handles->origin = origin;
      return handles;
    }
  };
  static Pool& pool() {
    static auto* const instance = new Pool;  // Other threads may outlive static destructors.
    return *instance;
  }

  CURL* easy = NewCurlHandle();
  CURLM* multi = curl_multi_init();
  std::array<char, CURL_ERROR_SIZE> error{};
  std::string origin;  // Of the last request: its scheme, host and port.
};

void HttpRequest::SetBody(std::string_view bytes) {
  if (bucket != nullptr) {  // A bucket with Object Lock takes nothing without a checksum.
    std::array<unsigned char, 16> md5{};
    NJ_CHECK(EVP_Digest(bytes.data(), bytes.size(), md5.data(), nullptr, EVP_md5(), nullptr) == 1);
    headers.push_back("Content-MD5: " + absl::Base64Escape(std::string(md5.begin(), md5.end())));
  }
  body_size = bytes.size();
  body = [bytes](uint64_t offset, std::span<char> buffer) {
    return bytes.copy(buffer.data(), buffer.size(), offset);
  };
}

HttpTransfer::HttpTransfer(HttpRequest request) : request_(std::move(request)) {
  handles_ = Handles::pool().Take(request_.url);
  if (request_.bucket != nullptr) aimed_ = request_.bucket->Aim(request_);
  Configure();
  if (aimed_.ok()) curl_multi_add_handle(handles_->multi, handles_->easy);
}

HttpTransfer::~HttpTransfer() {
  if (paused_) curl_easy_pause(handles_->easy, CURLPAUSE_CONT);
  int running = 0;
  if (!done_) curl_multi_perform(handles_->multi, &running);  // Finishing saves the connection.
  curl_multi_remove_handle(handles_->multi, handles_->easy);
  curl_easy_reset(handles_->easy);
  curl_slist_free_all(headers_);
  Handles::Pool& pool = Handles::pool();
  const std::lock_guard lock(pool.mutex);
  pool.idle.push_back(std::move(handles_));
}

void HttpTransfer::Configure() {
  const auto set = [this](CURLoption option, auto value) {
    curl_easy_setopt(handles_->easy, option, value);
  };
  ConfigureConnection(handles_->easy, WithLogin(request_.url), request_.ca_file);
  // In an S3 key, "." and ".." are plain names, and resolving them would reach another object.
  set(CURLOPT_PATH_AS_IS, request_.bucket != nullptr ? 1L : 0L);
  // libcurl silently repeats a request whose pooled connection closes without a reply.
  set(CURLOPT_FRESH_CONNECT, request_.only_once ? 1L : 0L);
  set(CURLOPT_BUFFERSIZE, kBufferBytes);
  set(CURLOPT_ERRORBUFFER, handles_->error.data());
  set(CURLOPT_FOLLOWLOCATION, request_.aws_keys.empty() ? 1L : 0L);
  set(CURLOPT_MAXREDIRS, 8L);
  for (const std::string& line : request_.headers) {
    headers_ = curl_slist_append(headers_, line.c_str());
  }
  set(CURLOPT_HTTPHEADER, headers_);
  set(CURLOPT_WRITEDATA, this);
  set(
      CURLOPT_WRITEFUNCTION, +[](char* data, size_t, size_t size, void* self) {
        return static_cast<HttpTransfer*>(self)->Receive({data, size});
      });
  set(CURLOPT_NOBODY, request_.method == "HEAD" ? 1L : 0L);
  if (request_.accepts_gzip && IsRead(request_) && request_.url.find('?') == std::string::npos) {
    // Unlike one of `headers`, this is not signed, so a front end may rewrite it.
    set(CURLOPT_ACCEPT_ENCODING, "gzip");
    set(CURLOPT_HTTP_CONTENT_DECODING, 0L);
  }
  if (IsRead(request_)) {
    // However slow a server is, its kernel accepts a connection at once.
    set(CURLOPT_CONNECTTIMEOUT, static_cast<long>(kFirstReadStall / 1s));
    return;
  }
  set(CURLOPT_CUSTOMREQUEST, request_.method.c_str());
  set(CURLOPT_HEADERDATA, this);
  set(
      CURLOPT_HEADERFUNCTION, +[](char*, size_t, size_t size, void* self) {
        // This one names another resource to read, and libcurl would send our write to it.
        return static_cast<HttpTransfer*>(self)->code() == 303 ? 0 : size;
      });
  if (!request_.body) return;
  set(CURLOPT_UPLOAD, 1L);
  set(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request_.body_size));
  set(CURLOPT_SEEKDATA, this);
  set(
      CURLOPT_SEEKFUNCTION, +[](void* self, curl_off_t offset, int) {  // After a redirect.
        static_cast<HttpTransfer*>(self)->sent_ = offset;
        return CURL_SEEKFUNC_OK;
      });
  set(CURLOPT_READDATA, this);
  set(
      CURLOPT_READFUNCTION, +[](char* data, size_t, size_t size, void* pointer) -> size_t {
        auto& self = *static_cast<HttpTransfer*>(pointer);
        const absl::StatusOr<size_t> count = self.request_.body(self.sent_, {data, size});
        self.body_failure_ = count.status();
        self.sent_ += count.value_or(0);
        // The first bytes only fill the socket's buffer.
        if (self.sent_ > kBufferBytes) NoteStorageProgress();
        return count.value_or(CURL_READFUNC_ABORT);
      });
}

size_t HttpTransfer::Receive(std::string_view bytes) {
  const size_t direct = target_.empty() ? 0 : bytes.copy(target_.data(), target_.size());
  target_ = target_.subspan(direct);
  spill_.append(bytes.substr(direct));
  received_ = true;
  // Otherwise libcurl drains the socket: megabytes, copied twice and out of cache.
  if (spill_.size() >= kMaxSpillBytes && !std::exchange(paused_, true)) {
    curl_easy_pause(handles_->easy, CURLPAUSE_RECV);
  }
  return bytes.size();
}

uint64_t HttpTransfer::BytesMoved() const {
  curl_off_t downloaded = 0;
  curl_easy_getinfo(handles_->easy, CURLINFO_SIZE_DOWNLOAD_T, &downloaded);
  return downloaded + sent_;
}

void HttpTransfer::Advance() {
  int count = 0;
  NJ_CHECK(curl_multi_perform(handles_->multi, &count) == CURLM_OK);
  if (const CURLMsg* message = curl_multi_info_read(handles_->multi, &count)) {
    done_ = true;
    result_ = message->data.result;
  }
  if (code() / 100 == 2 && (received_ || done_)) NoteStorageProgress();
}

bool HttpTransfer::Sleep(Duration longest) {
  const std::stop_token stop = StoppableStorage::Or(stop_);
  if (stop.stop_requested()) return false;
  const std::stop_callback wake(stop, [this] { curl_multi_wakeup(handles_->multi); });
  curl_multi_poll(handles_->multi, nullptr, 0, static_cast<int>(longest / 1ms), nullptr);
  return true;
}

bool HttpTransfer::AwaitResponse(Duration longest) {
  if (!aimed_.ok()) return true;
  Advance();
  return received_ || done_ || !Sleep(longest);
}

bool HttpTransfer::was_sent() const {
  long bytes = 0;
  curl_easy_getinfo(handles_->easy, CURLINFO_REQUEST_SIZE, &bytes);
  return bytes > 0;
}

// Only time spent here counts as a stall, as the caller may go long without reading.
absl::Status HttpTransfer::WaitForBody() {
  std::atomic<Time>& answered_slowly = LastAnswersTo(request_).slow;
  const Duration read_stall = IsRecent(answered_slowly) ? Backoff::kPatient : request_.read_stall;
  const Duration patience = IsRead(request_) ? read_stall : kWriteStall;
  Time moved_at = std::chrono::steady_clock::now();
  uint64_t moved = BytesMoved();
  received_ = !spill_.empty();
  if (std::exchange(paused_, false)) curl_easy_pause(handles_->easy, CURLPAUSE_CONT);
  while (!done_) {
    Advance();
    const Time now = std::chrono::steady_clock::now();
    if (received_ || done_) {
      if (IsRead(request_) && code() != 0 && now - moved_at > kFirstReadStall)
        answered_slowly = now;
      break;
    }
    if (BytesMoved() != moved) moved_at = now;
    moved = BytesMoved();
    if (now - moved_at > patience) {
      return absl::UnavailableError(request_.name + ": the server stopped responding");
    }
    if (!Sleep(1s)) return absl::CancelledError();
  }
  return received_ ? absl::OkStatus() : Outcome();
}

absl::Status HttpTransfer::Outcome() const {
  NJ_RETURN_IF_ERROR(body_failure_);
  if (result_ == CURLE_OK) return absl::OkStatus();
  const char* detail =
      handles_->error[0] != 0 ? handles_->error.data() : curl_easy_strerror(result_);
  return {CodeOf(result_), request_.name + ": " + detail};
}

absl::Status HttpTransfer::Refusal() {
  pugi::xml_document document;
  document.load_string(ReadAll(kMaxErrorBytes).value_or("").c_str());
  const pugi::xml_node error = document.child("Error");  // S3 explains itself.
  std::string message = absl::StrCat(request_.name, ": ", request_.method, " gave HTTP ", code());
  if (!error.empty()) {
    absl::StrAppend(&message, ", ", AsAscii(error.child_value("Code")), ": ",
                    AsAscii(error.child_value("Message")));
  }
  if (code() == 403 && request_.method == "HEAD" && request_.name.starts_with("s3://")) {
    message += ", as S3 also does for a missing object unless s3:ListBucket is granted";
  }
  std::string region = header("x-amz-bucket-region");
  if (region.empty()) region = error.child_value("Region");
  const bool misdirected = code() / 100 == 3 || code() == 400;
  if (request_.bucket != nullptr && misdirected && IsRegionName(region)) {
    absl::StrAppend(&message, "; the bucket is in the region ", region);
    if (region != request_.aws_region) {
      request_.bucket->MoveTo(region);
      return absl::UnavailableError(message);
    }
  }
  const std::string_view s3_code = error.child_value("Code");
  if (request_.bucket != nullptr && s3_code == "RequestTimeTooSkewed") {
    request_.bucket->SetTime(header("Date"));
  }
  absl::Status refusal(CodeOf(code(), s3_code), message);
  const bool doubts_keys = request_.bucket != nullptr && (code() == 400 || code() == 403);
  return doubts_keys ? request_.bucket->Reconsider(request_, std::move(refusal)) : refusal;
}

absl::Status HttpTransfer::Start() {
  NJ_RETURN_IF_ERROR(aimed_);
  const absl::Status status = WaitForBody();
  if (code() >= 400 || code() == 303) return Refusal();
  NJ_RETURN_IF_ERROR(status);
  // Google's storage unpacks an object that has Content-Encoding: gzip, and ignores the range,
  // unless gzip is asked for. Other servers may take that question as a reason to compress.
  if (request_.bucket != nullptr && !request_.accepts_gzip &&
      header("x-goog-stored-content-encoding") == "gzip") {
    request_.bucket->AcceptGzip();
    return absl::UnavailableError(request_.name + ": the server unpacked it");
  }
  // 202 only promises to try, and WebDAV's 207 lists what failed.
  return code() / 100 == 2 && code() != 202 && code() != 207 ? absl::OkStatus() : Refusal();
}

absl::StatusOr<size_t> HttpTransfer::Read(std::span<char> buffer) {
  if (spill_taken_ < spill_.size()) {
    const size_t count = spill_.copy(buffer.data(), buffer.size(), spill_taken_);
    spill_taken_ += count;
    return count;
  }
  spill_.clear();
  spill_taken_ = 0;
  target_ = buffer;
  const absl::Status status = WaitForBody();
  const size_t count = buffer.size() - std::exchange(target_, {}).size();
  NJ_RETURN_IF_ERROR(status);
  return count;
}

absl::StatusOr<std::string> HttpTransfer::ReadAll(size_t limit) {
  std::string body;
  std::array<char, 16 << 10> block{};
  while (body.size() <= limit) {
    NJ_ASSIGN_OR_RETURN(const size_t count, Read(block));
    if (count == 0) return body;
    body.append(block.data(), count);
  }
  return absl::InvalidArgumentError(request_.name + ": the server's response is too large");
}

long HttpTransfer::code() const {
  long code = 0;
  curl_easy_getinfo(handles_->easy, CURLINFO_RESPONSE_CODE, &code);
  return code;
}

std::string HttpTransfer::header(const char* name) const {
  curl_header* found = nullptr;
  return curl_easy_header(handles_->easy, name, 0, CURLH_HEADER, -1, &found) == CURLHE_OK
             ? found->value
             : "";
}

std::string HttpTransfer::final_url() const {
  const char* url = "";
  curl_easy_getinfo(handles_->easy, CURLINFO_EFFECTIVE_URL, &url);
  return WithoutLogin(url);
}

bool Backoff::Retry(const absl::Status& status, Duration patience,
                    const std::stop_token& own_stop) {
  if (counts_tries_) {
    const Duration took = Time::clock::now() - try_began_;
    tried_ += std::min(took, read_stall());
    if (took >= read_stall() && stalls_ + 1 < kReadStalls.size()) ++stalls_;
  }
  if (!IsTransient(status) || slept_ >= patience || slept_ + tried_ >= kPatient) return false;
  const std::stop_token stop = StoppableStorage::Or(own_stop);
  longest_ = std::min<Duration>(2 * longest_, 5s);
  std::random_device random;
  const auto pause = std::chrono::duration_cast<Duration>(
      longest_ * std::uniform_real_distribution(0.5, 1.0)(random));
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, pause, [] { return false; });
  slept_ += pause;
  try_began_ = Time::clock::now();
  return !stop.stop_requested();
}

void WaitForKnownHosts() { waits_for_known_hosts = true; }

absl::StatusOr<HttpResponse> Fetch(const HttpRequest& request,
                                   const std::function<absl::Status(const HttpResponse&)>& check) {
  // A server that has answered lately, if only with 503, is at the right address.
  std::atomic<Time>& answered = LastAnswersTo(request).any;
  bool patient = !IsRead(request) || (waits_for_known_hosts && IsRecent(answered));
  for (Backoff backoff(/*counts_tries=*/IsRead(request));;) {
    absl::StatusOr<HttpResponse> response;
    bool is_unexplained = false;
    {
      HttpRequest this_try = request;
      this_try.read_stall = backoff.read_stall();
      HttpTransfer transfer(std::move(this_try));
      response = FetchOnce(request, transfer);
      is_unexplained = IsUnexplained(request, transfer.code()) && !IsTransient(response.status());
      if (transfer.code() != 0) {
        patient = true;
        answered = Time::clock::now();
      }
    }
    if (is_unexplained && !request.only_once) {
      // If the GET works, the refusal has passed, or else a proxy refuses every HEAD.
      const absl::Status cause = ExplainHead(request);
      if (cause.ok() ? backoff.Retry(absl::UnavailableError(""), Backoff::kBrief)
                     : backoff.Retry(cause, Backoff::kPatient))
        continue;
      if (IsTransient(cause)) return cause;
    }
    if (response.ok() && check) {
      if (absl::Status failure = check(*response); !failure.ok()) response = std::move(failure);
    }
    if (request.only_once ||
        !backoff.Retry(response.status(), patient ? Backoff::kPatient : Backoff::kBrief)) {
      return response;
    }
  }
}

std::string VersionOfETag(std::string_view etag) {
  std::string version = AsAscii(etag);
  std::erase(version, '"');  // Servers differ on quoting it in listings.
  return version;
}

std::string VersionOf(const HttpTransfer& transfer) {
  const std::string etag = transfer.header("ETag");
  return etag.empty() ? AsAscii(transfer.header("Last-Modified")) : VersionOfETag(etag);
}

}  // namespace nightjar
