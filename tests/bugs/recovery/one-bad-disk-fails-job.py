#!/usr/bin/python3
"""One machine's disk turns read-only, and its master dies. That agent then fails the whole job, beside five healthy machines.

--control: the master dies on a sound disk. Needs root and etcd.
"""

import signal
import sys

import rig

folder = rig.begin(150)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,server,worker"] * 6, worker)
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", 3, "--agents", 6, "--out", folder / "model"
)
status = rig.wait_for(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 20 and s, 40
) or rig.give_up("the job did not start")
box = cluster.box_at(status["master"]["host"])
if "--control" not in sys.argv:
    rig.call("mount", "--bind", "-o", "ro", box.state, box.state)
rig.signal_all([status["master"]["pid"]], signal.SIGKILL)
began = rig.clock()
if rig.wait_for(lambda: job.poll() is not None, 20):
    rig.conclude(
        True,
        f"exit code {job.poll()} after {rig.clock() - began:.1f} s: {(folder / 'train.out').read_text().splitlines()[-1]}",
    )
took = rig.seconds_until_all_advance(cluster.status, 30)
rig.conclude(
    took is None,
    "the tasks stand still"
    if took is None
    else f"the job goes on under master attempt {cluster.status()['master']['attempt']}",
)
