find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(job_libraries REQUIRED IMPORTED_TARGET libzstd libxxhash)
nightjar_module(job nightjar_input nightjar_learn nightjar_master nightjar_model nightjar_runtime
                nightjar_store nightjar_watch absl::str_format nlohmann_json::nlohmann_json
                PkgConfig::job_libraries tomlplusplus::tomlplusplus)
