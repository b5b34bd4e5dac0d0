add_executable(score_latency score_latency.cc)
target_link_libraries(score_latency PRIVATE model absl::strings Threads::Threads)
