pkg_check_modules(INPUT_LIBRARIES REQUIRED IMPORTED_TARGET GLOBAL libhwy libisal libzstd)
nightjar_module(input nightjar_blob nightjar_protocol PkgConfig::INPUT_LIBRARIES)
# Also compile the kernels for processors that can permute bytes.
target_compile_definitions(nightjar_input PUBLIC HWY_WANT_AVX3_DL)
if(NIGHTJAR_TESTS)
  find_package(ZLIB REQUIRED)
  target_link_libraries(input_test PRIVATE ZLIB::ZLIB)
endif()
