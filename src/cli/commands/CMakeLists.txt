find_package(CLI11 REQUIRED)
nightjar_module(cli
  CLI11::CLI11
  nightjar_roles
  nightjar_export
  nightjar_forget
  nightjar_generate
  nightjar_train
  nightjar_predict
  nightjar_service
  nightjar_protocol
  nightjar_net
  nightjar_replica
)
add_executable(nightjar main.cc)
target_link_libraries(nightjar PRIVATE nightjar_cli)
target_compile_definitions(nightjar PRIVATE NIGHTJAR_VERSION="${PROJECT_VERSION}")
set_target_properties(nightjar PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
