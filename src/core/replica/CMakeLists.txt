nightjar_module(replica nightjar_storage nightjar_table)
if(NIGHTJAR_TESTS)
  target_link_libraries(replica_test PRIVATE nightjar_world)
endif()
# Lets comparisons become vector selects. It changes no result.
target_compile_options(nightjar_replica PRIVATE -fno-trapping-math)
