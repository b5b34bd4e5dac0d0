#include "store/etcd_gateway.h"

#include <absl/random/random.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <curl/curl.h>

#include <array>
#include <thread>

#include "os/files.h"

namespace nightjar {
namespace {

using nlohmann::json;

// Long enough for etcd to elect a new leader, with its default timeouts.
constexpr auto kCallLimit = 6s;
// Doubles after each round of the members, in case etcd is slow rather than gone.
constexpr std::chrono::milliseconds kFirstTryLimit = 700ms;
// A stream that a firewall has dropped looks like one without news.
constexpr std::chrono::seconds kStreamLife = 5min;

size_t AppendTo(char* bytes, size_t /*one*/, size_t size, void* text) {
  static_cast<std::string*>(text)->append(bytes, size);
  return size;
}

// Also sees the repeat that libcurl makes by itself when a reused connection turns out dead.
int CountSend(void* sends, char* /*peer*/, char* /*local*/, int /*peer_port*/, int /*local_port*/) {
  ++*static_cast<int*>(sends);
  return CURL_PREREQFUNC_OK;
}

// etcd reports gRPC codes, which Abseil's mirror. Unauthenticated asks for a new token.
absl::Status RefusalIn(const json& reply) {
  const auto code = static_cast<absl::StatusCode>(reply.value("code", reply.value("grpc_code", 2)));
  const std::string message = reply.value("message", reply.dump());
  const auto says = [&](const char* words) { return absl::StrContains(message, words); };
  if (says("database space exceeded")) return absl::UnavailableError(kEtcdIsFull);
  if (says("lease already exists")) return absl::AlreadyExistsError(message);
  if (says("authentication failed")) return absl::PermissionDeniedError(message);
  if (says("user name is empty") || says("revision of auth store is old")) {
    return absl::UnauthenticatedError(message);
  }
  const bool lasting =
      code == absl::StatusCode::kInvalidArgument || code == absl::StatusCode::kOutOfRange ||
      code == absl::StatusCode::kPermissionDenied || code == absl::StatusCode::kUnauthenticated;
  return {lasting ? code : absl::StatusCode::kUnavailable, message};
}

absl::Status TransportError(CURLcode result, const std::string& detail) {
  const auto refusal = [&](const char* advice) {
    return absl::PermissionDeniedError(absl::StrCat(detail, ". ", advice));
  };
  if (result == CURLE_PEER_FAILED_VERIFICATION || result == CURLE_SSL_CACERT_BADFILE) {
    return refusal("Check --store-ca, and that etcd's certificate names this host");
  }
  if (result == CURLE_SSL_CERTPROBLEM || absl::StrContains(detail, " alert ")) {
    return refusal("Check --store-cert and --store-key");
  }
  if (absl::StrContains(detail, "wrong version number")) {
    return refusal("This port speaks no TLS: use etcd://");
  }
  return absl::UnavailableError(curl_easy_strerror(result));
}

absl::StatusOr<json> ParseReply(const std::string& text) {
  json reply = json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!reply.is_object()) {
    if (absl::StrContains(text, "CommonName")) {
      return absl::PermissionDeniedError(
          "with users switched on, its gateway refuses a client certificate that has a common "
          "name. Issue one without, and log in with a password");
    }
    return absl::UnavailableError("the answer is not from the client port of etcd 3.4 or later");
  }
  for (const char* wrapper : {"result", "error"}) {  // A stream of one reply.
    if (reply.contains(wrapper) && reply[wrapper].is_object()) reply = json(reply[wrapper]);
  }
  if (!reply.contains("header")) return RefusalIn(reply);
  return reply;
}

std::string PercentDecoded(const std::string& text) {
  int size = 0;
  const std::unique_ptr<char, decltype(&curl_free)> plain(
      curl_easy_unescape(nullptr, text.c_str(), 0, &size), curl_free);
  return {plain.get(), static_cast<size_t>(size)};
}

}  // namespace

EtcdGateway::EtcdGateway(EtcdAddress address)
    : address_(std::move(address)),
      preferred_(absl::Uniform<size_t>(absl::BitGen(), 0, address_.members.size())) {}

