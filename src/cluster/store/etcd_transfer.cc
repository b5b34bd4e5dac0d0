#include "cluster/store/etcd_transfer.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>

#include "cluster/store/etcd_json.h"

namespace nightjar {
namespace {

using nlohmann::json;

// A connection is given up when the member's machine is silent, which a busy process does not
// cause.
constexpr std::chrono::seconds kMachineSilence = 5s;

constexpr char kEtcdIsFull[] =
    "it has reached its quota and takes no writes. Run etcdctl compact REVISION with the revision "
    "that etcdctl endpoint status -w json gives, etcdctl defrag --cluster "
    "and etcdctl alarm disarm, and start etcd with --auto-compaction-retention=1h";
constexpr char kNotEtcd[] = "the answer is not from the client port of etcd 3.4 or later";
constexpr char kNoGateway[] =
    "this port does not serve etcd's JSON gateway. Name a port of --listen-client-http-urls if "
    "etcd "
    "has that option, or else of --listen-client-urls, and leave --enable-grpc-gateway on (in a "
    "--config-file it is off unless set)";

size_t AppendTo(char* bytes, size_t /*one*/, size_t size, void* text) {
  static_cast<std::string*>(text)->append(bytes, size);
  return size;
}

// A watch sends a line for each message, and never ends. This breaks it off after its reply.
size_t AppendToWatch(char* bytes, size_t /*one*/, size_t size, void* place) {
  std::string& text = static_cast<std::string*>(place)->append(bytes, size);
  for (size_t end = 0; (end = text.find('\n')) != text.npos; text.erase(0, end + 1)) {
    const std::string line = text.substr(0, end);
    if (absl::StrContains(line, "\"created\"") && !absl::StrContains(line, "\"canceled\""))
      continue;
    text = line;
    return 0;
  }
  return size;
}

json ParseEtcdMetrics(const std::string& text) {
  json metrics = json::object();
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const std::pair<std::string, std::string> words = absl::StrSplit(line, ' ');
    if (double value = 0; absl::SimpleAtod(words.second, &value)) metrics[words.first] = value;
  }
  return metrics;
}

// Also sees the repeat that libcurl makes by itself when a reused connection turns out dead.
int CountSend(void* sends, char* /*peer*/, char* /*local*/, int /*peer_port*/, int /*local_port*/) {
  ++*static_cast<int*>(sends);
  return CURL_PREREQFUNC_OK;
}

int LimitSilence(void* /*unused*/, curl_socket_t socket, curlsocktype /*purpose*/) {
  const unsigned millis = kMachineSilence / 1ms;
  setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &millis, sizeof millis);
  return CURL_SOCKOPT_OK;
}

// A proxy may answer in JSON of its own, and the library throws on a field of another type.
bool HasEtcdShape(const json& message) {
  if (!message.is_object()) return false;
  for (auto field = message.begin(); field != message.end(); ++field) {
    const auto is = [&](std::initializer_list<std::string_view> names) {
      return std::ranges::find(names, field.key()) != names.end();
    };
    bool fits = true;
    if (is({"header", "kv", "response_range"})) {
      fits = HasEtcdShape(*field);
    } else if (is({"kvs", "responses", "leases", "events"})) {
      fits = field->is_array() && std::all_of(field->begin(), field->end(), HasEtcdShape);
    } else if (is({"key", "value", "version", "revision", "mod_revision", "create_revision",
                   "compact_revision", "ID", "TTL", "grantedTTL", "dbSizeInUse", "token"})) {
      fits = field->is_string();
    } else if (is({"succeeded"})) {
      fits = field->is_boolean();
    }
    if (!fits) return false;
  }
  return true;
}

// etcd reports gRPC codes, which Abseil's mirror. Unauthenticated asks for a new token.
absl::Status RefusalIn(const json& reply, const std::string& text, long http_code) {
  std::string message = EtcdText(reply, "message");
  if (message.empty()) message = text;
  const auto says = [&](const char* words) { return absl::StrContains(message, words); };
  if (says("database space exceeded")) return absl::ResourceExhaustedError(kEtcdIsFull);
  if (says("lease already exists")) return absl::AlreadyExistsError(message);
  if (says("authentication failed")) return absl::PermissionDeniedError(message);
  if (says("user name is empty") || says("revision of auth store is old")) {
    return absl::UnauthenticatedError(message);
  }
  // etcd sends none of these with a 429 or a 5xx, so there the number is a proxy's own.
  const auto code = reply.find(reply.contains("code") ? "code" : "grpc_code");
  if (code != reply.end() && http_code != 429 && http_code < 500) {
    using enum absl::StatusCode;
    for (const auto lasting :
         {kInvalidArgument, kOutOfRange, kPermissionDenied, kUnauthenticated}) {
      if (*code == static_cast<int>(lasting)) return {lasting, message};
    }
  }
  return absl::UnavailableError(message);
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
  // A port that serves only gRPC answers in HTTP/2.
  if (result == CURLE_UNSUPPORTED_PROTOCOL) return absl::PermissionDeniedError(kNoGateway);
  if (absl::StrContains(detail, "wrong version number")) {
    return refusal("This port speaks no TLS: use etcd://");
  }
  return absl::UnavailableError(curl_easy_strerror(result));
}

}  // namespace

