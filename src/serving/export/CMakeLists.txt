nightjar_module(export nightjar_predict)

# ONNX's own schema is compiled in, so that no machine needs its library.
find_file(NIGHTJAR_ONNX_SCHEMA onnx/onnx.proto REQUIRED)
cmake_path(GET NIGHTJAR_ONNX_SCHEMA PARENT_PATH schemas)
set(messages ${generated}/onnx.pb.cc ${generated}/onnx.pb.h)
add_custom_command(
  OUTPUT ${messages}
  COMMAND protobuf::protoc -I ${schemas} --cpp_out ${generated} ${NIGHTJAR_ONNX_SCHEMA}
  DEPENDS ${NIGHTJAR_ONNX_SCHEMA})
add_custom_target(onnx_messages DEPENDS ${messages})
add_dependencies(nightjar_export onnx_messages)
add_dependencies(protocol_sources onnx_messages)
target_sources(nightjar_export PRIVATE ${messages})
set_source_files_properties(${messages} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
