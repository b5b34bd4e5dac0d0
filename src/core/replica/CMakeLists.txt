nightjar_module(replica nightjar_storage nightjar_table)
if(NIGHTJAR_TESTS)
  target_link_libraries(replica_test PRIVATE nightjar_world)
endif()
# Lets comparisons become vector selects. It changes no result.
target_compile_options(nightjar_replica PRIVATE -fno-trapping-math)
add_open_test(replica FullShardTest.DISABLED_DiskHoldsUnderThreeShardsWhileAQuickerJoinerFallsBehind
              peak_disk_)
add_open_test(replica OverloadTest.DISABLED_SlowReadersStayWithinTheBudgetOfReplies most_queued_bytes)
