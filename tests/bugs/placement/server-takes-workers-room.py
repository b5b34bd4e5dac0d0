#!/usr/bin/python3
"""A job is accepted because it fits with its servers on the three small machines. One goes to the large machine, so a worker fits nowhere.

--control: the large machine has no server role. Needs root, for private namespaces.
"""

import sys

import rig

folder = rig.begin(200)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 12_000_000\n')  # 114 MiB a server.
large = "master,worker" if "--control" in sys.argv else "master,server,worker"
cluster = rig.Machines(
    folder, ["master,server,worker"] * 3 + [large], worker, agent_options=(), boot=False
)
for box, (cores, memory) in zip(cluster.boxes, [(1, "120MiB")] * 3 + [(8, "280MiB")], strict=True):
    box.words[2:2] = ["--cores", cores, "--memory", memory]
    box.boot()
job = cluster.start(
    "run", toml, "--workers", 4, "--servers", 3, "--agents", 4, "--out", folder / "model"
)
if not rig.wait_for(lambda: job.poll() is not None or cluster.status(), 40, 0.3):
    rig.give_up("the job did not start")
if job.poll() is not None:
    rig.conclude(False, f"refused: {(folder / 'train.out').read_text()}")
took = rig.seconds_until_all_advance(cluster.status, 60)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"all advanced after {took} s; steps {rig.steps_of(status)}; status: {status['state']}, {status['explanation']!r}",
)
