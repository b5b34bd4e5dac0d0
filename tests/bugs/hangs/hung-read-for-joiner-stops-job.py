#!/usr/bin/python3
"""One read that hangs while a primary sends its files to a new replica is never noticed.

A job has two servers. One is lost with its disk, and its successor needs the shards. One read of the
survivor's files never returns. Its other reads and all its writes work. The successor never gets
that shard, so nothing commits. Nobody is replaced, and the job neither goes on nor fails. Release
0.3.0 replaces the survivor as `disk_failed`, and goes on within 13 s.

--control: no read hangs.
"""

import glob
import os
import signal

import rig

SHIM = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int fd, void* to, size_t size, off_t at) {
  char link[40], path[600] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (at > (12 << 20) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/shard-0.") &&
      unlink(getenv("HANG_ONE_READ")) == 0) {
    for (;;) sleep(100);
  }
  return syscall(SYS_pread64, fd, to, size, at);
}
"""
WORKER = """
import time, numpy as np, nightjar
task = nightjar.join()
while True:
    keys = np.arange(20000) + 20000 * task.step if task.step < 10 else np.arange(10)
    task.push(task.route(0, keys), np.ones((len(keys), 64), np.float32))
    task.wait_until_saved(task.commit())
    time.sleep(0.05)
"""

rig.begin(170)
order, state = rig.path("hang"), rig.path("state")
rig.ENV.update(LD_PRELOAD=rig.preload("shim.so", SHIM), HANG_ONE_READ=order)
options = ["--servers", 2, "--workers", 1, "--state", state, "--out", "model"]
job = rig.start_worker("[[matrix]]\nname = 'sums'\nwidth = 64\n", WORKER, *options)


def status():
    return rig.status("--state", state)


def steps():
    return sum(task["steps"] for task in status().get("tasks", []))


rig.until(lambda: steps() > 20, 60, "training", every=0.2)
lost = status()["servers"][1]
if not rig.CONTROL:
    rig.write(order, "")
rig.signal_all([lost["pid"]], signal.SIGSTOP)
for name in glob.glob(lost["state_dir"] + "/shard-*"):
    os.remove(name)
rig.signal_all([lost["pid"]], signal.SIGKILL)
rig.until(lambda: not os.path.exists(order), 30, "the read")

took = rig.seconds_until_all_advance(status, 75, by=100)
now = status()
if took is not None:
    rig.end(0, f"training went on within {took:.0f} s; replaced: {rig.replacements(now)}")
rig.end(
    1,
    f"no progress 75 s after one read hung; the job is {now.get('state')}; "
    f"replaced: {rig.replacements(now)}; status says: {now.get('explanation')}",
)
