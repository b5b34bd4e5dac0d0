find_package(CLI11 REQUIRED)
add_executable(server_load main.cc load_workers.cc load_server.cc)
target_link_libraries(server_load PRIVATE nightjar_replica nightjar_session nightjar_net CLI11::CLI11)
