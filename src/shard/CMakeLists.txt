nightjar_module(shard nightjar_log nightjar_weights)
if(NIGHTJAR_TESTS)
  target_link_libraries(shard_test PRIVATE nightjar_world)
endif()
# Lets comparisons become vector selects. It changes no result.
target_compile_options(nightjar_shard PRIVATE -fno-trapping-math)
