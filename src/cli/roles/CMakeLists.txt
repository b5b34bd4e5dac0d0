nightjar_module(roles nightjar_agent nightjar_submit absl::random_random)
