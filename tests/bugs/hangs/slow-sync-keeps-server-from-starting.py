#!/usr/bin/python3
"""A sync of the root folder takes 14 s, as beside another program's heavy writing. A server is killed,
and no successor ever starts: each is replaced as silent while it syncs the folders above its own.

Kind: hang
--control: that sync is quick.
"""

import signal

import rig

SHIM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  char link[40], path[8];
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path) == 1 && !access(getenv("SLOW_ROOT"), F_OK)) sleep(14);
  return syscall(SYS_fsync, fd);
}
"""

folder = rig.begin(150)
rig.ENV.update(LD_PRELOAD=rig.preload("shim.so", SHIM), SLOW_ROOT=rig.path("slow"))
toml, worker = rig.ticking_job(folder)
options = ["--workers", 1, "--servers", 3, "--state", "state", "--out", "model"]
rig.start("run", toml, *options, "--", *worker)


def status():
    return rig.status("--state", "state")


def is_repaired():
    now = status()
    return now and rig.replacements(now) and all(len(s["in_sync"]) == 3 for s in now["shards"])


before = rig.until(lambda: (s := status()) and sum(rig.steps_of(s)) > 5 and s, 50, "steps", 0.2)
if not rig.CONTROL:
    rig.write("slow", "")
rig.signal_all([before["servers"][1]["pid"]], signal.SIGKILL)
began = rig.clock()
repaired = rig.wait_for(is_repaired, 60, 0.3)
rig.conclude(
    not repaired, f"replaced after {rig.clock() - began:.0f} s: {rig.replacements(status())}"
)
