nightjar_module(model nightjar_protocol absl::str_format)
