nightjar_module(world nightjar_protocol)
target_include_directories(nightjar_world PUBLIC ${PROJECT_SOURCE_DIR}/tests)
