// Keeps the USER:PASSWORD@ of URLs out of the store, reports, logs and messages. A login is taken
// out of its URL as that enters the process, and put back only for a request. All are thread-safe.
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

// For free text that is stored or shown, such as a command or a param: the text without
// anything that may be the login of any URL in it.
std::string HideLogins(std::string_view text);
// For what a process printed, which may quote only the middle of a URL: also leaves out each taken
// or imported password that stands before an "@".
std::string HidePasswords(std::string_view output);
// Leaves out only what may be rotated: a user with a password, or a web server's token. Another
// name before an "@" stays, since it may say which data is meant, as Azure's containers do.
std::string WithoutCredentials(std::string_view text);
// Leaves out only the logins that this process was given for etcd.
std::string WithoutStoreLogins(std::string_view text);

// This process's logins, and whole copies of the `params` that hold URLs, encrypted for the job's
// other processes. Empty if there are none.
std::string ExportLogins(std::string_view secret, const std::map<std::string, std::string>& params);
void ImportLogins(std::string_view secret, std::string_view exported);
// An imported param as the user gave it. `stored` is what the job's record has.
std::string WholeParam(const std::string& key, const std::string& stored);

}  // namespace nightjar
