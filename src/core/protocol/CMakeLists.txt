pkg_check_modules(hwy REQUIRED IMPORTED_TARGET GLOBAL libhwy)
nightjar_module(protocol nightjar_base protobuf::libprotobuf PkgConfig::hwy)

set(generated ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated})
file(GLOB_RECURSE protos CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.proto)
foreach(proto IN LISTS protos)
  cmake_path(RELATIVE_PATH proto BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/src OUTPUT_VARIABLE name)
  cmake_path(REMOVE_EXTENSION name)
  set(outputs ${generated}/${name}.pb.cc ${generated}/${name}.pb.h)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated} ${proto}
    DEPENDS ${protos})
  list(APPEND protocol_sources ${outputs})
endforeach()
add_custom_target(protocol_sources DEPENDS ${protocol_sources})
add_dependencies(nightjar_protocol protocol_sources)
target_sources(nightjar_protocol PRIVATE ${protocol_sources})
target_include_directories(nightjar_protocol SYSTEM PUBLIC ${generated})
# Generated files share the names of their static tables.
set_target_properties(nightjar_protocol PROPERTIES UNITY_BUILD OFF)
