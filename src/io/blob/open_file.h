// A file descriptor, with errors that name the file.
#pragma once

#include <sys/stat.h>

#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "io/os/descriptor.h"

namespace nightjar {

// The current errno, as blob.h classifies it.
absl::Status FileError(std::string_view action, const std::string& path);

class OpenFile {
 public:
  static absl::StatusOr<OpenFile> Open(const std::string& path, int flags);
  // A new file on the disk of `folder`, which is gone once it is closed.
  static absl::StatusOr<OpenFile> Nameless(const std::string& folder);

  absl::StatusOr<size_t> ReadAt(uint64_t offset, std::span<char> buffer) const;
  absl::Status Write(std::string_view bytes) const;
  absl::Status Sync() const;
  absl::StatusOr<struct stat> Stat() const;

  void Disown() { descriptor_.release(); }  // Its number now belongs to someone else.

  int descriptor() const { return descriptor_.get(); }
  const std::string& path() const { return path_; }

 private:
  OpenFile(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}

  Descriptor descriptor_;
  std::string path_;
};

}  // namespace nightjar
