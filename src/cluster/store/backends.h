#pragma once

#include <filesystem>

#include "cluster/store/store.h"

namespace nightjar {

inline constexpr char kSqliteFile[] = "store.sqlite";

absl::StatusOr<std::unique_ptr<Store>> OpenSqliteStore(const std::filesystem::path& folder);
absl::StatusOr<std::unique_ptr<Store>> OpenEtcdStore(const std::string& url,
                                                     const pb::StoreAccess& access);
// Whether a read succeeds with no login and no certificate.
bool EtcdAnswersStrangers(const std::string& url, const pb::StoreAccess& access);

}  // namespace nightjar
