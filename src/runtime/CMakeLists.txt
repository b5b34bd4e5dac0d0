pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
nightjar_module(runtime nightjar_protocol PkgConfig::sodium)
# Asio picks its allocator by include order, so two files could otherwise disagree.
target_compile_definitions(nightjar_runtime PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
