nightjar_module(master nightjar_weights nightjar_model absl::str_format)
