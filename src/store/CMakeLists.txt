find_package(CURL REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(nlohmann_json REQUIRED)
nightjar_module(store nightjar_runtime CURL::libcurl SQLite::SQLite3 nlohmann_json::nlohmann_json)
