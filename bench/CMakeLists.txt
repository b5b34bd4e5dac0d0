find_package(CLI11 REQUIRED)
add_executable(server_load server_load.cc)
target_link_libraries(server_load PRIVATE nightjar_shard nightjar_runtime CLI11::CLI11)
