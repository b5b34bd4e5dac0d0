nightjar_module(gate nightjar_model_io absl::flat_hash_map absl::str_format)
