find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS src/*.cc)
pybind11_add_module(nightjar_python NO_EXTRAS ${sources})
target_link_libraries(nightjar_python PRIVATE nightjar_client nightjar_service nightjar_train)

# With this build folder on PYTHONPATH, `import nightjar` works without installing.
set_target_properties(nightjar_python PROPERTIES OUTPUT_NAME _core LIBRARY_OUTPUT_DIRECTORY nightjar)
file(GLOB package_files CONFIGURE_DEPENDS LIST_DIRECTORIES false RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}
     nightjar/* nightjar/torch/*)
foreach(file IN LISTS package_files)
  configure_file(${file} ${file} COPYONLY)
endforeach()
