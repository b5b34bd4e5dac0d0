#!/usr/bin/python3
"""Six servers run on seven machines that each have room for one. Three machines are preempted: one of the
first ring and two of the second. The free machine goes to the first ring, which still has two replicas and
can spare its third. The second ring is left with one replica, so the job stands still for good beside
four healthy server machines, which is room for two replicas of every shard.

Kind: hang
--control: the two losses are in the first ring and the single one in the second. The same machines then do.
"""

import time

import rig

folder = rig.begin(170)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 6_000_000\n')  # 29 MiB a server.
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 7, worker, boot=False)
for box in cluster.boxes:
    box.words[2:2] = ["--memory", "40MiB"] if box.role == "server" else []
    box.boot()
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", 6, "--agents", 8, "--out", folder / "model"
)
status = rig.until(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 20 and s, 50, "steps"
)
for server in (0, 1, 3) if rig.CONTROL else (0, 3, 4):
    cluster.box_at(status["servers"][server]["host"]).crash()
time.sleep(2)
took = rig.seconds_until_all_advance(cluster.status, 60, by=20)
status = cluster.status() or rig.give_up("no status")
rig.conclude(
    took is None,
    f"4 of 7 server machines are left; the tasks "
    f"{'stood still for 60 s' if took is None else f'had gone on by {took + 2:.0f} s'}; "
    f"replicas in sync: {[len(shard['in_sync']) for shard in status['shards']]}; "
    f"the job is {status['state']}: {status['explanation']!r}",
)
