// Keeps the USER:PASSWORD@ of URLs out of the store, reports, logs and messages. A login is taken
// out of its URL as that enters the process, and put back only for a request. All are thread-safe.
#pragma once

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

// This process's logins, encrypted for the job's other processes. Empty if there are none.
std::string ExportLogins(std::string_view secret);
void ImportLogins(std::string_view secret, std::string_view exported);

}  // namespace nightjar
