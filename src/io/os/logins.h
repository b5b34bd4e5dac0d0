// Keeps the USER:PASSWORD@ of URLs, and a job's params and secrets, out of the store, reports, logs
// and messages. A login is taken out of its URL as that enters the process, and put back only for a
// request. Nothing here searches free text for passwords. All functions are thread-safe.
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace nightjar {

// Returns `text` without the login of the URL in it, if any, and remembers that login.
std::string TakeLogin(std::string_view text);
// The same, but remembers nothing.
std::string WithoutLogin(std::string_view text);

// Whether an "@" in the URL's path could be the end of a password. Such a URL must not be used or
// shown.
bool HasUnclearLogin(std::string_view text);
inline constexpr char kUnclearLogin[] =
    "a URL has an '@' that could end a password or belong to its path. Write '@' in a password or "
    "path as %40, and '/' in a password as %2F";

// Adds the login that was given for the same server. If there were several, it is that of the URL
// whose path is most like this one's.
std::string WithLogin(const std::string& url);

// From now on, HidePasswords leaves out this text. If it is a URL, its password goes by itself too.
void RememberSecret(std::string_view text);
// From now on, HidePasswords leaves out the login of this URL, if it is one. No request gets it.
void RememberLogin(std::string_view text);
// What a process printed, without the logins and secrets that were taken, remembered or imported.
std::string HidePasswords(std::string_view output);
// For output that comes in pieces: how much of it HidePasswords can take now. The rest may be the
// start of a password, and must wait for the next piece.
size_t SettledLength(std::string_view output);
// Leaves out only the logins that this process was given for etcd.
std::string WithoutStoreLogins(std::string_view text);

using Params = std::map<std::string, std::string>;

// This process's logins, with a job's params and secrets, encrypted for the job's other processes.
// Empty if there are none.
std::string ExportLogins(std::string_view key, const Params& params, const Params& secrets);
void ImportLogins(std::string_view key, std::string_view exported);
// The params in `exported`, without importing them. Release 0.5.0 exported only those with a URL.
Params ExportedParams(std::string_view key, std::string_view exported);
// Whether `exported` has a secret, or a URL with a login.
bool HasPasswords(std::string_view key, std::string_view exported);
// The imported params and secrets, for a worker. `stored` is JobSpec.params, which has values only
// in the jobs of release 0.5.0 and earlier.
Params WholeParams(Params stored);

}  // namespace nightjar
