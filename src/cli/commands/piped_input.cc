#include "cli/commands/piped_input.h"

#include <fcntl.h>

#include <filesystem>

#include "io/os/files.h"

namespace nightjar {
namespace {

absl::Status CopyToEnd(int from, const std::string& name, BlobWriter& to) {
  std::vector<char> buffer(1 << 20);
  fcntl(from, F_SETPIPE_SZ, buffer.size());  // Fewer wake-ups, if it is a pipe.
  while (true) {
    const ssize_t count = read(from, buffer.data(), buffer.size());
    if (count == 0) return absl::OkStatus();
    if (count < 0) return FileError("read", name);
    NJ_RETURN_IF_ERROR(to.Append({buffer.data(), static_cast<size_t>(count)}));
  }
}

}  // namespace

absl::Status PipedInput::Copy(std::vector<std::string>& paths) {
  for (std::string& path : paths) {
    const bool standard = path == "-" || path == "/dev/stdin";
    if (std::error_code absent; !standard && !std::filesystem::is_fifo(path, absent)) continue;
    std::error_code unnamed;
    const std::string pipe =
        standard ? "standard input" : std::filesystem::weakly_canonical(path, unnamed).string();
    if (!emptied_.insert(unnamed ? path : pipe).second) {
      return absl::InvalidArgumentError((standard ? pipe : path) +
                                        " is named twice, and can be read only once");
    }
    const Descriptor from(standard ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY));
    if (!from) return FileError("open", path);
    NJ_ASSIGN_OR_RETURN(copies_.emplace_back(), NamelessFile::Create("piped input"));
    NamelessFile& copy = *copies_.back();
    NJ_RETURN_IF_ERROR(CopyToEnd(from.get(), path, copy));
    if (standard) {  // Messages then name it as the user knows it.
      dup2(copy.descriptor(), STDIN_FILENO);
      path = "/dev/stdin";
    } else {
      path = copy.path();
    }
  }
  return absl::OkStatus();
}

}  // namespace nightjar
