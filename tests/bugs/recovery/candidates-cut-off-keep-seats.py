#!/usr/bin/python3
"""The three delegates are cut off together from every other agent, but reach etcd. They keep their seats, and the job stands still.

--control: they lose etcd too. Needs root and etcd.
"""

import signal
import sys
import time

import rig

folder = rig.begin(150)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master"] * 6 + ["server"] * 3 + ["worker"], worker, boot=False)
first, others = cluster.boxes[:3], cluster.boxes[3:]
for box in first:
    box.boot()
rig.wait_for(
    lambda: all("candidate" in (folder / f"{box.name}.out").read_text() for box in first),
    20,
) or rig.give_up("no delegates")
for box in others:
    box.boot()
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
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 100 and s, 40, 0.3
) or rig.give_up("the job did not start")
beyond = others + (cluster.etcds if "--control" in sys.argv else [])
cluster.cut([pair for a in first for b in beyond for pair in ((a, b), (b, a))])
rig.signal_all([status["tasks"][0]["pid"]], signal.SIGKILL)
time.sleep(1)
took = rig.seconds_until_all_advance(cluster.status, 45, by=100)
last = cluster.status() or rig.give_up("no status")
seated = [box.name for box in others[:3] if "candidate" in (folder / f"{box.name}.out").read_text()]
rig.conclude(
    took is None,
    f"the tasks {'stood still for 45 s' if took is None else f'had gone on by {took:.0f} s'}; new delegates: {seated}; "
    f"master {last['master']['attempt']}: {last['explanation']!r}",
)
