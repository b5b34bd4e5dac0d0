pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
nightjar_module(storage nightjar_protocol PkgConfig::xxhash absl::str_format)
