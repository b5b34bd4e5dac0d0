find_package(benchmark REQUIRED)
add_executable(runtime_bench disk_bench.cc network_bench.cc)
target_link_libraries(runtime_bench PRIVATE nightjar_runtime benchmark::benchmark_main)
