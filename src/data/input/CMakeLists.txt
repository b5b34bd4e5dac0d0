pkg_check_modules(INPUT_LIBRARIES REQUIRED IMPORTED_TARGET GLOBAL libhwy libisal libzstd)
nightjar_module(input nightjar_blob nightjar_job absl::time PkgConfig::INPUT_LIBRARIES)
# Also compile the kernels for processors that can permute bytes.
target_compile_definitions(nightjar_input PUBLIC HWY_WANT_AVX3_DL)
if(TARGET parquet-reader)
  add_dependencies(nightjar_input parquet-reader)
endif()
if(NIGHTJAR_TESTS)
  find_package(ZLIB REQUIRED)
  pkg_check_modules(SNAPPY REQUIRED IMPORTED_TARGET GLOBAL snappy) # Checks our own decoder.
  target_link_libraries(input_test PRIVATE ZLIB::ZLIB PkgConfig::SNAPPY)
endif()
# This lets its sums of labels vectorize.
set_source_files_properties(read/level_sample.cc PROPERTIES COMPILE_OPTIONS -fopenmp-simd)
