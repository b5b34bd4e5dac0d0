#!/usr/bin/python3
"""Three machines join whose Python lacks a module. A healthy worker is moved to one, crashes on each in turn, and the job fails.

The three machines on which it ran are still there. --control: only two such machines join. Needs root, for private namespaces.
"""

import sys

import rig

folder, broken = rig.begin(200), 2 if "--control" in sys.argv else 3
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(
    folder,
    ["master,server,worker"] * (3 + broken),
    worker,
    agent_options=("--cores", 1),
    boot=False,
)
for box in cluster.boxes[:3]:
    box.boot()
job = cluster.start(
    "run", toml, "--workers", 1, "--servers", 3, "--agents", 3, "--out", folder / "model"
)
if rig.seconds_until_all_advance(cluster.status, 60) is None:
    rig.give_up("the job did not start")
(folder / "bad").mkdir()
(folder / "bad/numpy.py").write_text("raise ImportError('this image has no numpy')\n")
for box in cluster.boxes[3:]:
    box.env["PYTHONPATH"] = str(folder / "bad")
    box.boot()
if not rig.wait_for(
    lambda: any("crashed" in each for each in rig.replacements(cluster.status())), 30, 0.3
):
    rig.give_up("nothing moved to those machines")
rig.wait_for(lambda: job.poll() is not None, 20)
(folder / "end").touch()
rig.wait_for(lambda: job.poll() is not None, 60)
said = [
    line for line in (folder / "train.out").read_text().splitlines() if line.startswith("nightjar:")
]
rig.conclude(
    job.poll() != 0,
    f"exit code {job.poll()}; replaced: {rig.replacements(cluster.status())}; {said}",
)
