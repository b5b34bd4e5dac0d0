#!/usr/bin/python3
"""A spread backup's disk takes 3 s for each sync. It is dropped, and then neither rejoins nor moves, and goes on holding commits up.

--control: the disk takes 0.8 s, so the backup rejoins and is moved as slow. Needs root, etcd and a C compiler.
"""

import sys
import time

import rig

SLOW_DISK = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The file $WORK/slow.$BOX holds the microseconds that each sync takes on that machine. */
int fdatasync(int fd) {
  char name[700];
  unsigned micros = 0;
  snprintf(name, sizeof name, "%s/slow.%s", getenv("WORK"), getenv("BOX"));
  FILE *file = fopen(name, "re");
  if (file && fscanf(file, "%u", &micros) == 1) usleep(micros);
  if (file) fclose(file);
  return syscall(SYS_fdatasync, fd);
}
"""

patience = 330 if "--wait" in sys.argv else 45
folder = rig.begin(patience + 100)
rig.call("cc", "-x", "c", "-shared", "-fPIC", "-o", folder / "slow.so", "-", text=SLOW_DISK)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(
    folder,
    ["master"] + ["server"] * 12 + ["worker"],
    worker,
    agent_env={"LD_PRELOAD": str(folder / "slow.so")},
)
job = cluster.start(
    "run",
    toml,
    "--workers",
    2,
    "--servers",
    3,
    "--agents",
    len(cluster.boxes),
    "--out",
    folder / "model",
)
status = rig.wait_for(
    lambda: (
        (s := cluster.status())
        and s["tasks"]
        and min(rig.steps_of(s)) > 100
        and not s["degraded_shards"]
        and s
    ),
    40,
    0.3,
)
status or rig.give_up("the job did not start")
len(status["servers"]) == 9 or rig.give_up("the job is not spread")
shard = status["shards"][0]
victim = status["servers"][next(i for i in shard["in_sync"][::-1] if i != shard["primary"])]
(folder / f"slow.{cluster.box_at(victim['host']).name}").write_text(
    "800000" if "--control" in sys.argv else "3000000"
)
began = rig.clock()


def mended():
    now = cluster.status()
    return (
        now
        and now["servers"][victim["id"]]["host"] not in ("", victim["host"])
        and not now["degraded_shards"]
    )


time.sleep(1)
moved = rig.wait_for(mended, patience, 0.5)
took, last = rig.clock() - began, cluster.status() or rig.give_up("no status")
rig.conclude(
    not moved,
    f"after {took:.0f} s the backup has {'moved' if moved else 'not moved, beside three idle machines'}; "
    f"{(min(rig.steps_of(last)) - min(rig.steps_of(status))) / took:.0f} steps a second (about 30 without the fault); "
    f"{last['shards'][0]['epoch'] - shard['epoch']} new epochs; {last['short_shards']}; "
    f"pace setter {last['pace_setter']}; replaced {rig.replacements(last)}",
)
