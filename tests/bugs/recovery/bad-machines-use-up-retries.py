#!/usr/bin/python3
"""Three idle machines' disks turn read-only. Then one worker is preempted, and the job fails, though its three working machines are sound.

--control: two such machines. Needs root and etcd.
"""

import signal
import sys
import time

import rig

folder, bad = rig.begin(150), 2 if "--control" in sys.argv else 3
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,server,worker"] * (3 + bad), worker, boot=False)
for box in cluster.boxes[:3]:
    box.boot()
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", 3, "--agents", 3, "--out", folder / "model"
)
rig.wait_for(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 20, 40
) or rig.give_up("the job did not start")
for box in cluster.boxes[3:]:
    box.boot()
rig.wait_for(
    lambda: all(
        "the master is at" in (folder / f"{box.name}.out").read_text() for box in cluster.boxes
    ),
    30,
) or rig.give_up("the idle machines did not join")
time.sleep(2)
for box in cluster.boxes[3:]:
    rig.call("mount", "--bind", "-o", "ro", box.state, box.state)
rig.signal_all([(cluster.status() or rig.give_up("no status"))["tasks"][0]["pid"]], signal.SIGKILL)
if rig.wait_for(lambda: job.poll() is not None, 10):
    rig.conclude(
        True, f"exit code {job.poll()}: {(folder / 'train.out').read_text().splitlines()[-1]}"
    )
took = rig.seconds_until_all_advance(cluster.status, 30)
rig.conclude(
    took is None,
    f"the job {'stands still' if took is None else 'goes on'}; replaced: {rig.replacements(cluster.status())}",
)
