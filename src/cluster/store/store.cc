#include "cluster/store/store.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "cluster/store/backends.h"
#include "io/os/logins.h"
#include "io/os/loopback.h"

namespace nightjar {

bool IsOpenEtcd(const std::string& url, const pb::StoreAccess& access) {
  const std::string bare = WithoutLogin(url);
  if (!IsEtcdUrl(url)) return false;
  const std::string location = bare.substr(bare.find("://") + 3);
  const std::vector<std::string> members =
      absl::StrSplit(location.substr(0, location.find('/')), ',');
  const bool is_beyond_loopback = std::ranges::any_of(members, [](const std::string& member) {
    return !IsLoopback(member.substr(0, member.rfind(':')));
  });
  const bool has_credentials =
      WithLogin(url) != bare || !access.login().empty() || !access.cert().empty();
  return is_beyond_loopback && (!has_credentials || EtcdAnswersStrangers(url, access));
}

absl::StatusOr<std::unique_ptr<Store>> Store::Open(std::string_view url,
                                                   const pb::StoreAccess& access) {
  constexpr std::string_view kSqlite = "sqlite://";
  if (IsEtcdUrl(url)) return OpenEtcdStore(std::string(url), access);
  if (url.starts_with(kSqlite)) return OpenSqliteStore(url.substr(kSqlite.size()));
  return absl::InvalidArgumentError(absl::StrCat(
      "the store '", std::string(url), "' is neither etcd://HOST:PORT,... nor sqlite://FOLDER"));
}

absl::StatusOr<StoreVersion> Store::CompareAndSwap(std::string_view key, StoreVersion expected,
                                                   std::string_view value, Glance* glance) {
  if (value.size() > kMaxStoreValueBytes) {
    return absl::InvalidArgumentError(
        absl::StrCat("the value for '", std::string(key), "' has ", value.size(),
                     " bytes, and the store takes at most ", kMaxStoreValueBytes));
  }
  NJ_ASSIGN_OR_RETURN(const StoreVersion version, Swap(key, expected, value, glance));
  if (version != kAbsent) return version;
  return absl::AbortedError(absl::StrCat("another writer changed '", std::string(key), "'"));
}

absl::Status Store::CompareAndDelete(std::string_view key, StoreVersion expected) {
  NJ_ASSIGN_OR_RETURN(const bool gone, Erase(key, expected));
  if (gone) return absl::OkStatus();
  return absl::AbortedError(absl::StrCat("another writer changed '", std::string(key), "'"));
}

// Each try is conditional, so that one that lands late cannot delete a newer value.
absl::Status Store::Delete(std::string_view key) {
  NJ_ASSIGN_OR_RETURN(StoreEntry entry, Get(key));
  // A key that was created anew has been deleted in between.
  const StoreVersion created = entry.history.created;
  while (entry.version != kAbsent && entry.history.created == created) {
    NJ_ASSIGN_OR_RETURN(const bool gone, Erase(key, entry.version));
    if (gone) break;
    NJ_ASSIGN_OR_RETURN(entry, Get(key));
  }
  return absl::OkStatus();
}

}  // namespace nightjar
