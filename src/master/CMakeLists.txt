nightjar_module(master nightjar_protocol absl::str_format)
