nightjar_module(world nightjar_records)
target_include_directories(nightjar_world PUBLIC ${PROJECT_SOURCE_DIR}/tests)
