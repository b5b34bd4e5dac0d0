#!/usr/bin/python3
"""With no fault at all, each task of a `deep` job stands still for 40 s between its steps.

The job has `--workers 200` and the default network, on disks whose sync takes 0.2 s. That is "well under
a second", and the links are loopback. The job may have one step in flight, so its tasks take turns one
by one, and each turn lasts until that step is committed. A task's clocks do not move while it waits.
The wait is the workers, over the steps in flight, times a turn's length, and nothing bounds it.
With 800 workers, turns of 40 ms would do. Whatever slows commits for a while, such as a replica that
catches up, is multiplied in the same way. `train` gives no warning, and status gives no reason.

Kind: hang
--control: 8 workers, on the same disks.
"""

import time

import rig

WORKERS = 200
SYNC = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>

int fdatasync(int fd) {
  usleep(200000);
  return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd);
}
"""

rig.begin(240)
workers = 8 if rig.CONTROL else WORKERS
rig.must("generate", "ads", "--out", "logs", "--rows", 560000, "--files", WORKERS)
words = ["train", "--model", "deep", "--format", "criteo", "--data", "logs/train", "--out", "model"]
words += ["--state", "state", "--workers", workers, "--servers", 3]
job = rig.spawn([rig.NIGHTJAR, *words], {"LD_PRELOAD": rig.preload("sync.so", SYNC)})

# A wait is timed from the end of the first status that shows a clock to the start of the last.
seen, longest, status, stop = {}, (0, None), {}, rig.clock() + (50 if rig.CONTROL else 140)
while rig.clock() < stop and job.code is None and longest[0] <= 33:
    asked, now = rig.clock(), rig.status("--state", "state")
    status = now or status
    for task in now.get("tasks", []):
        clocks, since = seen.get(task["id"], (None, None))
        if task["finished"] or task["steps"] == 0 or task["clocks"] != clocks:
            seen[task["id"]] = task["clocks"], rig.clock()
        else:
            longest = max(longest, (asked - since, task["id"]))
    time.sleep(0.5)
if job.code == 2 and "--workers" in job.err:
    rig.conclude(False, f"the job was refused: {job.last}")
if not status.get("rows_trained"):
    rig.give_up(f"nothing was trained: {job.last}")
rig.conclude(
    longest[0] > 33,
    f"{len(status['tasks'])} workers and no fault: task {longest[1]}'s clocks stood still for "
    f"{longest[0]:.0f} s; replaced: {rig.replacements(status)}; status says {status['explanation']!r}",
)
