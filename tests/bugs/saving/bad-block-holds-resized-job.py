#!/usr/bin/python3
"""A job with no earlier save point is resized. A block of one part goes bad after it was read back.

The old job must go on (resize.md, "The new servers cannot load the save point").
--control: the job has an earlier save point."""

import rig
from rig import chains

# Once its save point has a manifest, the part of shard 1 of any later save point gives EIO.
BAD_BLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t pread(int fd, void *to, size_t size, off_t at) {
  char link[40], name[4096] = "", *end;
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, name, sizeof name - 1) > 0 && (end = strstr(name, "-shard1-part.snapshot")) &&
      !strstr(name, getenv("SOUND"))) {
    strcpy(end, ".manifest");
    if (access(name, F_OK) == 0) return errno = EIO, -1;
  }
  return ((ssize_t(*)(int, void *, size_t, off_t))dlsym(RTLD_NEXT, "pread"))(fd, to, size, at);
}
"""

rig.begin(200)
rig.apply_brake()
libraries = f"{rig.ENV['LD_PRELOAD']} {rig.preload('bad.so', BAD_BLOCK)}"
rig.ENV.update(LD_PRELOAD=libraries, SOUND="-save1-" if rig.CONTROL else "none")
night = ["train", *chains.write_night(300_000), "--workers", 2, "--servers", 3, "--step-rows", 20]
rig.start(*night, *["--save-every", "10s"] * rig.CONTROL, "--out", "model", "--state", "state")


def status():
    return rig.status("--state", "state")


ready = "save_point" if rig.CONTROL else "rows_trained"
rig.until(lambda: status().get(ready), 60, "training", 0.2)
began, resize = rig.clock(), rig.start("resize", "--state", "state", "--servers", 6)
if rig.wait_for(lambda: resize.code is not None, 100):
    resize.code == 1 or rig.give_up(f"resize exited {resize.code}")
    rig.conclude(False, f"the resize was undone after {rig.clock() - began:.0f} s: {resize.last}")
now = status()
rig.conclude(True, f"no training for 100 s. The job is {now['state']}: {now['explanation']}")
