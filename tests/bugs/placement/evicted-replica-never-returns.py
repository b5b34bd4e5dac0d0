#!/usr/bin/python3
"""The workers' machine reboots, and the job keeps only two replicas for the rest of its run.

While the machine is away, a third replica gives its room to the task, as it should. The machine then
comes back and stays idle. The task never moves back, so the replica never gets a place again.

Kind: lost redundancy
--control: the servers' machines may not run workers, so the task waits for its own.
"""

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 4_000_000\n')  # 38 MiB a server.
roles = ["master", "worker"] + ["server" if rig.CONTROL else "server,worker"] * 3
cluster = rig.Machines(folder, roles, worker, boot=False)
for box in cluster.boxes:
    box.words[2:2] = ["--memory", "80MiB"] if "server" in box.role else []
    box.boot()
cluster.start("run", toml, "--workers", 1, "--servers", 3, "--agents", 5, "--out", folder / "model")


def is_whole():
    now = cluster.status()
    return now and now["tasks"] and min(rig.steps_of(now)) > 10 and not now["degraded_shards"]


rig.until(is_whole, 100, "training", every=0.5)
rebooted = cluster.boxes[1]
rebooted.crash()
rig.wait_for(lambda: (cluster.status() or {}).get("degraded_shards"), 40, every=0.5)
rebooted.boot()
rig.seconds_until_all_advance(cluster.status, 100, by=20)
mended = rig.wait_for(is_whole, 45, every=1)
status = rig.until(cluster.status, 40, "status")
rig.conclude(
    not mended,
    f"replicas in sync: {[len(s['in_sync']) for s in status['shards']]}; the task is "
    f"{'on' if status['tasks'][0]['host'] == rebooted.ip else 'not on'} the machine that came back; "
    f"replaced: {rig.replacements(status)}; {status['explanation']!r}",
)
