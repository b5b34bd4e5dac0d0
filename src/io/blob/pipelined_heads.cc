#include "io/blob/pipelined_heads.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <poll.h>

#include <map>

#include "base/percent.h"
#include "io/blob/remote_backend.h"
#include "io/os/logins.h"

namespace nightjar {
namespace {

constexpr size_t kFewestFiles = 64;
constexpr size_t kHeadsAtOnce =
    100;  // Apache closes a connection after so many, as nginx once did.
constexpr size_t kMostOfAConnection = 500;
constexpr size_t kMostResponseBytes = 64 << 10;
constexpr Duration kLongestSilence = 2s;

struct Question {
  size_t index;
  std::string_view url;

  std::string_view path() const { return url.substr(url.find('/', url.find("//") + 2)); }
};

struct Origin {
  std::vector<Question> questions;
  std::atomic<bool> has_failed = false;  // It is not tried again.
};

// Whether the URL names a file, in just the words that libcurl would send.
bool IsPlainFileUrl(std::string_view url) {
  if (!IsWebUrl(url)) return false;
  const size_t path = url.find('/', url.find("//") + 2);
  const std::string_view bare = url.substr(0, url.find('?'));
  const auto is_plain = [](char mark) { return mark > ' ' && mark < 0x7f && mark != '#'; };
  return path < bare.size() && !bare.ends_with('/') && bare.find("/.") == bare.npos &&
         std::ranges::all_of(url, is_plain);
}

bool MayUseProxy() {
  return std::ranges::any_of(std::array{"http_proxy", "all_proxy", "ALL_PROXY"},
                             [](const char* name) { return !Environment(name).empty(); });
}

// The size and version in the head of a response, if its status is 200.
std::optional<BlobInfo> ParseHead(const std::string& head) {
  BlobInfo blob;
  bool has_size = false;
  absl::string_view etag;
  absl::string_view modified;
  for (const absl::string_view line : absl::StrSplit(head, "\r\n")) {
    const size_t colon = line.find(':');
    if (colon == line.npos) continue;
    const absl::string_view name = line.substr(0, colon);
    const absl::string_view value = absl::StripAsciiWhitespace(line.substr(colon + 1));
    if (absl::EqualsIgnoreCase(name, "Content-Length")) {
      has_size = absl::SimpleAtoi(value, &blob.size);
    } else if (etag.empty() && absl::EqualsIgnoreCase(name, "ETag")) {
      etag = value;
    } else if (modified.empty() && absl::EqualsIgnoreCase(name, "Last-Modified")) {
      modified = value;
    }
  }
  blob.version = VersionOfETag(std::string(etag.empty() ? modified : etag));
  return head.starts_with("HTTP/1.1 200") && has_size ? std::optional(blob) : std::nullopt;
}

// libcurl connects, and encrypts, but can no longer pipeline.
class Pipeline {
 public:
  // `origin` is a scheme and a host, with any login.
  explicit Pipeline(const std::string& origin) {
    const std::string authority = origin.substr(origin.find("//") + 2);
    const size_t host = authority.rfind('@') + 1;
    headers_ = absl::StrCat(" HTTP/1.1\r\nHost: ", authority.substr(host), "\r\nAccept: */*\r\n");
    if (host > 0) {
      std::string login = authority.substr(0, host - 1);
      if (!absl::StrContains(login, ':')) login += ':';
      absl::StrAppend(&headers_, "Authorization: Basic ", absl::Base64Escape(PercentDecoded(login)),
                      "\r\n");
    }
    ConfigureConnection(easy_.get(), origin, Environment("SSL_CERT_FILE"));
    curl_easy_setopt(easy_.get(), CURLOPT_CONNECT_ONLY, 1L);
    curl_easy_setopt(easy_.get(), CURLOPT_CONNECTTIMEOUT, static_cast<long>(kLongestSilence / 1s));
    if (curl_easy_perform(easy_.get()) != CURLE_OK) return;
    curl_easy_getinfo(easy_.get(), CURLINFO_ACTIVESOCKET, &socket_);
  }

  // Responses do not say which request they answer, and some servers drop requests that come early.
  // So they count only if each request has got one, and none was found malformed. False otherwise.
  bool Ask(std::span<const Question> questions, std::span<std::optional<BlobInfo>> answers) {
    std::string requests;
    for (const Question& question : questions) {
      requests.append("HEAD ").append(question.path()).append(headers_).append("\r\n");
    }
    if (socket_ == CURL_SOCKET_BAD || !Send(requests)) return false;
    std::vector<std::optional<BlobInfo>> blobs;
    while (blobs.size() < questions.size()) {
      const std::optional<std::string> head = ReceiveHead();
      if (!head || !head->starts_with("HTTP/1.1 ") || head->starts_with("HTTP/1.1 1") ||
          head->starts_with("HTTP/1.1 400")) {
        return false;
      }
      blobs.push_back(ParseHead(*head));
    }
    if (taken_ != received_.size()) return false;
    for (size_t i = 0; i < questions.size(); ++i) {
      if (blobs[i]) blobs[i]->url = questions[i].url;
      answers[questions[i].index] = std::move(blobs[i]);
    }
    return true;
  }

