# Builds against an installed Nightjar.
cmake_minimum_required(VERSION 3.25)
project(CountClicks LANGUAGES CXX)

find_package(Nightjar 0.3 REQUIRED)
add_executable(count_clicks count_clicks.cc)
target_link_libraries(count_clicks PRIVATE Nightjar::client)
