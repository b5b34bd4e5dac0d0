#include "io/os/logins.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <set>

#include "base/percent.h"
#include "io/os/secret.h"

namespace nightjar {
namespace {

constexpr size_t kNowhere = std::string_view::npos;
constexpr std::string_view kMark = "://";
// An exported line is a URL, or one of these words with a name and a value in base64.
constexpr char kParamLine[] = "param";
constexpr char kSecretLine[] = "secret";
constexpr char kHiddenSecret[] = "***";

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
  const size_t colon = text.find(kMark);
  if (colon == kNowhere) return {.path = std::string(text)};
  UrlParts url{.scheme = std::string(text.substr(0, colon + kMark.size()))};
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

std::string EscapeLogin(const std::string& login) {
  const auto escaped =
      absl::StrReplaceAll(login.substr(0, login.size() - 1),
                          {{"/", "%2F"}, {"?", "%3F"}, {"#", "%23"}, {"@", "%40"}, {"\n", "%0A"}});
  return escaped + '@';
}

struct KnownLogins {
  std::mutex mutex;
  std::map<std::string, UrlParts> by_url;
  std::set<std::string> of_stores;          // Each with its scheme, both as typed and escaped.
  Params params;                            // Secrets too.
  std::map<std::string, std::string> cuts;  // What HidePasswords replaces, and with what.
};

KnownLogins& Known() {
  static auto* const instance = new KnownLogins;  // Other threads may outlive static destructors.
  return *instance;
}

// A process may print only the middle of a URL, so the password with its "@" is cut by itself too.
void CutLogin(const std::string& login) {
  if (login.size() <= 1) return;
  const std::string password = login.substr(login.find(':') + 1);
  const std::lock_guard lock(Known().mutex);
  if (password.size() > 1) Known().cuts[password] = Known().cuts[PercentDecoded(password)] = "@";
  Known().cuts[login] = "";
}

// A worker may print the password of a secret such as `host=db1 password=...` by itself. The other
// settings stay visible, since a message needs them.
void AddSettings(const std::string& secret, std::vector<std::string>& pieces) {
  constexpr std::array kNames = {"pass", "pwd", "secret", "token", "key", "sig"};
  for (const absl::string_view setting : absl::StrSplit(secret, absl::ByAnyChar(" ;&\n"))) {
    const size_t equals = setting.find('=');
    const std::string name = absl::AsciiStrToLower(setting.substr(0, equals));
    const auto is_in_name = [&](const char* word) { return absl::StrContains(name, word); };
    if (equals == kNowhere || std::ranges::none_of(kNames, is_in_name)) continue;
    pieces.emplace_back(setting.substr(equals + 1));
  }
}

// An HTTP client that prints its requests shows a secret with a URL's escapes, or within base64.
// There its first byte may have any of three places, and its ends mix with their neighbours.
void AddEncodings(const std::string& secret, std::vector<std::string>& pieces) {
  std::string escaped;
  for (const char c : secret) {
    const bool is_plain = absl::ascii_isalnum(c) || absl::StrContains("-._~", c);
    escaped +=
        is_plain ? std::string(1, c) : "%" + absl::AsciiStrToUpper(absl::BytesToHexString({&c, 1}));
  }
  pieces.push_back(escaped);
  pieces.push_back(absl::StrReplaceAll(escaped, {{"%20", "+"}}));
  for (size_t first = 0; first < std::min<size_t>(3, secret.size()); ++first) {
    pieces.push_back(absl::Base64Escape(secret.substr(first, (secret.size() - first) / 3 * 3)));
  }
}

std::string ExportLine(const char* kind, const std::pair<const std::string, std::string>& param) {
  return absl::StrCat(kind, " ", absl::Base64Escape(param.first), " ",
                      absl::Base64Escape(param.second), "\n");
}

struct Exported {
  std::vector<std::string> urls;
  Params params;
  Params secrets;
};

Exported ReadExported(std::string_view key, std::string_view exported) {
  Exported found;
  const std::vector<std::string> lines = absl::StrSplit(Decrypt(key, exported).value_or(""), '\n');
  for (const std::string& line : lines) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ');
    if (std::string name; words.size() == 3 &&
                          (words[0] == kParamLine || words[0] == kSecretLine) &&
                          absl::Base64Unescape(words[1], &name)) {
      absl::Base64Unescape(words[2],
                           &(words[0] == kParamLine ? found.params : found.secrets)[name]);
    } else {
      found.urls.push_back(line);
    }
  }
  return found;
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
  const std::string typed = url.scheme + url.login;
  CutLogin(url.login);
  url.login = EscapeLogin(url.login);
  CutLogin(url.login);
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

void RememberLogin(std::string_view text) { CutLogin(SplitUrl(text).login); }

void RememberSecret(std::string_view text) {
  constexpr size_t kShortestPiece = 6;  // A shorter one would often be a word of the message.
  const std::string login = SplitUrl(text).login;
  CutLogin(login);
  // A traceback escapes quotes, backslashes, line ends and other scripts, but not what lies
  // between.
  std::vector<std::string> pieces(1);
  for (const char c : text) {
    if (absl::ascii_isprint(c) && c != '"' && c != '\'' && c != '\\') {
      pieces.back() += c;
    } else {
      pieces.emplace_back();
    }
  }
  if (!login.empty()) {
    const std::string password = login.substr(login.find(':') + 1);
    pieces.push_back(PercentDecoded(password.substr(0, password.size() - 1)));
  }
  AddSettings(std::string(text), pieces);
  AddEncodings(std::string(text), pieces);
  if (!login.empty()) AddEncodings(PercentDecoded(login.substr(0, login.size() - 1)), pieces);
  const std::lock_guard lock(Known().mutex);
  if (!text.empty()) Known().cuts[std::string(text)] = kHiddenSecret;
  for (const std::string& piece : pieces) {
    if (piece.size() >= kShortestPiece) Known().cuts[piece] = kHiddenSecret;
  }
}

std::string HidePasswords(std::string_view output) {
  const std::lock_guard lock(Known().mutex);
  return absl::StrReplaceAll(std::string(output), Known().cuts);
}

size_t SettledLength(std::string_view output) {
  const std::lock_guard lock(Known().mutex);
  size_t settled = 0;
  while (settled < output.size()) {
    const std::string_view rest = output.substr(settled);
    size_t step = 1;  // As in HidePasswords, the longest match wins.
    for (const auto& [password, ignored] : Known().cuts) {
      if (rest.starts_with(password)) {
        step = std::max(step, password.size());
      } else if (password.starts_with(rest)) {
        return settled;
      }
    }
    settled += step;
  }
  return settled;
}

std::string WithoutStoreLogins(std::string_view text) {
  std::string rest(text);
  const std::lock_guard lock(Known().mutex);
  for (const std::string& start : Known().of_stores) {
    absl::StrReplaceAll({{start, SplitUrl(start).scheme}}, &rest);
  }
  return rest;
}

std::string ExportLogins(std::string_view key, const Params& params, const Params& secrets) {
  std::string lines;
  const std::lock_guard lock(Known().mutex);
  for (const auto& [ignored, url] : Known().by_url) {
    if (url.scheme.starts_with("etcd")) continue;  // Each agent has its own, and no worker may.
    absl::StrAppend(&lines, url.scheme, url.login, url.host, url.path, "\n");
  }
  for (const auto& param : params) lines += ExportLine(kParamLine, param);
  for (const auto& secret : secrets) lines += ExportLine(kSecretLine, secret);
  return lines.empty() ? "" : Encrypt(key, lines);
}

void ImportLogins(std::string_view key, std::string_view exported) {
  Exported found = ReadExported(key, exported);
  for (const std::string& url : found.urls) TakeLogin(url);
  for (const auto& [name, value] : found.params) RememberLogin(value);
  for (const auto& [name, value] : found.secrets) RememberSecret(value);
  found.params.merge(found.secrets);
  const std::lock_guard lock(Known().mutex);
  Known().params = std::move(found.params);
}

Params ExportedParams(std::string_view key, std::string_view exported) {
  return ReadExported(key, exported).params;
}

bool HasPasswords(std::string_view key, std::string_view exported) {
  const Exported found = ReadExported(key, exported);
  const auto has_login = [](const std::string& text) { return !SplitUrl(text).login.empty(); };
  return !found.secrets.empty() || std::ranges::any_of(found.urls, has_login) ||
         std::ranges::any_of(found.params, has_login, &Params::value_type::second);
}

Params WholeParams(Params stored) {
  // Up to 0.4.0, a record kept a param's login among those of storage.
  for (auto& [name, value] : stored) value = WithLogin(value);
  const std::lock_guard lock(Known().mutex);
  for (const auto& [name, value] : Known().params) stored[name] = value;
  return stored;
}

}  // namespace nightjar
