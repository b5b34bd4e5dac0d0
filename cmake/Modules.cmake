# Makes the library nightjar_<name> from this folder's sources, linked to the other arguments,
# and the test program <name>_test from its *_test.cc files.
function(nightjar_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB tests CONFIGURE_DEPENDS *_test.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|main)\\.cc$")
  add_library(nightjar_${name} STATIC ${sources})
  set_target_properties(nightjar_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(nightjar_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                                     ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(nightjar_${name} PUBLIC ${ARGN})
  if(NIGHTJAR_TESTS AND tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE nightjar_${name} GTest::gmock GTest::gtest_main)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()
