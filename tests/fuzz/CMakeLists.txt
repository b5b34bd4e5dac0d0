# Every build runs each fuzzer as a short test (seeded_main.cc). To search with libFuzzer:
# CXX=clang++ cmake -B build-fuzz -DNIGHTJAR_SANITIZE=fuzzer-no-link,address,undefined
# cmake --build build-fuzz --target text_fuzzer && build-fuzz/tests/fuzz/text_fuzzer
# frames_fuzzer runs seven times as fast with -DNIGHTJAR_SANITIZE=fuzzer-no-link alone and
# -DCMAKE_CXX_FLAGS="-D_GLIBCXX_ASSERTIONS -fno-sanitize-coverage=trace-cmp". Give it -len_control=0.
add_library(fuzz_edits STATIC edits.cc)
target_link_libraries(fuzz_edits PUBLIC nightjar_records)
add_library(fuzz_seeded_main STATIC seeded_main.cc)
target_link_libraries(fuzz_seeded_main PUBLIC fuzz_edits)

function(nightjar_fuzzer name test_runs)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  if(NIGHTJAR_SANITIZE MATCHES "fuzzer")
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  elseif(NIGHTJAR_SANITIZE STREQUAL "thread")
    set_target_properties(${name}_fuzzer PROPERTIES EXCLUDE_FROM_ALL ON) # It has one thread.
  else()
    target_link_libraries(${name}_fuzzer PRIVATE fuzz_seeded_main)
    add_test(NAME ${name}_fuzzer COMMAND ${name}_fuzzer ${test_runs})
  endif()
endfunction()

nightjar_fuzzer(text 2000 nightjar_input)
nightjar_fuzzer(values 20000 nightjar_input)
nightjar_fuzzer(table 200 nightjar_model_io)
nightjar_fuzzer(parquet 20000 nightjar_input)
nightjar_fuzzer(snappy 20000 nightjar_input PkgConfig::SNAPPY)
set_property(TARGET table_fuzzer parquet_fuzzer APPEND
             PROPERTY COMPILE_DEFINITIONS SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}/samples")
find_package(ZLIB REQUIRED)
nightjar_fuzzer(archive 60 nightjar_input ZLIB::ZLIB)
nightjar_fuzzer(model 5000 nightjar_predict)
nightjar_fuzzer(infer 20000 nightjar_service)
nightjar_fuzzer(stream 2000 nightjar_net)
nightjar_fuzzer(frames 200 fuzz_edits nightjar_simulation)
nightjar_fuzzer(sections 3000 nightjar_table nightjar_blob)
nightjar_fuzzer(recovery 2000 fuzz_edits nightjar_replica nightjar_world)
nightjar_fuzzer(store 3000 fuzz_edits nightjar_store)
nightjar_fuzzer(agent 1000 fuzz_edits nightjar_roles)
target_link_options(agent_fuzzer PRIVATE LINKER:--wrap=fork,--wrap=kill)
