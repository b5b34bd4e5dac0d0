nightjar_module(session nightjar_table absl::strings)
