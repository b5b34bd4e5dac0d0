// Gives files in memory the speed of a disk. The linker sends the program's pwrite and fdatasync
// here. Each process has a disk of its own, which serves its threads' writes in order of arrival.
#include <unistd.h>

#include <mutex>
#include <thread>

#include "base/time.h"
#include "settings.h"

namespace nightjar {
namespace {

constexpr Duration kSyncTime = 1500us;

// Returns when the disk will have written these bytes, and all that came before them.
Time QueueWrite(size_t bytes) {
  static const double seconds_of_byte = 1e-6 / RigNumber("PACE_DISK_MB_S");
  static std::mutex mutex;
  static Time free_at;
  const std::chrono::duration<double> takes(static_cast<double>(bytes) * seconds_of_byte);
  const std::lock_guard lock(mutex);
  free_at = std::max(free_at, Time::clock::now()) + std::chrono::duration_cast<Duration>(takes);
  return free_at;
}

}  // namespace
}  // namespace nightjar

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" {

ssize_t __real_pwrite(int fd, const void* bytes, size_t size, off_t offset);
int __real_fdatasync(int fd);

ssize_t __wrap_pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  const nightjar::Time done = nightjar::QueueWrite(size);
  const ssize_t written = __real_pwrite(fd, bytes, size, offset);
  if (written > 0) std::this_thread::sleep_until(done);
  return written;
}

int __wrap_fdatasync(int fd) {
  std::this_thread::sleep_for(nightjar::kSyncTime);
  return __real_fdatasync(fd);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
