# Arrow needs a newer libstdc++, OpenSSL and protobuf than the system's, so it gets a program of
# its own, beside a folder with all its libraries. In a build, that folder is a link.
set(NIGHTJAR_ARROW ${PROJECT_SOURCE_DIR}/.tools/arrow CACHE PATH "Where conda-forge's libparquet is")
file(GLOB arrow_libraries CONFIGURE_DEPENDS ${NIGHTJAR_ARROW}/lib/libparquet.so
     ${NIGHTJAR_ARROW}/lib/libarrow.so ${NIGHTJAR_ARROW}/lib/libstdc++.so.6)
if(NOT arrow_libraries)
  return()
endif()

set(folder ${PROJECT_BINARY_DIR}/libexec/nightjar)
file(MAKE_DIRECTORY ${folder})
file(CREATE_LINK ${NIGHTJAR_ARROW}/lib ${folder}/arrow SYMBOLIC)
add_executable(parquet-reader arrow_schema.cc footer.cc main.cc rare_pages.cc table_writer.cc)
target_include_directories(parquet-reader PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(parquet-reader SYSTEM PRIVATE ${NIGHTJAR_ARROW}/include)
target_link_libraries(parquet-reader PRIVATE ${arrow_libraries})
target_link_options(parquet-reader PRIVATE LINKER:--disable-new-dtags
                    LINKER:-rpath-link,${NIGHTJAR_ARROW}/lib)
set_target_properties(parquet-reader PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${folder} UNITY_BUILD ON
                      BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH $ORIGIN/arrow)
# ThreadSanitizer cannot see how the library orders its threads.
if(NIGHTJAR_SANITIZE STREQUAL thread)
  target_compile_options(parquet-reader PRIVATE -fno-sanitize=all)
  target_link_options(parquet-reader PRIVATE -fno-sanitize=all)
endif()
