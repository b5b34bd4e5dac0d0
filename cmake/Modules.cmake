# Most of a file's compile time goes to the same headers, so a module is compiled as one unit, and
# its file-local names must be unique. The modules that every row passes through are left as
# separate files, so that an edit in one cannot change what is inlined in another.
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
set(hot_modules client input models net os protocol replica session storage table train)

include(GoogleTest)

add_custom_target(layers COMMAND ${CMAKE_COMMAND} -DSOURCES=${PROJECT_SOURCE_DIR}/src
                                 -P ${PROJECT_SOURCE_DIR}/cmake/CheckLayers.cmake)

set(generated ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated})
add_custom_target(protocol_sources) # Every generated message, for tools that only read sources.

# Compiles this folder's .proto files into `library`. protoc lists what each imports, so a changed
# message rebuilds only those that can see it.
function(add_messages library)
  file(GLOB protos CONFIGURE_DEPENDS *.proto)
  if(NOT protos)
    return()
  endif()
  foreach(proto IN LISTS protos)
    cmake_path(RELATIVE_PATH proto BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/src OUTPUT_VARIABLE name)
    cmake_path(REMOVE_EXTENSION name)
    set(stem ${generated}/${name})
    add_custom_command(
      OUTPUT ${stem}.pb.cc ${stem}.pb.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated}
              --dependency_out ${stem}.d ${proto}
      DEPENDS ${proto} DEPFILE ${stem}.d)
    list(APPEND messages ${stem}.pb.cc ${stem}.pb.h)
  endforeach()
  add_custom_target(${library}_messages DEPENDS ${messages})
  add_dependencies(${library} ${library}_messages)
  add_dependencies(protocol_sources ${library}_messages)
  target_sources(${library} PRIVATE ${messages})
  target_include_directories(${library} SYSTEM PUBLIC ${generated})
  # Generated files share the names of their static tables.
  set_source_files_properties(${messages} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
endfunction()

# A disabled case of <module>_test that shows a bug of docs/known-issues.md. It must fail, with a
# message that matches `failure`.
function(add_open_test module case failure)
  if(NIGHTJAR_TESTS AND NOT NIGHTJAR_SANITIZE)
    add_test(NAME ${module}.${case}_open COMMAND ${module}_test --gtest_also_run_disabled_tests
                                                 --gtest_filter=${case})
    set_tests_properties(${module}.${case}_open PROPERTIES PASS_REGULAR_EXPRESSION ${failure})
  endif()
endfunction()

# Makes the library nightjar_<name> from the sources and messages under this folder, linked to the
# other arguments, and the test program <name>_test from its *_test.cc files.
function(nightjar_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS *_test.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|main)\\.cc$")
  add_library(nightjar_${name} STATIC ${sources})
  set_target_properties(nightjar_${name} PROPERTIES LINKER_LANGUAGE CXX)
  foreach(source IN LISTS sources tests)
    # Highway has such a file include itself, which works only once in a unit.
    file(STRINGS ${source} includes_itself REGEX "hwy/foreach_target.h")
    if(includes_itself)
      set_source_files_properties(${source} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
    endif()
  endforeach()
  if(NOT name IN_LIST hot_modules)
    set_target_properties(nightjar_${name} PROPERTIES UNITY_BUILD ON)
  endif()
  target_include_directories(nightjar_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                                     ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(nightjar_${name} PUBLIC ${ARGN})
  add_dependencies(nightjar_${name} layers)
  add_messages(nightjar_${name})
  if(NIGHTJAR_TESTS AND tests)
    add_executable(${name}_test ${tests})
    set_target_properties(${name}_test PROPERTIES UNITY_BUILD ON)
    target_link_libraries(${name}_test PRIVATE nightjar_${name} GTest::gmock GTest::gtest_main)
    # A process for each test, so that those which wait or compute for long run side by side.
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                         DISCOVERY_TIMEOUT 120 NO_PRETTY_VALUES
                         PROPERTIES ENVIRONMENT AWS_EC2_METADATA_DISABLED=true)
  endif()
endfunction()
