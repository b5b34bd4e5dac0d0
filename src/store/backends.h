#pragma once

#include <filesystem>

#include "store/store.h"

namespace nightjar {

absl::StatusOr<std::unique_ptr<Store>> OpenSqliteStore(const std::filesystem::path& folder);
// `location` is HOST:PORT,...[/prefix].
absl::StatusOr<std::unique_ptr<Store>> OpenEtcdStore(const std::string& location);

}  // namespace nightjar
