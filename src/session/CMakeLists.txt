nightjar_module(session nightjar_weights absl::strings)
