nightjar_module(master nightjar_protocol nightjar_model absl::str_format)
