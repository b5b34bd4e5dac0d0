find_package(benchmark REQUIRED)

add_executable(frames_worker frames_worker.cc)
target_link_libraries(frames_worker PRIVATE nightjar_client)

add_executable(routing_bench routing_bench.cc)
target_link_libraries(routing_bench PRIVATE nightjar_client benchmark::benchmark_main)
