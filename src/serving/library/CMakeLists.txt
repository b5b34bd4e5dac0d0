# libnightjar_model, behind nightjar/model.h. It is built from the same sources as the command, but
# only from those that read and score a model, and the linker drops the rest of even these.
set(sources
  base/status.cc base/storage_progress.cc base/time_spent.cc
  io/blob/blob.cc io/blob/kept_heads.cc io/blob/leased_mapping.cc io/blob/local_backend.cc io/blob/open_file.cc
  data/input/encode/column_encoder.cc data/input/encode/column_names.cc data/input/encode/kept_text.cc
  data/input/encode/list_literals.cc data/input/encode/raw_numbers.cc data/input/encode/timestamps.cc
  data/input/encode/other_spellings.cc data/input/encode/row_id.cc data/input/encode/vector_columns.cc
  data/input/encode/durations.cc data/input/encode/labels.cc data/input/encode/typed_values.cc data/input/encode/values.cc
  data/input/encode/amount_marks.cc data/input/encode/date_layouts.cc
  registry/model_io/manifest.cc registry/model_io/metrics.cc registry/model_io/part_file.cc
  registry/model_io/report_checksum.cc registry/model_io/table_size.cc
  registry/model_io/row_changes.cc registry/model_io/version_rows.cc
  learn/calibration/day_levels.cc
  learn/models/deep/column_products.cc learn/models/deep/rectified_layer.cc learn/models/deep/embedded_rows.cc
  learn/models/deep/folded_columns.cc learn/models/deep/strip_sums.cc learn/models/deep/vector_inputs.cc
  learn/models/deep/feature_lister.cc learn/models/deep/multiply.cc learn/models/deep/network.cc
  learn/models/formula.cc learn/models/covariance_finder.cc learn/models/served_matrix.cc learn/models/value_scales.cc
  learn/models/layered_rows.cc learn/models/ranked_weights.cc learn/models/sorted_rows.cc
  serving/predict/mapped_weights.cc serving/predict/open_part.cc serving/predict/open_tables.cc
  serving/predict/explanation.cc serving/predict/key_filter.cc serving/predict/live_model.cc serving/predict/model.cc
  serving/predict/scorer.cc serving/predict/spelling_check.cc serving/predict/value_scorer.cc
  job/outputs.cc job/series.cc job/shape.cc core/protocol/shard_map.cc
  serving/library/c_interface.cc serving/library/no_remote_storage.cc
  core/table/arithmetic.cc core/table/noise.cc
  core/table/key_index.cc core/table/matrix_spec.cc core/table/row_block.cc
  core/table/snapshot_upgrade.cc core/table/zeroed_memory.cc)
list(TRANSFORM sources PREPEND ${PROJECT_SOURCE_DIR}/src/)
file(GLOB formulas CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/learn/models/*/*_formula.cc)
list(APPEND sources ${formulas})
# As in the command, or a network with cross layers would round differently here.
set_source_files_properties(${PROJECT_SOURCE_DIR}/src/learn/models/deep/network.cc
                            PROPERTIES COMPILE_OPTIONS "-O3;-fno-trapping-math;-ffp-contract=fast")

# Protobuf ends a process in which two libraries register the same name. This one may share a
# process with the client library or the Python module, so its messages get another namespace. They
# lose the marks of holds.proto, since an option cannot be registered twice either.
set(here ${CMAKE_CURRENT_BINARY_DIR})
foreach(name IN ITEMS core/protocol/shape job/gate job/job job/module job/schema)
  set(proto ${PROJECT_SOURCE_DIR}/src/${name}.proto)
  set(copy served/${name})
  cmake_path(GET copy PARENT_PATH folder)
  file(MAKE_DIRECTORY ${here}/${folder})
  add_custom_command(
    OUTPUT ${copy}.proto
    COMMAND sed -e "s|^package nightjar|&_served|" -e "s|^import \"|&served/|"
                -e "/^import.*holds.proto/d" -e "s| .(holds) = [A-Z]*.||" ${proto} > ${copy}.proto
    DEPENDS ${proto} VERBATIM)
  list(APPEND copies ${copy}.proto)
  list(APPEND messages ${copy}.pb.cc ${copy}.pb.h)
endforeach()
add_custom_command(OUTPUT ${messages} COMMAND protobuf::protoc -I . --cpp_out . ${copies} DEPENDS ${copies})
add_custom_target(served_messages DEPENDS ${messages})
add_dependencies(protocol_sources served_messages)

add_library(model SHARED ${sources} ${messages})
add_dependencies(model served_messages)
set_target_properties(model PROPERTIES UNITY_BUILD OFF) # Modules may share file-local names.
target_compile_definitions(model PRIVATE nightjar=nightjar_served)
target_compile_options(model PRIVATE -ffunction-sections -fdata-sections -fvisibility=hidden -fopenmp-simd)
target_include_directories(model SYSTEM PRIVATE ${here} ${here}/served)
target_include_directories(model PRIVATE ${PROJECT_SOURCE_DIR}/src
                           PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(model PRIVATE absl::statusor absl::flat_hash_map absl::str_format absl::time
                                    protobuf::libprotobuf PkgConfig::hwy Threads::Threads)
# dlclose must not unload it, since the thread that watches leases never ends.
target_link_options(model PRIVATE LINKER:--gc-sections,--as-needed,-z,defs,-z,nodelete
                                  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(model PROPERTIES OUTPUT_NAME nightjar_model VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR} LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

if(NIGHTJAR_TESTS)
  add_executable(serve_test model_test.cc)
  target_link_libraries(serve_test PRIVATE model nightjar_model_io GTest::gmock GTest::gtest_main)
  add_test(NAME serve COMMAND serve_test)
endif()
