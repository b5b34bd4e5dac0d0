#!/usr/bin/python3
"""With two replicas, a server pauses while it writes an entry that its backup has already saved. The
master kills it, and the backup's machine is lost before the successor catches up. The paused server's disk
has every acknowledged update, yet the job waits five minutes for the lost one, and fails.

Kind: loss
--control: no write is under way when the server pauses.
"""

import os
import signal
import sys
import time

import rig

SHIM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int fd, const void* from, size_t size, off_t at) {
  char sign[700];
  sprintf(sign, "%s/stall-%s", getenv("WORK"), getenv("BOX"));
  while (!access(sign, F_OK)) usleep(20000);
  return syscall(SYS_pwrite64, fd, from, size, at);
}
"""

patience = 330 if "--wait" in sys.argv else 45
folder = rig.begin(patience + 200)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(
    folder,
    ["master,worker"] + ["server"] * 3,
    worker,
    agent_env={"LD_PRELOAD": rig.preload("shim.so", SHIM)},
)
job = cluster.start(
    "run", toml, "--workers", 1, "--servers", 2, "--agents", 4, "--out", folder / "model"
)


def whole():
    now = cluster.status()
    return (
        now and now["tasks"] and min(rig.steps_of(now)) > 20 and not now["degraded_shards"] and now
    )


paused, lost = rig.until(whole, 120, "steps", every=0.2)["servers"]
gone = cluster.box_at(lost["host"])
pids = gone.pids()
sign = folder / f"stall-{cluster.box_at(paused['host']).name}"
if not rig.CONTROL:
    sign.touch()
time.sleep(0.5)
rig.signal_all([paused["pid"]], signal.SIGSTOP)
time.sleep(0.1)
sign.unlink(missing_ok=True)
killed = rig.wait_for(lambda: not os.path.exists(f"/proc/{paused['pid']}"), 10, every=0.001)
rig.signal_all(pids, signal.SIGSTOP)
cluster.cut([(gone, box) for box in cluster.boxes])  # It loses power, and says no goodbye.
gone.crash()
if not killed:
    rig.signal_all([paused["pid"]], signal.SIGCONT)

took = rig.seconds_until_all_advance(cluster.status, patience, by=20)
if job.poll() is not None:
    rig.conclude(True, f"exit {job.poll()}: {rig.last_line((folder / 'train.out').read_text())}")
status = rig.until(cluster.status, 40, "the status")
rig.conclude(
    took is None,
    f"the tasks {f'stood still for {patience} s' if took is None else f'went on in {took:.0f} s'}; "
    f"replaced: {rig.replacements(status)}; status says: {status['explanation']!r}",
)
