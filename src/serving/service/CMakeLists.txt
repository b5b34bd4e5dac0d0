find_package(Boost 1.74 CONFIG REQUIRED)
find_package(simdjson REQUIRED)
nightjar_module(service nightjar_predict Boost::headers simdjson::simdjson)
target_compile_definitions(nightjar_service PRIVATE NIGHTJAR_VERSION="${PROJECT_VERSION}")
# Beast takes as long to compile as all the rest.
set_source_files_properties(http_service.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
