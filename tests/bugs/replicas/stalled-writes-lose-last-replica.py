#!/usr/bin/python3
"""With the default three replicas, two machines' disks take no write for 25 s, and the third machine is lost
meanwhile. The master kills the last replica for its stalled write, though that process reports, and holds
every update. Both disks then work again, but the job waits five minutes for the lost one, and fails.
With two servers, one disk that stalls for 15 s is enough. If only `fdatasync` stalls, the job survives.

Kind: loss
--control: no disk stalls. The machine is lost all the same.
"""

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
folder = rig.begin(patience + 100)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(
    folder,
    ["master,worker"] + ["server"] * 4,
    worker,
    agent_env={"LD_PRELOAD": rig.preload("shim.so", SHIM)},
)
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", 3, "--agents", 5, "--out", folder / "model"
)


def whole():
    now = cluster.status()
    return (
        now and now["tasks"] and min(rig.steps_of(now)) > 50 and not now["degraded_shards"] and now
    )


lost, *others = rig.until(whole, 50, "steps", every=0.2)["servers"]
signs = [folder / f"stall-{cluster.box_at(server['host']).name}" for server in others]
for sign in [] if rig.CONTROL else signs:
    sign.touch()
    time.sleep(1)
ends = rig.clock() + 25
rig.wait_for(lambda: rig.replacements(cluster.status()), 20)
gone = cluster.box_at(lost["host"])
cluster.cut([(gone, box) for box in cluster.boxes])
gone.crash()
time.sleep(ends - rig.clock())
for sign in signs:
    sign.unlink(missing_ok=True)

took = rig.seconds_until_all_advance(cluster.status, patience, by=20)
if job.poll() is not None:
    rig.conclude(True, f"exit {job.poll()}: {rig.last_line((folder / 'train.out').read_text())}")
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"the tasks {f'stood still for {patience} s' if took is None else f'went on in {took:.0f} s'}; "
    f"replaced: {rig.replacements(status)}; status says: {status['explanation']!r}",
)
