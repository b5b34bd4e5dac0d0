#include "io/blob/open_file.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace {
thread_local int range_sync_error = 0;
}  // namespace

// The linker sends this program's calls of sync_file_range here.
// NOLINTNEXTLINE(*-reserved-identifier,*-identifier-naming,cert-dcl*)
extern "C" int __wrap_sync_file_range(int fd, off_t offset, off_t size, unsigned flags) {
  if (range_sync_error == 0)
    return static_cast<int>(syscall(SYS_sync_file_range, fd, offset, size, flags));
  errno = range_sync_error;
  return -1;
}

namespace nightjar {
namespace {

TEST(OpenFile, SyncsWithoutSyncFileRangeButReportsAFailedWrite) {
  const OpenFile file = OpenFile::Nameless(testing::TempDir()).value();
  ASSERT_EQ(ftruncate(file.descriptor(), 40 << 20), 0);
  for (const int error : {ENOSYS, EOPNOTSUPP, EIO, ENOSPC, 0}) {
    range_sync_error = error;
    EXPECT_EQ(file.Sync().ok(), error != EIO && error != ENOSPC) << error;
  }
}

}  // namespace
}  // namespace nightjar
