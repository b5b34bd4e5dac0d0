find_package(CLI11 REQUIRED)
nightjar_module(simulation nightjar_world nightjar_agent nightjar_master nightjar_shard nightjar_session
                nightjar_relay nightjar_weights)
add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE nightjar_simulation CLI11::CLI11)
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

if(NIGHTJAR_SANITIZE)
  add_test(NAME simulation COMMAND simulate --seeds 150)
  add_test(NAME simulation_relays COMMAND simulate --seeds 50 --relay-group 3)
else()
  add_test(NAME simulation COMMAND simulate --seeds 4000 --demand-probes)
  add_test(NAME simulation_relays COMMAND simulate --seeds 2000 --relay-group 3 --demand-probes)
  add_test(NAME simulation_rollback COMMAND simulate --seeds 1000 --weather rollback)
  add_test(NAME simulation_large COMMAND simulate --seeds 4 --workers 120 --servers 16 --matrices 20
                                         --steps 10 --weather storm)
endif()
