#include "io/os/logins.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "io/os/secret.h"

namespace nightjar {
namespace {

constexpr size_t kNowhere = std::string_view::npos;

struct UrlParts {
  std::string scheme;  // With "://", and whatever text came before the URL.
  std::string login;   // With "@".
  std::string host;    // With the port.
  std::string path;

  std::string WithoutLogin() const { return scheme + host + path; }
};

// Whether `text` could be HOST, HOST:PORT or a list of them, and so is not USER:PASSWORD.
bool LooksLikeHost(std::string_view text) {
  const size_t colon = text.rfind(':');
  return colon == kNowhere || text.starts_with('[') ||
         text.find_first_not_of("0123456789", colon + 1) == kNowhere;
}

UrlParts SplitUrl(std::string_view text) {
  const size_t mark = text.find("://");
  if (mark == kNowhere) return {.path = std::string(text)};
  UrlParts url{.scheme = std::string(text.substr(0, mark + 3))};
  text.remove_prefix(url.scheme.size());
  const std::string_view authority = text.substr(0, text.find_first_of("/?#"));
  size_t at = authority.rfind('@');
  // A generated password often has a slash that nobody escaped.
  if (at == kNowhere && !LooksLikeHost(authority)) at = text.find('@');
  if (at != kNowhere) url.login = text.substr(0, at + 1);
  text.remove_prefix(url.login.size());
  url.host = text.substr(0, text.find_first_of("/?#"));
  url.path = text.substr(url.host.size());
  return url;
}

struct KnownLogins {
  std::mutex mutex;
  std::map<std::string, UrlParts> by_url;
};

KnownLogins& Known() {
  static auto* const instance = new KnownLogins;  // Other threads may outlive static destructors.
  return *instance;
}

}  // namespace

std::string WithoutLogin(std::string_view text) { return SplitUrl(text).WithoutLogin(); }

bool HasUnclearLogin(std::string_view text) {
  const UrlParts url = SplitUrl(text);
  return absl::StrContains(url.login + url.host, ':') && absl::StrContains(url.path, '@');
}

std::string TakeLogin(std::string_view text) {
  UrlParts url = SplitUrl(text);
  std::string rest = url.WithoutLogin();
  if (url.login.empty()) return rest;
  url.scheme.erase(0, url.scheme.rfind('=') + 1);  // As in --data=URL.
  url.login.pop_back();
  absl::StrReplaceAll({{"/", "%2F"}, {"?", "%3F"}, {"#", "%23"}, {"@", "%40"}, {"\n", "%0A"}},
                      &url.login);
  url.login += '@';
  const std::lock_guard lock(Known().mutex);
  Known().by_url[url.WithoutLogin()] = url;
  return rest;
}

std::string WithLogin(const std::string& url) {
  const UrlParts wanted = SplitUrl(url);
  std::string login = wanted.login;
  // A folder that holds the URL beats a sibling whose name merely starts alike.
  std::pair<bool, ptrdiff_t> best{false, -1};
  const std::lock_guard lock(Known().mutex);
  for (const auto& [ignored, known] : Known().by_url) {
    if (!wanted.login.empty() || known.scheme != wanted.scheme || known.host != wanted.host)
      continue;
    const auto common = std::ranges::mismatch(known.path, wanted.path).in1 - known.path.begin();
    const std::pair likeness{wanted.path.starts_with(known.path), common};
    if (likeness > best) std::tie(best, login) = std::pair(likeness, known.login);
  }
  return absl::StrCat(wanted.scheme, login, wanted.host, wanted.path);
}

std::string ExportLogins(std::string_view secret) {
  std::string lines;
  const std::lock_guard lock(Known().mutex);
  for (const auto& [ignored, url] : Known().by_url) {
    if (url.scheme.starts_with("etcd")) continue;  // Each agent has its own, and no worker may.
    absl::StrAppend(&lines, url.scheme, url.login, url.host, url.path, "\n");
  }
  return lines.empty() ? "" : Encrypt(secret, lines);
}

void ImportLogins(std::string_view secret, std::string_view exported) {
  const std::vector<std::string> urls =
      absl::StrSplit(Decrypt(secret, exported).value_or(""), '\n');
  for (const std::string& url : urls) TakeLogin(url);
}

}  // namespace nightjar
