nightjar_module(client nightjar_protocol nightjar_runtime $<TARGET_NAME_IF_EXISTS:nightjar_input> absl::strings)
