find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
nightjar_module(submit nightjar_gate nightjar_master nightjar_models nightjar_net nightjar_predict nightjar_status
                nightjar_sharing nightjar_store absl::str_format nlohmann_json::nlohmann_json
                tomlplusplus::tomlplusplus)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
target_link_libraries(nightjar_submit PUBLIC PkgConfig::xxhash)
