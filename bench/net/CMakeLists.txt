find_package(benchmark REQUIRED)
add_executable(net_bench disk_bench.cc network_bench.cc)
target_link_libraries(net_bench PRIVATE nightjar_net benchmark::benchmark_main)
