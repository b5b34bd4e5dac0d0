nightjar_module(base absl::status absl::statusor absl::strings absl::flat_hash_map spdlog::spdlog
                Threads::Threads)
