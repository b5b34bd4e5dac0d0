#include "io/os/companion.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <spawn.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <filesystem>

namespace nightjar {

std::string FindCompanion(const std::string& name) {
  Dl_info info{};
  link_map* module = nullptr;
  dladdr1(reinterpret_cast<void*>(&FindCompanion), &info, reinterpret_cast<void**>(&module),
          RTLD_DL_LINKMAP);
  const bool in_library = module != nullptr && module->l_name[0] != '\0';
  const char* own = in_library ? module->l_name : "/proc/self/exe";
  struct stat ours {};
  if (stat(own, &ours) != 0) return "";
  std::error_code error;
  std::filesystem::path folder = in_library ? std::filesystem::canonical(own, error)
                                            : std::filesystem::read_symlink(own, error);
  while (folder.has_relative_path()) {
    folder = folder.parent_path();
    std::string program = folder / "libexec/nightjar" / name;
    struct stat found {};
    if (stat(program.c_str(), &found) == 0 && found.st_uid == ours.st_uid) return program;
  }
  return "";
}

pid_t StartCompanion(std::string program, int fd, int as_fd) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, fd, as_fd);
  for (const int other : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (other != as_fd) posix_spawn_file_actions_addopen(&actions, other, "/dev/null", O_RDWR, 0);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  const std::array<char*, 2> arguments{program.data(), nullptr};
  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, program.c_str(), &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  return error == 0 ? pid : 0;
}

}  // namespace nightjar