EtcdGateway::~EtcdGateway() {
  for (CURL* handle : idle_handles_) curl_easy_cleanup(handle);
}

absl::StatusOr<EtcdGateway::Reply> EtcdGateway::Call(const char* method, const json& request) {
  const std::vector<std::string>& members = address_.members;
  const std::string body = request.dump();
  const Time deadline = std::chrono::steady_clock::now() + kCallLimit;
  const size_t first = preferred_;
  Try attempt{.limit = kFirstTryLimit};
  absl::Status refusal;
  for (size_t tries = 0;; ++tries) {
    const size_t member = (first + tries) % members.size();
    attempt.base_url = BaseUrl(member);
    auto reply = PostAsUser(method, body, attempt);
    if (reply.ok()) {
      preferred_ = member;
      accepted_ = true;
      return Reply{*std::move(reply), attempt.sends > 1};
    }
    absl::Status error(reply.status().code(),
                       absl::StrCat("etcd at ", members[member], ": ", reply.status().message()));
    if (absl::IsPermissionDenied(error)) {
      refusal = error;  // Perhaps only this member's certificate is wrong.
    } else if (!absl::IsUnavailable(error) || std::chrono::steady_clock::now() >= deadline) {
      return error;
    }
    if ((tries + 1) % members.size() != 0) continue;
    if (!refusal.ok()) return accepted_ ? absl::UnavailableError(refusal.message()) : refusal;
    std::this_thread::sleep_for(200ms);
    attempt.limit = std::min(2 * attempt.limit, 4 * kFirstTryLimit);
  }
}

void EtcdGateway::Stream(const char* method, const json& request,
                         const std::function<bool(json)>& on_reply, const std::stop_token& stop) {
  const size_t member = preferred_;
  const std::string token = (std::lock_guard(mutex_), token_);
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
      curl_slist_append(curl_slist_append(nullptr, ("Authorization: " + token).c_str()),
                        "Grpc-Metadata-Hasleader: true"),  // Or a cut-off member would keep it.
      curl_slist_free_all);
  const std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi(curl_multi_init(),
                                                                    curl_multi_cleanup);
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(NewHandle(), curl_easy_cleanup);
  std::string text;
  int sends = 0;
  curl_easy_setopt(handle.get(), CURLOPT_URL, (BaseUrl(member) + method).c_str());
  curl_easy_setopt(handle.get(), CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle.get(), CURLOPT_COPYPOSTFIELDS, request.dump().c_str());
  curl_easy_setopt(handle.get(), CURLOPT_TIMEOUT, static_cast<long>(kStreamLife.count()));
  curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &text);
  curl_easy_setopt(handle.get(), CURLOPT_PREREQDATA, &sends);
  curl_multi_add_handle(multi.get(), handle.get());
  const std::stop_callback wake(stop, [&] { curl_multi_wakeup(multi.get()); });
  for (int running = 1; running > 0 && preferred_ == member && !stop.stop_requested();) {
    curl_multi_poll(multi.get(), nullptr, 0, 1000, nullptr);
    curl_multi_perform(multi.get(), &running);
    for (size_t end; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
      absl::StatusOr<json> reply = ParseReply(text.substr(0, end));
      if (!reply.ok() || !on_reply(*std::move(reply))) return;
    }
  }
}

std::string EtcdGateway::BaseUrl(size_t member) const {
  return absl::StrCat(address_.tls ? "https://" : "http://", address_.members[member], "/v3/");
}

