find_package(nlohmann_json REQUIRED)
nightjar_module(model_io nightjar_table nightjar_blob nightjar_input nightjar_records nlohmann_json::nlohmann_json
                absl::str_format absl::flat_hash_set absl::time)
if(NIGHTJAR_TESTS)
  # versions_test.cc stops a writer before each change that it makes to storage.
  target_link_options(model_io_test PRIVATE
                      LINKER:--wrap=rename,--wrap=unlink,--wrap=curl_multi_add_handle)
endif()
