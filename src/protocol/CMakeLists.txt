nightjar_module(protocol nightjar_base protobuf::libprotobuf)

set(generated ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated})
file(GLOB protos CONFIGURE_DEPENDS *.proto)
foreach(proto IN LISTS protos)
  cmake_path(GET proto STEM name)
  set(outputs ${generated}/protocol/${name}.pb.cc ${generated}/protocol/${name}.pb.h)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated} ${proto}
    DEPENDS ${protos})
  target_sources(nightjar_protocol PRIVATE ${outputs})
endforeach()
target_include_directories(nightjar_protocol SYSTEM PUBLIC ${generated})
