pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)
nightjar_module(generate nightjar_base absl::str_format PkgConfig::ZSTD)
