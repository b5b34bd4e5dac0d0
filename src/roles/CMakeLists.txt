nightjar_module(roles nightjar_submit absl::random_random)
