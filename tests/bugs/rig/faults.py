"""Libraries that make a process's disk hang or crawl."""

import os
import signal
from pathlib import Path

from .places import NIGHTJAR, ROOT, path, write
from .processes import ENV, finish, preload, spawn, until

FAULTY_STORAGE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* An order is a file $WORK/VERB.ROLE.N that holds a part of a path and a number. */
static int order(const char *verb, int n, int fd, char *name, long *number) {
  static char role[64];
  char text[700] = "", path[700] = "", part[300];
  if (!role[0]) {
    int own = open("/proc/self/cmdline", O_RDONLY | O_CLOEXEC);
    if (read(own, text, sizeof text - 2) > 0) snprintf(role, sizeof role, "%.20s", text + strlen(text) + 1);
    close(own);
  }
  sprintf(name, "%s/%s.%s.%d", getenv("WORK"), verb, role, n);
  FILE *file = fopen(name, "re");
  if (!file) return 0;
  int fields = fscanf(file, "%299s %ld", part, number);
  fclose(file);
  sprintf(text, "/proc/self/fd/%d", fd);
  return fields == 2 && readlink(text, path, sizeof path - 1) > 0 && strstr(path, part);
}

/* Each order makes one call of one process hang. */
static void maybe_hang(const char *verb, int fd) {
  static int has_hung;
  char name[700], taken[720];
  long unused;
  for (int n = 0; n < 4 && !has_hung; n++) {
    if (!order(verb, n, fd, name, &unused)) continue;
    sprintf(taken, "%s.taken", name);
    if (rename(name, taken) == 0) for (has_hung = 1;;) sleep(100);
  }
}

ssize_t pread(int fd, void *to, size_t size, off_t at) {
  static pthread_mutex_t spindle = PTHREAD_MUTEX_INITIALIZER;
  maybe_hang("hang-read", fd);
  ssize_t got = ((ssize_t(*)(int, void *, size_t, off_t))dlsym(RTLD_NEXT, "pread"))(fd, to, size, at);
  char name[700];
  long per_second;
  if (got > 0 && order("slow-read", 0, fd, name, &per_second)) {
    pthread_mutex_lock(&spindle);
    usleep(got * 1e6 / per_second);
    pthread_mutex_unlock(&spindle);
  }
  return got;
}

int fsync(int fd) {
  maybe_hang("hang-sync", fd);
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd);
}
"""


# The rename to the given name never returns.
SLOW_RENAME = r"""
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int renameat(int, const char *, int, const char *);

int rename(const char *from, const char *to) {
  const char *name = strrchr(to, '/');
  if (name && !strcmp(name + 1, getenv("SLOW_NAME"))) {
    for (mkdir(getenv("SLOW_SIGN"), 0777);;) pause();
  }
  return renameat(-100, from, -100, to);
}
"""


def faulty_storage():
    """The environment in which processes obey the orders described above."""
    return {"LD_PRELOAD": preload("storage.so", FAULTY_STORAGE)}


def apply_brake():
    """Jobs crawl until `release_brake`, so none ends before its fault. Start agents after this."""
    write("brake", "")
    library = preload("brake.so", Path(ROOT, "tests/brake.c").read_text())
    ENV.update(LD_PRELOAD=library, NIGHTJAR_TEST_BRAKE=path("brake"))


def release_brake():
    os.remove(path("brake"))


def interrupt_at_rename(name, *words):
    """Interrupts a command as it is about to give a file this name. Returns its exit code."""
    library, sign = preload("slow.so", SLOW_RENAME), path("renaming")
    child = spawn([NIGHTJAR, *words], dict(LD_PRELOAD=library, SLOW_NAME=name, SLOW_SIGN=sign))
    until(lambda: os.path.exists(sign), 40, "the publication")
    child.send_signal(signal.SIGINT)
    return finish(child)[0]
