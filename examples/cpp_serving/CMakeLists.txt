# Builds against an installed Nightjar.
cmake_minimum_required(VERSION 3.25)
project(RankAds LANGUAGES CXX)

find_package(Nightjar 0.3 REQUIRED)
add_executable(rank_ads rank_ads.cc)
target_compile_features(rank_ads PRIVATE cxx_std_20)
target_link_libraries(rank_ads PRIVATE Nightjar::model)
