# CXX=clang++ cmake -B build-fuzz -DNIGHTJAR_SANITIZE=fuzzer-no-link,address,undefined
# cmake --build build-fuzz --target text_fuzzer && build-fuzz/tests/fuzz/text_fuzzer
if(NIGHTJAR_SANITIZE MATCHES "fuzzer")
  add_executable(text_fuzzer text_fuzzer.cc)
  target_link_libraries(text_fuzzer PRIVATE nightjar_input)
  target_link_options(text_fuzzer PRIVATE -fsanitize=fuzzer)
  add_executable(model_fuzzer model_fuzzer.cc)
  target_link_libraries(model_fuzzer PRIVATE nightjar_model)
  target_link_options(model_fuzzer PRIVATE -fsanitize=fuzzer)
endif()
