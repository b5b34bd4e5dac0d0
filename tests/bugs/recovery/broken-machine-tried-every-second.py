#!/usr/bin/python3
"""A machine joins whose Python lacks a module. From its second trial on, a healthy worker is moved there every second or two, and crashes.

The rule is one try after 15 s, and the next four times later. --control: the machine is sound. Needs root, for private namespaces.
"""

import sys

import rig

folder = rig.begin(200)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(
    folder, ["master,server,worker"] * 4, worker, agent_options=("--cores", 1), boot=False
)
for box in cluster.boxes[:3]:
    box.boot()
job = cluster.start(
    "run", toml, "--workers", 3, "--servers", 3, "--agents", 3, "--out", folder / "model"
)
if rig.seconds_until_all_advance(cluster.status, 60) is None:
    rig.give_up("the job did not start")
if "--control" not in sys.argv:
    (folder / "bad").mkdir()
    (folder / "bad/numpy.py").write_text("raise ImportError('this image has no numpy')\n")
    cluster.boxes[3].env["PYTHONPATH"] = str(folder / "bad")
cluster.boxes[3].boot()
rig.wait_for(lambda: job.poll() is not None, 60)
status = cluster.status() or rig.give_up("no status")
causes = status["replaced_by_cause"]
rig.conclude(
    causes["moved"] > 4 or job.poll() is not None,
    f"in 60 s, {causes['moved']} moves and {causes['crashed']} crashes; exit code {job.poll()}",
)
