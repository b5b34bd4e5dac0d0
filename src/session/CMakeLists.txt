nightjar_module(session nightjar_protocol absl::strings)
