#!/usr/bin/python3
"""A machine that holds two of six workers becomes ten times slower. Neither is named in status or moved, though a machine is free.

--control: only one of the two is slowed. Needs root and etcd.
"""

import sys
import time

import rig

folder = rig.begin(170)
toml, worker = rig.ticking_job(folder)
source = (folder / "worker.py").read_text()
(folder / "worker.py").write_text(
    source.replace(
        "time.sleep(0.03)",
        "time.sleep(0.3 if os.path.exists(f\"{os.environ['WORK']}/slow.{os.getpid()}\") else 0.03)",
    )
)
cluster = rig.Machines(
    folder, ["master,server"] * 3 + ["worker"] * 4, worker, agent_options=("--cores", 2), boot=False
)
for box in cluster.boxes[:6]:
    box.boot()
job = cluster.start(
    "run", toml, "--workers", 6, "--servers", 3, "--agents", 6, "--out", folder / "model"
)
status = rig.wait_for(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 100 and s, 40
) or rig.give_up("the job did not start")
cluster.boxes[6].boot()
time.sleep(3)
neighbours = [task for task in status["tasks"] if task["host"] == status["tasks"][0]["host"]]
if len(neighbours) != 2:
    rig.give_up("the workers were not placed in pairs")
slowed = neighbours[:1] if "--control" in sys.argv else neighbours
for task in slowed:
    (folder / f"slow.{task['pid']}").touch()
began, named, base = rig.clock(), False, max(rig.steps_of(cluster.status()))
while rig.clock() - began < 75 and not status["timeline"]:
    time.sleep(0.5)
    status = cluster.status() or status
    named |= bool(status.get("pace_setter"))
took = rig.clock() - began
rig.conclude(
    not status["timeline"],
    f"{len(slowed)} slow; over {took:.0f} s the job made {(max(rig.steps_of(status)) - base) / took:.1f} steps a second instead of 30; "
    f"named in status: {named}; replaced: {rig.replacements(status)}",
)