// Logs in only when etcd asks: at first, and whenever the token has expired.
absl::StatusOr<json> EtcdGateway::PostAsUser(const char* method, const std::string& body,
                                             Try& attempt) {
  std::string token = (std::lock_guard(mutex_), token_);
  absl::StatusOr<json> reply = Post(method, body, token, attempt);
  const bool has_login = !(address_.escaped_login + address_.files.login()).empty();
  // Without a token, etcd takes a client for the common name of its own gateway's certificate.
  const bool unknown = has_login && token.empty() && absl::IsPermissionDenied(reply.status());
  if (!unknown && !absl::IsUnauthenticated(reply.status())) return reply;
  if (!has_login) {
    return absl::PermissionDeniedError("it needs a user and a password: give --store-login");
  }
  NJ_ASSIGN_OR_RETURN(token, LogIn(attempt));
  --attempt.sends;  // That one had no effect.
  reply = Post(method, body, token, attempt);
  // Another member may not have heard of the token yet.
  if (absl::IsUnauthenticated(reply.status()))
    return absl::UnavailableError(reply.status().message());
  return reply;
}

absl::StatusOr<std::string> EtcdGateway::LogIn(Try attempt) {
  std::string login = PercentDecoded(address_.escaped_login);
  if (login.empty()) {
    const absl::StatusOr<std::string> text = ReadWord(address_.files.login());
    if (!text.ok()) return absl::PermissionDeniedError(text.status().message());
    login = *text;
  }
  const std::pair<std::string, std::string> parts = absl::StrSplit(login, absl::MaxSplits(':', 1));
  const json request{{"name", parts.first}, {"password", parts.second}};
  attempt.limit = kCallLimit;  // etcd hashes passwords slowly, and a repeat would add to its load.
  NJ_ASSIGN_OR_RETURN(
      const json reply,
      Post("auth/authenticate", request.dump(-1, ' ', false, json::error_handler_t::replace), "",
           attempt));
  const std::lock_guard lock(mutex_);
  return token_ = reply.value("token", "");
}

absl::StatusOr<json> EtcdGateway::Post(const char* method, const std::string& body,
                                       const std::string& token, Try& attempt) {
  CURL* handle = TakeHandle();
  std::string text;
  std::array<char, CURL_ERROR_SIZE> detail{};
  // libcurl leaves out a header that has no value.
  curl_slist* headers = curl_slist_append(nullptr, ("Authorization: " + token).c_str());
  curl_easy_setopt(handle, CURLOPT_URL, (attempt.base_url + method).c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(handle, CURLOPT_POSTFIELDS, body.c_str());
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, static_cast<long>(attempt.limit.count()));
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &text);
  curl_easy_setopt(handle, CURLOPT_PREREQDATA, &attempt.sends);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, detail.data());
  const CURLcode result = curl_easy_perform(handle);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, nullptr);
  curl_slist_free_all(headers);
  {
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(handle);
  }
  if (result == CURLE_OK) return ParseReply(text);
  if (!address_.tls && !accepted_ && (result == CURLE_GOT_NOTHING || result == CURLE_RECV_ERROR)) {
    return absl::UnavailableError("it hung up. If it speaks TLS, use etcds://");
  }
  // In TLS 1.3 a client may be writing by the time that its certificate is refused, and never read
  // why.
  if (address_.tls && !accepted_ && (result == CURLE_SEND_ERROR || result == CURLE_RECV_ERROR)) {
    return absl::PermissionDeniedError("it hung up. Check --store-cert and --store-key");
  }
  return TransportError(result, detail.data());
}

CURL* EtcdGateway::TakeHandle() {
  const std::lock_guard lock(mutex_);
  if (idle_handles_.empty()) return NewHandle();
  CURL* handle = idle_handles_.back();
  idle_handles_.pop_back();
  return handle;
}

CURL* EtcdGateway::NewHandle() const {
  CURL* handle = curl_easy_init();
  NJ_CHECK(handle != nullptr);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_NOPROXY, "*");
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, AppendTo);
  curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, CountSend);
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  const pb::StoreAccess& files = address_.files;
  if (!files.ca().empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, files.ca().c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);  // The system's authorities do not count.
    curl_easy_setopt(handle, CURLOPT_CA_CACHE_TIMEOUT, 0L);
  }
  if (!files.cert().empty()) curl_easy_setopt(handle, CURLOPT_SSLCERT, files.cert().c_str());
  if (!files.key().empty()) curl_easy_setopt(handle, CURLOPT_SSLKEY, files.key().c_str());
  return handle;
}

}  // namespace nightjar
