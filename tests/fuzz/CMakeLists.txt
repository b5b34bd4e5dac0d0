# CXX=clang++ cmake -B build-fuzz -DNIGHTJAR_SANITIZE=fuzzer-no-link,address,undefined
# cmake --build build-fuzz --target text_fuzzer && build-fuzz/tests/fuzz/text_fuzzer
# frames_fuzzer runs seven times as fast with -DNIGHTJAR_SANITIZE=fuzzer-no-link alone and
# -DCMAKE_CXX_FLAGS="-D_GLIBCXX_ASSERTIONS -fno-sanitize-coverage=trace-cmp". Give it -len_control=0.
if(NOT NIGHTJAR_SANITIZE MATCHES "fuzzer")
  set_directory_properties(PROPERTIES EXCLUDE_FROM_ALL ON) # clang-tidy still reads them.
endif()

function(nightjar_fuzzer name)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
endfunction()

add_library(fuzz_edits STATIC edits.cc)
target_link_libraries(fuzz_edits PUBLIC nightjar_protocol)

nightjar_fuzzer(text nightjar_input)
nightjar_fuzzer(model nightjar_predict)
nightjar_fuzzer(stream nightjar_net)
nightjar_fuzzer(frames fuzz_edits nightjar_simulation)
nightjar_fuzzer(recovery fuzz_edits nightjar_shard nightjar_world)
nightjar_fuzzer(agent fuzz_edits nightjar_roles)
target_link_options(agent_fuzzer PRIVATE LINKER:--wrap=fork,--wrap=kill)