 private:
  bool Await(short events) const {
    constexpr Duration kLookForStop = 100ms;
    pollfd wanted{.fd = socket_, .events = events};
    for (Duration waited{}; waited < kLongestSilence; waited += kLookForStop) {
      if (StoppableStorage::Or({}).stop_requested()) return false;
      if (poll(&wanted, 1, kLookForStop / 1ms) > 0) return true;
    }
    return false;
  }

  bool Send(std::string_view bytes) {
    while (!bytes.empty()) {
      size_t sent = 0;
      const CURLcode result = curl_easy_send(easy_.get(), bytes.data(), bytes.size(), &sent);
      if (result != CURLE_OK && (result != CURLE_AGAIN || !Await(POLLOUT))) return false;
      bytes.remove_prefix(sent);
    }
    return true;
  }

  std::optional<std::string> ReceiveHead() {
    constexpr std::string_view kEnd = "\r\n\r\n";
    size_t end = 0;
    while ((end = received_.find(kEnd, taken_)) == std::string::npos) {
      received_.erase(0, std::exchange(taken_, 0));
      if (received_.size() > kMostResponseBytes) return std::nullopt;
      std::array<char, 32 << 10> block;  // NOLINT(*-member-init)
      size_t count = 0;
      const CURLcode result = curl_easy_recv(easy_.get(), block.data(), block.size(), &count);
      if (result == CURLE_AGAIN && Await(POLLIN)) continue;
      if (result != CURLE_OK || count == 0) return std::nullopt;
      received_.append(block.data(), count);
      NoteStorageProgress();
    }
    const size_t begin = std::exchange(taken_, end + kEnd.size());
    return received_.substr(begin, end - begin);
  }

  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> easy_{NewCurlHandle(),
                                                                  &curl_easy_cleanup};
  curl_socket_t socket_ = CURL_SOCKET_BAD;
  std::string headers_;  // All of a request that follows its path, but for the blank line.
  std::string received_;
  size_t taken_ = 0;
};

// False if a new connection got no answers.
bool AskAll(const std::string& origin, std::span<const Question> questions,
            std::span<std::optional<BlobInfo>> answers) {
  while (!questions.empty()) {
    Pipeline pipeline(origin);
    const size_t before = questions.size();
    for (size_t count = 0; (count = std::min(questions.size(), kHeadsAtOnce)) > 0 &&
                           pipeline.Ask(questions.first(count), answers);) {
      questions = questions.subspan(count);
    }
    if (questions.size() == before) return false;
  }
  return true;
}

}  // namespace

std::vector<std::optional<BlobInfo>> StatByPipelining(
    size_t count, absl::FunctionRef<std::string_view(size_t)> url, size_t most_connections) {
  std::vector<std::optional<BlobInfo>> answers(count);
  if (count < kFewestFiles || MayUseProxy()) return answers;
  std::map<std::string, Origin> origins;
  for (size_t index = 0; index < count; ++index) {
    if (!IsPlainFileUrl(url(index))) continue;
    const Question question{index, url(index)};
    const std::string whole = WithLogin(std::string(question.url));
    origins[whole.substr(0, whole.size() - question.path().size())].questions.push_back(question);
  }
  // A server answers one connection's requests in turn, so a slow one needs all the connections.
  const size_t length = std::min(count / most_connections + 1, kMostOfAConnection);
  std::vector<std::pair<decltype(origins)::iterator, std::span<const Question>>> stretches;
  for (size_t first = 0, before = SIZE_MAX; stretches.size() != before; first += length) {
    before = stretches.size();
    for (auto origin = origins.begin(); origin != origins.end(); ++origin) {
      const std::span<const Question> all = origin->second.questions;
      if (first >= all.size()) continue;
      stretches.emplace_back(origin, all.subspan(first, std::min(length, all.size() - first)));
    }
  }
  const auto ask = [&](size_t i) {
    const auto& [origin, questions] = stretches[i];
    std::atomic<bool>& has_failed = origin->second.has_failed;
    if (!has_failed && !AskAll(origin->first, questions, answers)) has_failed = true;
    return absl::OkStatus();
  };
  ForEachInParallel(stretches.size(), ask, most_connections).IgnoreError();
  return answers;
}

}  // namespace nightjar
