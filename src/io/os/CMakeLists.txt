pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
nightjar_module(os nightjar_protocol PkgConfig::sodium)
