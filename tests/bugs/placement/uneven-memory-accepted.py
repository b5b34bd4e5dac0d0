#!/usr/bin/python3
"""One large machine and two small ones. Only the large one can hold a server, yet `train` accepts the job, which then never starts.

--control: all three are small, and the job is refused. Needs root and etcd.
"""

import sys

import rig

patience = 400 if "--wait" in sys.argv else 75
folder = rig.begin(patience + 60)
rig.call(rig.NIGHTJAR, "generate", "clicks", "--rows", 100000, "--out", folder / "logs")
cluster = rig.Machines(folder, ["master,server,worker"] * 3, boot=False)
for box, memory in zip(
    cluster.boxes,
    ("256MiB" if "--control" in sys.argv else "4GiB", "256MiB", "256MiB"),
    strict=False,
):
    box.words += ["--memory", memory]
    box.boot()
job = cluster.start(
    "train",
    "--data",
    folder / "logs/train",
    "--format",
    "criteo",
    "--weights",
    40000000,
    "--agents",
    3,
    "--out",
    folder / "model",
)
if rig.wait_for(lambda: job.poll() is not None, patience):
    rig.conclude(
        False,
        f"train ended with exit code {job.poll()}: {(folder / 'train.out').read_text().splitlines()[-1]}",
    )
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    status["rows_trained"] == 0,
    f"accepted, and after {patience} s still {status['state']} with {status['rows_trained']} rows trained; status says {status['explanation']!r}",
)
