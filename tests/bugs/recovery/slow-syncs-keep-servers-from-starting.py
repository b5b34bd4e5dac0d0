#!/usr/bin/python3
"""Every sync takes 2 s, as on a busy disk. The job goes on slowly. Then two servers are killed, and no successor ever starts.

Each syncs all the folders above its own before its first report, and is killed as silent.
--control: the disks are quick again at the kill. Needs root, for private namespaces.
"""

import signal
import sys
import time

import rig

SLOW_SYNCS = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void delay(void) {
  char order[700];
  snprintf(order, sizeof order, "%s/slow", getenv("WORK"));
  if (access(order, F_OK) == 0) sleep(2);
}
int fsync(int fd) { delay(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { delay(); return syscall(SYS_fdatasync, fd); }
"""

folder = rig.begin(250)
rig.call("cc", "-x", "c", "-shared", "-fPIC", "-o", folder / "slow.so", "-", text=SLOW_SYNCS)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(
    folder,
    ["master,server,worker"] * 3,
    worker,
    agent_env={"LD_PRELOAD": str(folder / "slow.so")},
    boot=False,
)
rig.call("mkdir", "/run/disk")
rig.call("mount", "-t", "tmpfs", "disk", "/run/disk")
for box in (
    cluster.boxes
):  # As deep as the guide's /var/tmp/nightjar, on a disk without other mounts above it.
    box.words[box.words.index(box.state)] = f"/run/disk/var/tmp/{box.name}"
    box.boot()
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", 3, "--agents", 3, "--out", folder / "model"
)
if rig.seconds_until_all_advance(cluster.status, 60) is None:
    rig.give_up("the job did not start")
(folder / "slow").touch()
time.sleep(3)
if rig.seconds_until_all_advance(cluster.status, 40, by=3) is None or rig.replacements(
    status := cluster.status()
):
    rig.give_up("the job does not run on such disks anyway")
if "--control" in sys.argv:
    (folder / "slow").unlink()
rig.signal_all([server["pid"] for server in status["servers"][:2]], signal.SIGKILL)
time.sleep(5)
took = rig.seconds_until_all_advance(cluster.status, 100, by=2)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"all advanced after {took} s; replaced: {rig.replacements(status)}; status: {status['explanation']!r}",
)
