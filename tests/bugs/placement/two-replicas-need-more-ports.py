#!/usr/bin/python3
"""Three agents allow one port each, for `--servers 3 --replicas 2`. The job must run or be refused. It is accepted,
gets six servers, and fails. --control: three ports each. Needs root and etcd.
"""

import sys

import rig

folder = rig.begin(120)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker, boot=False)
for box in cluster.boxes:
    last = 7003 if box is cluster.boxes[0] else 7000 + 2 * ("--control" in sys.argv)
    box.words[2:2] = ["--ports", f"7000-{last}"]
    box.boot()
size = ["--workers", 1, "--servers", 3, "--replicas", 2, "--agents", 4]
job = cluster.start("run", toml, *size, "--out", folder / "model")
rig.wait_for(lambda: job.poll() is not None or rig.seconds_until_all_advance(cluster.status, 3), 40)
said = (folder / "train.out").read_text()
rig.conclude("the job failed" in said, f"exit code {job.poll()}: {said.strip().splitlines()[-1]}")
