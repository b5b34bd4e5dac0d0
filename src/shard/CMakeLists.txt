nightjar_module(shard nightjar_log nightjar_weights)
if(NIGHTJAR_TESTS)
  target_link_libraries(shard_test PRIVATE nightjar_world)
endif()
