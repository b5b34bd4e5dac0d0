#include "store/etcd_gateway.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <curl/curl.h>

#include <thread>

namespace nightjar {
namespace {

using nlohmann::json;

// Long enough for etcd to elect a new leader, with its default timeouts.
constexpr auto kCallLimit = 6s;
// Doubles after each round of the members, in case etcd is slow rather than gone.
constexpr std::chrono::milliseconds kFirstTryLimit = 700ms;

size_t AppendTo(char* bytes, size_t /*one*/, size_t size, void* text) {
  static_cast<std::string*>(text)->append(bytes, size);
  return size;
}

// Also sees the repeat that libcurl makes by itself when a reused connection turns out dead.
int CountSend(void* sends, char* /*peer*/, char* /*local*/, int /*peer_port*/, int /*local_port*/) {
  ++*static_cast<int*>(sends);
  return CURL_PREREQFUNC_OK;
}

// etcd reports gRPC codes, which Abseil's mirror.
absl::Status RefusalIn(const json& reply) {
  const auto code = static_cast<absl::StatusCode>(reply.value("code", 2));
  const std::string message = reply.value("message", reply.dump());
  if (absl::StrContains(message, "database space exceeded")) {
    return absl::UnavailableError(kEtcdIsFull);
  }
  const bool lasting =
      code == absl::StatusCode::kInvalidArgument || code == absl::StatusCode::kOutOfRange ||
      code == absl::StatusCode::kPermissionDenied || code == absl::StatusCode::kUnauthenticated;
  return {lasting ? code : absl::StatusCode::kUnavailable, message};
}

}  // namespace

EtcdGateway::EtcdGateway(std::vector<std::string> members) : members_(std::move(members)) {}

EtcdGateway::~EtcdGateway() {
  for (CURL* handle : idle_handles_) curl_easy_cleanup(handle);
}

absl::StatusOr<EtcdGateway::Reply> EtcdGateway::Call(const char* method, const json& request) {
  const std::string body = request.dump();
  const Time deadline = std::chrono::steady_clock::now() + kCallLimit;
  const size_t first = preferred_;
  auto limit = kFirstTryLimit;
  int sends = 0;
  for (size_t tries = 0;; ++tries) {
    const size_t member = (first + tries) % members_.size();
    auto reply =
        Post(absl::StrCat("http://", members_[member], "/v3/", method), body, limit, sends);
    if (reply.ok()) {
      preferred_ = member;
      return Reply{*std::move(reply), sends > 1};
    }
    if (!absl::IsUnavailable(reply.status()) || std::chrono::steady_clock::now() >= deadline) {
      return absl::Status(reply.status().code(), absl::StrCat("etcd at ", members_[member], ": ",
                                                              reply.status().message()));
    }
    if ((tries + 1) % members_.size() == 0) {
      std::this_thread::sleep_for(200ms);
      limit = std::min(2 * limit, 4 * kFirstTryLimit);
    }
  }
}

absl::StatusOr<json> EtcdGateway::Post(const std::string& url, const std::string& body,
                                       std::chrono::milliseconds limit, int& sends) {
  CURL* handle = TakeHandle();
  std::string text;
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_POSTFIELDS, body.c_str());
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, static_cast<long>(limit.count()));
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &text);
  curl_easy_setopt(handle, CURLOPT_PREREQDATA, &sends);
  const CURLcode result = curl_easy_perform(handle);
  {
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(handle);
  }
  if (result != CURLE_OK) return absl::UnavailableError(curl_easy_strerror(result));

  json reply = json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!reply.is_object()) {
    return absl::UnavailableError("the answer is not from the client port of etcd 3.4 or later");
  }
  if (reply.contains("result")) reply = json(reply["result"]);  // A stream of one reply.
  if (!reply.contains("header")) return RefusalIn(reply);
  return reply;
}

CURL* EtcdGateway::TakeHandle() {
  const std::lock_guard lock(mutex_);
  if (!idle_handles_.empty()) {
    CURL* handle = idle_handles_.back();
    idle_handles_.pop_back();
    return handle;
  }
  CURL* handle = curl_easy_init();
  NJ_CHECK(handle != nullptr);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_NOPROXY, "*");
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, AppendTo);
  curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, CountSend);
  return handle;
}

}  // namespace nightjar
