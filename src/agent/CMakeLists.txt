nightjar_module(agent nightjar_job absl::random_random)
