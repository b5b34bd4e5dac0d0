nightjar_module(client nightjar_protocol nightjar_runtime nightjar_input absl::strings)
