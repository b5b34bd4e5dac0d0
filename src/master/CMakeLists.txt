nightjar_module(master nightjar_weights absl::str_format)
