nightjar_module(shard nightjar_storage nightjar_weights)
if(NIGHTJAR_TESTS)
  target_link_libraries(shard_test PRIVATE nightjar_world)
endif()
