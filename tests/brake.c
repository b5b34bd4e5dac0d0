// Preloaded into a test's processes, it keeps a job from ending before its faults.
//
// While the file that NIGHTJAR_TEST_BRAKE names exists, each sync of a replica's file takes 0.1 s
// longer. A process gets a run-up, some syncs at full speed, at its start and when the file grows.
#define _GNU_SOURCE
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kFirstSyncs = 500, kRunUpSyncs = 100, kNaps = 20, kNapMicroseconds = 5000 };

static bool BelongsToReplica(int fd) {
  char link[32];
  char path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/shard-") != NULL;
}

static bool MustWait(void) {
  static atomic_long run_ups, syncs_left = kFirstSyncs;
  const char* path = getenv("NIGHTJAR_TEST_BRAKE");
  struct stat brake;
  if (path == NULL || stat(path, &brake) != 0) return false;
  if (atomic_exchange(&run_ups, brake.st_size) != brake.st_size) syncs_left = kRunUpSyncs;
  return syncs_left-- <= 0;
}

int fdatasync(int fd) {
  if (BelongsToReplica(fd)) {
    for (int nap = 0; nap < kNaps && MustWait(); ++nap) usleep(kNapMicroseconds);
  }
  return (int)syscall(SYS_fdatasync, fd);
}
