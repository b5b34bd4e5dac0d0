#include "io/blob/nameless_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>

#include "io/blob/open_file.h"

namespace nightjar {

absl::StatusOr<std::unique_ptr<NamelessFile>> NamelessFile::Create(std::string contents) {
  auto made = std::make_unique<NamelessFile>();
  made->contents_ = std::move(contents);
  const char* given = std::getenv("TMPDIR");
  made->folder_ = given != nullptr && *given != 0 ? given : "/tmp";
  std::string name = made->folder_ + "/nightjar-XXXXXX";
  made->file_ = Descriptor(mkostemp(name.data(), O_CLOEXEC));
  if (!made->file_) return FileError("make a file in", made->folder_);
  unlink(name.c_str());
  return made;
}

absl::Status NamelessFile::Append(std::string_view bytes) {
  const std::string action = "keep " + contents_ + " in $TMPDIR,";
  while (!bytes.empty()) {
    const ssize_t written = write(descriptor(), bytes.data(), bytes.size());
    if (written < 0) return FileError(action, folder_);
    bytes.remove_prefix(written);
  }
  return absl::OkStatus();
}

}  // namespace nightjar
