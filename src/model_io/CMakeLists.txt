find_package(nlohmann_json REQUIRED)
nightjar_module(model_io nightjar_weights nightjar_blob nightjar_input nlohmann_json::nlohmann_json
                absl::str_format absl::flat_hash_set)
