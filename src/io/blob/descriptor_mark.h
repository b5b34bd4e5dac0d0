// A program that uses Nightjar as a library may close descriptors that it does not know, as a
// daemon does, and open its own files under their numbers. So a descriptor that is kept between
// calls is marked, and is neither used nor closed once its mark is gone.
#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include <atomic>

namespace nightjar {

class DescriptorMark {
 public:
  // The mark is the file and its position, so the descriptor must be read only with `pread`.
  explicit DescriptorMark(int descriptor) : descriptor_(descriptor) {
    static std::atomic<off_t> marks = 0;
    position_ = lseek(descriptor, ++marks, SEEK_SET);
    fstat(descriptor, &file_);
  }

  bool IsThere() const {
    if (descriptor_ < 0) return true;  // It could not be opened, so nobody can have closed it.
    struct stat now {};
    return fstat(descriptor_, &now) == 0 && now.st_dev == file_.st_dev &&
           now.st_ino == file_.st_ino && lseek(descriptor_, 0, SEEK_CUR) == position_;
  }

 private:
  int descriptor_;
  off_t position_ = 0;
  struct stat file_ {};
};

}  // namespace nightjar
