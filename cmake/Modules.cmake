# Most of a file's compile time goes to the same headers, so a module is compiled as one unit, and
# its file-local names must be unique. The modules that every row passes through are left as
# separate files, so that an edit in one cannot change what is inlined in another.
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
set(hot_modules client input models net os replica session storage table train)

include(GoogleTest)

add_custom_target(layers COMMAND ${CMAKE_COMMAND} -DSOURCES=${PROJECT_SOURCE_DIR}/src
                                 -P ${PROJECT_SOURCE_DIR}/cmake/CheckLayers.cmake)

# Makes the library nightjar_<name> from the sources under this folder, linked to the other arguments,
# and the test program <name>_test from its *_test.cc files.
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
