#!/usr/bin/python3
"""Six servers run on six agents with one port each. One machine is lost, and the job is cancelled and resumed.
The lost server takes the port of a machine to whose disk another server is then sent.

--control: two ports each. Needs root and etcd.
"""

import sys

import rig

folder = rig.begin(170)
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 6, worker, boot=False)
for box in cluster.boxes:
    if box.role == "server":
        box.words[2:2] = ["--ports", "7000-7001" if "--control" in sys.argv else "7000-7000"]
    box.boot()
command = ["run", toml, "--workers", 1, "--servers", 6, "--out", folder / "model"]
job = cluster.start(*command, "--agents", 7)
rig.seconds_until_all_advance(cluster.status, 60, by=30) or rig.give_up("no start")
first = cluster.box_at(cluster.status()["servers"][0]["host"])
first.crash()
rig.wait_for(lambda: rig.replacements(cluster.status()), 30) or rig.give_up("no loss was seen")
rig.seconds_until_all_advance(cluster.status, 30, by=60) or rig.give_up("the loss stopped it")
cluster.start("cancel").wait(30)
job.wait(30)
job = cluster.start(*command)
rig.wait_for(lambda: job.poll() is not None, 50)
went_on = job.poll() is None and rig.seconds_until_all_advance(cluster.status, 20)
status = cluster.status() or {}
said = (folder / "train.out").read_text().strip().splitlines()[-1]
failures = [line for line in rig.replacements(status) if "crash" in line]
rig.conclude(
    not went_on or failures,
    f"exit code {job.poll()}; went on: {bool(went_on)}; {len(failures)} crashes; "
    f"{[s['host'] for s in status.get('servers', [])]}; {said}",
)
