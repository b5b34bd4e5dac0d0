add_library(bad_disk MODULE bad_disk.cc)
set_target_properties(bad_disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
