#!/usr/bin/python3
"""A job has `--deadline 3h`. Seconds after its start, the wall clock of the master's machine jumps five hours
ahead. The job fails at once with "its deadline passed", though the command's clock, and every other
machine's, is right. It can be resumed. The manual does not ask for right clocks.

Kind: false refusal
--control: the clock of the workers' machine jumps instead.
"""

import glob
import os
import time

import rig

folder = rig.begin(120)
toml, worker = rig.ticking_job(folder)
nap = "__import__('select').select([], [], [], 0.03)"  # libfaketime breaks time.sleep.
rig.write("worker.py", (folder / "worker.py").read_text().replace("time.sleep(0.03)", nap))
library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or rig.give_up("no libfaketime")
cluster = rig.Machines(folder, ["master", "worker"] + ["server"] * 3, worker, boot=False)


def set_clock(box, ahead):
    rig.write("draft", f"+{ahead}\n")
    os.rename("draft", f"clock-{box.name}")


for box in cluster.boxes:
    set_clock(box, 0)
    box.env = {
        "LD_PRELOAD": library[0],
        "FAKETIME_TIMESTAMP_FILE": f"{folder}/clock-{box.name}",
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }
    box.boot()
shape = ["--workers", 2, "--servers", 3, "--agents", 5]
job = cluster.start("run", toml, *shape, "--deadline", "3h", "--out", folder / "model")
rig.until(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 50, 50, "steps", 0.2
)
set_clock(cluster.boxes[1 if rig.CONTROL else 0], 5 * 3600)
time.sleep(15)
last = rig.last_line((folder / "train.out").read_text())
rig.conclude(job.poll() is not None, f"within a minute of 3 hours, exit {job.poll()}: {last}")
