#!/usr/bin/python3
"""The machine of the master and the worker reboots, and the job keeps two replicas for good.

While the machine is away, a third replica gives its room to the task. A task moves back only to a
machine where one has trained, and only the old master knew that. So the machine stays idle.

Kind: lost redundancy
--control: the master is on another machine, and lives.
"""

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 4_000_000\n')  # 38 MiB a server.
roles = ["master", "worker" if rig.CONTROL else "master,worker"] + ["server,worker"] * 3
cluster = rig.Machines(folder, roles, worker, boot=False)
standby, rebooted, *_ = cluster.boxes
for box in cluster.boxes[0 if rig.CONTROL else 1 :]:
    box.words[2:2] = ["--memory", "80MiB"] if "server" in box.role else []
    box.boot()
shape = ["--workers", 1, "--servers", 3, "--agents", 5 if rig.CONTROL else 4]
cluster.start("run", toml, *shape, "--out", folder / "model")


def is_whole():
    now = cluster.status()
    return now and now["tasks"] and min(rig.steps_of(now)) > 100 and not now["degraded_shards"]


rig.until(is_whole, 100, "training", every=0.5)
standby.boot()
rebooted.crash()
rig.seconds_until_all_advance(cluster.status, 100, by=400) or rig.give_up("the task found no room")
rebooted.boot()
mended = rig.wait_for(is_whole, 45, every=1)
status = rig.until(cluster.status, 40, "status")
rig.conclude(
    not mended,
    f"replicas in sync: {[len(s['in_sync']) for s in status['shards']]}; the task is "
    f"{'on' if status['tasks'][0]['host'] == rebooted.ip else 'not on'} the machine that came back; "
    f"replaced: {rig.replacements(status)}; {status['explanation']!r}",
)
