#!/usr/bin/python3
"""A primary whose disk fails every read keeps its lead, and no replica of its shard catches up.

A job has the default three servers. The disk of server 0 begins to fail its reads with EIO, while
writes still succeed. Server 1 is then lost with its disk. Server 2 is healthy, in sync, and could
send every shard. But server 0 stays the primary of shard 0. It fails to read its files, writes a
whole snapshot at full speed, fails to read that, and so on for ever. It is never replaced, and status
does not name its disk. If server 2 is then lost too, the job stands still.

Kind: hang.
--control: no read fails.
"""

import glob
import os
import signal

import rig

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int fd, void* to, size_t size, off_t at) {
  char link[40], path[600] = "", bad[600] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(getenv("BAD_DISK"), bad, sizeof bad - 1) > 0 &&
      readlink(link, path, sizeof path - 1) > 0 && strstr(path, bad) && strstr(path, "/shard-")) {
    return errno = EIO, -1;
  }
  return syscall(SYS_pread64, fd, to, size, at);
}
"""
WORKER = """
import time, numpy as np, nightjar
task = nightjar.join()
while True:
    task.push(task.route(0, np.arange(1000)), np.ones(1000, int))
    task.wait_until_saved(task.commit())
    time.sleep(0.05)
"""

rig.begin(170)
rig.ENV.update(LD_PRELOAD=rig.preload("shim.so", SHIM), BAD_DISK=rig.path("bad"))
rig.write("worker.py", WORKER)
rig.write("job.toml", "[[matrix]]\nname = 'n'\nrule = 'count'\n")
store = rig.Etcd().url
rig.agents(store, 4, "--", "/usr/bin/python3", rig.path("worker.py"))  # One is to spare.
job = rig.start("run", "job.toml", "--store", store, "--workers", 1, "--out", rig.path("model"))


def status():
    return rig.ask("status", store) or {}


def is_whole(now):
    shards = now.get("shards", [])
    return len(shards) == 3 and all(len(shard["in_sync"]) == 3 for shard in shards)


rig.until(lambda: is_whole(now := status()) and sum(rig.steps_of(now)) > 20, 60, "training", 0.2)
before = status()
primary = before["shards"][0]["primary"]
lost = before["servers"][(primary + 1) % 3]
if not rig.CONTROL:
    os.symlink(before["servers"][primary]["state_dir"] + "/", "bad")
rig.signal_all([lost["pid"]], signal.SIGSTOP)
for name in glob.glob(lost["state_dir"] + "/shard-*"):
    os.remove(name)
rig.signal_all([lost["pid"]], signal.SIGKILL)
rig.until(lambda: rig.replacements(status()), 30, "the replacement", 0.2)

if rig.wait_for(lambda: is_whole(status()), 75, 0.5):
    rig.end(0, f"all shards have three replicas; replaced: {rig.replacements(status())}")
now = status()
failures = rig.run("logs", "--store", store, "--process", f"server-{primary}").out.count(
    "reading back"
)
rig.end(
    1,
    f"75 s after one loss, shard 0 has only {now['shards'][0]['in_sync']} in sync, and server "
    f"{now['shards'][0]['primary']} still leads it after {failures} failed reads; "
    f"replaced: {rig.replacements(now)}; status says: {now.get('short_shards')}",
)
