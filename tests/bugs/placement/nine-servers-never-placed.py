#!/usr/bin/python3
"""With no fault, a job of nine servers is accepted on four equal machines and never starts.

--control: three machines, on which the same job trains. Needs root and etcd.
"""

import sys

import rig

folder, machines = rig.begin(150), 3 if "--control" in sys.argv else 4
rig.call(rig.NIGHTJAR, "generate", "clicks", "--rows", 100000, "--out", folder / "logs")
cluster = rig.Machines(folder, ["master,server,worker"] * machines, agent_options=("--cores", 8))
job = cluster.start(
    "train",
    "--data",
    folder / "logs/train",
    "--format",
    "criteo",
    "--servers",
    9,
    "--agents",
    machines,
    "--out",
    folder / "model",
)
if rig.wait_for(lambda: job.poll() is not None, 75):
    rig.conclude(
        False,
        f"{machines} machines: train ended with exit code {job.poll()}: {(folder / 'train.out').read_text().splitlines()[-1]}",
    )
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    status["rows_trained"] == 0,
    f"{machines} machines: after 75 s still {status['state']} with {status['rows_trained']} rows trained; status says {status['explanation']!r}",
)
