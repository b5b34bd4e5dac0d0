find_package(CURL REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(pugixml REQUIRED)
nightjar_module(blob nightjar_os absl::str_format CURL::libcurl OpenSSL::Crypto pugixml::pugixml)

# AWS's library needs a newer OpenSSL than the system's, so it gets a program of its own, in a
# folder with all its libraries.
set(NIGHTJAR_AWS ${PROJECT_SOURCE_DIR}/.tools/aws CACHE PATH "Where conda-forge's aws-c-auth is")
file(GLOB aws_libraries CONFIGURE_DEPENDS ${NIGHTJAR_AWS}/lib/libaws-c-*.so.1.0
     ${NIGHTJAR_AWS}/lib/libs2n.so.1 ${NIGHTJAR_AWS}/lib/libcrypto.so.3)
if(aws_libraries)
  set(folder ${PROJECT_BINARY_DIR}/libexec/nightjar)
  foreach(file IN LISTS aws_libraries ITEMS aws_notice.txt /usr/share/common-licenses/Apache-2.0)
    cmake_path(GET file FILENAME name)
    configure_file(${file} ${folder}/${name} COPYONLY)
  endforeach()
  add_executable(aws-credentials aws_credentials_main.cc)
  target_include_directories(aws-credentials SYSTEM PRIVATE ${NIGHTJAR_AWS}/include)
  list(FILTER aws_libraries INCLUDE REGEX "libaws-c-(auth|io|common)")
  target_link_libraries(aws-credentials PRIVATE ${aws_libraries})
  # A sanitizer cannot see how the library orders its threads.
  target_compile_options(aws-credentials PRIVATE -fno-sanitize=all)
  target_link_options(aws-credentials PRIVATE -fno-sanitize=all LINKER:--disable-new-dtags)
  set_target_properties(aws-credentials PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${folder}
                        BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH $ORIGIN)
  add_dependencies(nightjar_blob aws-credentials)
endif()

if(NIGHTJAR_TESTS)
  pkg_check_modules(TEST_HTTP_SERVER REQUIRED IMPORTED_TARGET cpp-httplib)
  target_link_libraries(blob_test PRIVATE PkgConfig::TEST_HTTP_SERVER)
  target_link_options(blob_test PRIVATE LINKER:--wrap=sync_file_range)
endif()
