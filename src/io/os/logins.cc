#include "io/os/logins.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <functional>
#include <mutex>
#include <regex>
#include <set>

#include "base/percent.h"
#include "io/os/secret.h"

namespace nightjar {
namespace {

constexpr size_t kNowhere = std::string_view::npos;
constexpr std::string_view kMark = "://";
constexpr std::string_view kEscapedMark = R"(:\/\/)";  // As some writers of JSON have it.
constexpr char kParamLine[] = "param";                 // Starts an exported line that is no URL.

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

UrlParts SplitUrl(std::string_view text, std::string_view mark = kMark) {
  const size_t colon = text.find(mark);
  if (colon == kNowhere) return {.path = std::string(text)};
  UrlParts url{.scheme = std::string(text.substr(0, colon + mark.size()))};
  text.remove_prefix(url.scheme.size());
  std::string_view authority = text.substr(0, text.find_first_of("/?#"));
  if (mark == kEscapedMark && authority.ends_with('\\')) authority.remove_suffix(1);
  size_t at = authority.rfind('@');
  // A generated password often has a slash that nobody escaped.
  if (at == kNowhere && !LooksLikeHost(authority)) at = text.find('@');
  if (at != kNowhere) url.login = text.substr(0, at + 1);
  text.remove_prefix(url.login.size());
  url.host = text.substr(0, text.find_first_of("/?#"));
  url.path = text.substr(url.host.size());
  return url;
}

bool IsUnclear(const UrlParts& url) {
  return absl::StrContains(url.login + url.host, ':') && absl::StrContains(url.path, '@');
}

// A token in base64 may have a slash but no dot, and a version is no server's name. So
// "https://a1/b@hub.org/c" may lead to hub.org, and "https://hub/large@v1.2" does not.
bool MayBeginWithToken(const UrlParts& url) {
  constexpr size_t kLongestServer = 260;
  const size_t at = url.path.find('@');
  if (at == kNowhere || !url.login.empty() || !url.scheme.starts_with("http")) return false;
  const auto is_random = [](char c) { return absl::ascii_isdigit(c) || absl::ascii_isupper(c); };
  const auto is_base64 = [](char c) {
    return absl::ascii_isalnum(c) || absl::StrContains("+/=-_\\%:", c);
  };
  const std::string token = url.host + url.path.substr(0, at);
  if (!std::ranges::all_of(token, is_base64) || std::ranges::none_of(token, is_random))
    return false;
  const std::regex server(R"(^([\w.-]+(\.[A-Za-z]{2,}|:\d+)|\d+(\.\d+){3})(?![\w.-]))");
  return std::regex_search(url.path.substr(at + 1, kLongestServer), server);
}

std::string EscapeLogin(const std::string& login) {
  const auto escaped =
      absl::StrReplaceAll(login.substr(0, login.size() - 1),
                          {{"/", "%2F"}, {"?", "%3F"}, {"#", "%23"}, {"@", "%40"}, {"\n", "%0A"}});
  return escaped + '@';
}

// Keeps the list of `open` quotes. One that closes also ends those within it, such as apostrophes.
void FollowQuotes(std::string_view text, std::string& open) {
  for (size_t at = 0; at < text.size(); at += text[at] == '\\' ? 2 : 1) {
    if (text[at] != '"' && text[at] != '\'') continue;
    const size_t opened = open.find(text[at]);
    const bool follows_word = at > 0 && absl::ascii_isalnum(text[at - 1]);
    if (text[at] == '\'' && opened == kNowhere && follows_word) continue;
    open = opened == kNowhere ? open + text[at] : open.substr(0, opened);
  }
}

// A password may hold almost anything unescaped, so only a line's end ends a URL, or a quote that
// closes an open one.
size_t EndOfUrl(std::string_view open_quotes, std::string_view text) {
  for (size_t at = 1; at + 1 < text.size(); ++at) {
    const bool closes = (text[at] == '"' || text[at] == '\'') && text[at - 1] != '\\' &&
                        open_quotes.find(text[at]) != kNowhere &&
                        absl::StrContains(" ,]}", text[at + 1]);
    if (text[at] == '\n' || closes) return at;
  }
  return text.size();
}

// Whether a supposed login may as well be the text between a URL and a later mail address, as in
// "http://tracker:80,rate=2,ads@example.com". "user:pass,word@" may not, since no port is a word.
bool MayBeOtherText(std::string_view login) {
  const size_t separator = login.find_first_of(" \t\"',;&|");
  return separator != kNowhere &&
         (LooksLikeHost(login.substr(0, separator)) || login.find_first_of(" \t=/") != kNowhere);
}

// Lets `change` edit each URL in `text`. The next URL also ends one.
std::string ChangeUrls(std::string_view text, const std::function<void(UrlParts&)>& change) {
  const auto next_mark = [&](size_t from) {
    return std::min(text.find(kMark, from), text.find(kEscapedMark, from));
  };
  const auto next_url = [&](size_t from) {
    size_t at = next_mark(from);
    while (at != kNowhere && at > from && absl::ascii_isalnum(text[at - 1])) --at;
    return std::min(at, text.size());
  };
  size_t begin = next_url(0);
  std::string changed(text.substr(0, begin));
  std::string open_quotes;
  FollowQuotes(changed, open_quotes);
  while (begin < text.size()) {
    const size_t colon = next_mark(begin);
    const std::string_view mark = text.substr(colon).starts_with(kMark) ? kMark : kEscapedMark;
    const size_t end = next_url(colon + mark.size());
    const std::string_view stretch = text.substr(begin, end - begin);
    // Whatever came earlier, a quote just before a URL opens, as in Python's u'http://'.
    if (text.substr(0, begin).ends_with('\'') && !absl::StrContains(open_quotes, '\''))
      open_quotes += '\'';
    const std::string_view line = stretch.substr(0, EndOfUrl(open_quotes, stretch));
    UrlParts url = SplitUrl(line, mark);
    FollowQuotes(stretch.substr(url.scheme.size() + url.login.size()), open_quotes);
    change(url);
    absl::StrAppend(&changed, url.scheme, url.login, url.host, url.path);
    changed += stretch.substr(line.size());
    begin = end;
  }
  return changed;
}

struct KnownLogins {
  std::mutex mutex;
  std::map<std::string, UrlParts> by_url;
  std::set<std::string> of_stores;  // Each with its scheme, both as typed and escaped.
  std::map<std::string, std::string> params;
};

KnownLogins& Known() {
  static auto* const instance = new KnownLogins;  // Other threads may outlive static destructors.
  return *instance;
}

}  // namespace

std::string WithoutLogin(std::string_view text) { return SplitUrl(text).WithoutLogin(); }

bool HasUnclearLogin(std::string_view text) { return IsUnclear(SplitUrl(text)); }

std::string TakeLogin(std::string_view text) {
  UrlParts url = SplitUrl(text);
  std::string rest = url.WithoutLogin();
  if (url.login.empty()) return rest;
  url.scheme.erase(0, url.scheme.rfind('=') + 1);  // As in --data=URL.
  const std::string typed = url.scheme + url.login;
  url.login = EscapeLogin(url.login);
  const std::lock_guard lock(Known().mutex);
  Known().by_url[url.WithoutLogin()] = url;
  if (url.scheme.starts_with("etcd")) Known().of_stores.insert({typed, url.scheme + url.login});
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

std::string HideLogins(std::string_view text) {
  return ChangeUrls(text, [](UrlParts& url) {
    if (IsUnclear(url)) {
      url = {.scheme = url.scheme, .path = url.path.substr(url.path.rfind('@') + 1)};
    } else if (MayBeginWithToken(url)) {
      url = {.scheme = url.scheme, .path = url.path.substr(url.path.find('@') + 1)};
    }
    url.login.clear();
  });
}

std::string HidePasswords(std::string_view output) {
  std::map<std::string, std::string> cuts;
  const std::lock_guard lock(Known().mutex);
  const auto add = [&](const UrlParts& url) {
    const std::string password = url.login.substr(url.login.find(':') + 1);
    if (password.size() > 1) cuts[password] = cuts[PercentDecoded(password)] = "@";
  };
  for (const auto& [ignored, url] : Known().by_url) add(url);
  for (const auto& [ignored, value] : Known().params) ChangeUrls(value, add);
  return absl::StrReplaceAll(HideLogins(output), cuts);
}

std::string WithoutCredentials(std::string_view text) {
  return ChangeUrls(text, [](UrlParts& url) {
    if (MayBeOtherText(url.login)) return;
    if (absl::StrContains(url.login, ':') || url.scheme.starts_with("http")) url.login.clear();
  });
}

std::string WithoutStoreLogins(std::string_view text) {
  std::string rest(text);
  const std::lock_guard lock(Known().mutex);
  for (const std::string& start : Known().of_stores) {
    absl::StrReplaceAll({{start, SplitUrl(start).scheme}}, &rest);
  }
  return rest;
}

std::string ExportLogins(std::string_view secret,
                         const std::map<std::string, std::string>& params) {
  std::string lines;
  const std::lock_guard lock(Known().mutex);
  for (const auto& [ignored, url] : Known().by_url) {
    if (url.scheme.starts_with("etcd")) continue;  // Each agent has its own, and no worker may.
    absl::StrAppend(&lines, url.scheme, url.login, url.host, url.path, "\n");
  }
  for (const auto& [key, value] : params) {
    if (!absl::StrContains(value, "://") && HideLogins(value) == value) continue;
    absl::StrAppend(&lines, kParamLine, " ", absl::Base64Escape(key), " ",
                    absl::Base64Escape(value), "\n");
  }
  return lines.empty() ? "" : Encrypt(secret, lines);
}

void ImportLogins(std::string_view secret, std::string_view exported) {
  const std::vector<std::string> lines =
      absl::StrSplit(Decrypt(secret, exported).value_or(""), '\n');
  for (const std::string& line : lines) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ');
    if (std::string key;
        words.size() == 3 && words[0] == kParamLine && absl::Base64Unescape(words[1], &key)) {
      const std::lock_guard lock(Known().mutex);
      absl::Base64Unescape(words[2], &Known().params[key]);
    } else {
      TakeLogin(line);
    }
  }
}

std::string WholeParam(const std::string& key, const std::string& stored) {
  {
    const std::lock_guard lock(Known().mutex);
    if (const auto found = Known().params.find(key); found != Known().params.end())
      return found->second;
  }
  return WithLogin(stored);  // Up to 0.4.0, a record kept a param's login among those of storage.
}

}  // namespace nightjar
