find_package(CURL REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
nightjar_module(store nightjar_blob nightjar_os nightjar_records nightjar_table CURL::libcurl SQLite::SQLite3 nlohmann_json::nlohmann_json
                absl::random_random absl::str_format PkgConfig::ZSTD PkgConfig::xxhash)