EtcdTransfer::EtcdTransfer(CURLM* multi, const pb::StoreAccess& files, const std::string& url,
                           const std::string& body, const std::string& token,
                           const std::string& header, Duration life)
    : multi(multi),
      url(url),
      token(token),
      // libcurl leaves out a header that has no value.
      headers(curl_slist_append(curl_slist_append(nullptr, ("Authorization: " + token).c_str()),
                                header.c_str()),
              curl_slist_free_all) {
  CURL* curl = handle.get();
  NJ_CHECK(curl != nullptr);
  curl_easy_setopt(curl, CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(curl, CURLOPT_COPYPOSTFIELDS, body.c_str());
  curl_easy_setopt(curl, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_NOPROXY, "*");
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, static_cast<long>(life / 1ms));
  curl_easy_setopt(curl, CURLOPT_SOCKOPTFUNCTION, LimitSilence);
  curl_easy_setopt(curl, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(curl, CURLOPT_TCP_KEEPIDLE, static_cast<long>(kMachineSilence.count()));
  curl_easy_setopt(curl, CURLOPT_TCP_KEEPINTVL, static_cast<long>(kMachineSilence.count()));
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION,
                   url.ends_with(kEtcdWatch) ? AppendToWatch : AppendTo);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &text);
  curl_easy_setopt(curl, CURLOPT_PREREQFUNCTION, CountSend);
  curl_easy_setopt(curl, CURLOPT_PREREQDATA, &sends);
  curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, detail.data());
  if (!files.ca().empty()) {
    curl_easy_setopt(curl, CURLOPT_CAINFO, files.ca().c_str());
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);  // The system's authorities do not count.
    curl_easy_setopt(curl, CURLOPT_CA_CACHE_TIMEOUT, 0L);
  }
  if (!files.cert().empty()) curl_easy_setopt(curl, CURLOPT_SSLCERT, files.cert().c_str());
  if (!files.key().empty()) curl_easy_setopt(curl, CURLOPT_SSLKEY, files.key().c_str());
  curl_multi_add_handle(multi, curl);
}

absl::StatusOr<json> EtcdTransfer::Reply(CURLcode code) const {
  const bool ended_watch = code == CURLE_WRITE_ERROR && url.ends_with(kEtcdWatch);
  if (code != CURLE_OK && !ended_watch) return TransportError(code, detail.data());
  if (url.ends_with(kEtcdMetrics)) return ParseEtcdMetrics(text);
  long http_code = 0;
  curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &http_code);
  return ParseEtcdReply(text, http_code);
}

Duration EtcdTransfer::AnsweredIn() const {
  curl_off_t sent = 0, ended = 0;
  curl_easy_getinfo(handle.get(), CURLINFO_PRETRANSFER_TIME_T, &sent);
  curl_easy_getinfo(handle.get(), CURLINFO_TOTAL_TIME_T, &ended);
  return std::max<curl_off_t>(ended - sent, 1) * 1us;
}

absl::StatusOr<json> ParseEtcdReply(const std::string& text, long http_code) {
  json reply = json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!reply.is_object()) {
    if (absl::StrContains(text, "CommonName")) {
      return absl::PermissionDeniedError(
          "with users switched on, its gateway refuses a client certificate that has a common "
          "name. Issue one without, and log in with a password");
    }
    if (absl::StrContains(text, "404 page")) return absl::PermissionDeniedError(kNoGateway);
    return absl::UnavailableError(kNotEtcd);
  }
  for (const char* wrapper : {"result", "error"}) {  // A stream of one reply.
    if (reply.contains(wrapper) && reply[wrapper].is_object())
      reply = json(std::move(reply[wrapper]));
  }
  if (!reply.contains("header")) return RefusalIn(reply, text, http_code);
  if (http_code != 200 || !HasEtcdShape(reply)) return absl::UnavailableError(kNotEtcd);
  return reply;
}

bool EtcdDenied(const absl::Status& status) {
  return absl::StrContains(status.message(), "permission denied");
}

}  // namespace nightjar
