find_package(CLI11 REQUIRED)
nightjar_module(simulation nightjar_world nightjar_master nightjar_shard nightjar_client
                nightjar_weights)
add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE nightjar_simulation CLI11::CLI11)
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
