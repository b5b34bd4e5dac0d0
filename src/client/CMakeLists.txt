nightjar_module(client nightjar_protocol absl::strings)
