#!/usr/bin/python3
"""The workers' machine reboots, and its agent starts before its share is mounted. The job fails.

While the machine is away, a third replica gives its room to the task, which trains on. The machine
still counts as `trained` after its reboot, so the master moves the healthy worker back, and gives its
room to the replica. The worker is restarted there until its fourth crash ends the job.

Kind: crash
--control: the machine comes back with its mount. Needs root and etcd.
"""

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 4_000_000\n')  # 38 MiB a server.
rig.write("share/vocabulary", "")
rig.write("worker.py", f'open("{folder}/share/vocabulary")' + (folder / "worker.py").read_text())
cluster = rig.Machines(folder, ["master", "worker"] + ["server,worker"] * 3, worker, boot=False)
for box in cluster.boxes:
    box.words[2:2] = ["--memory", "80MiB"] if "server" in box.role else []
    box.boot()
shape = "--workers 1 --servers 3 --agents 5".split()
job = cluster.start("run", toml, *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100, by=100) or rig.give_up("the job did not start")
rebooted = cluster.boxes[1]
rebooted.crash()
rig.seconds_until_all_advance(cluster.status, 100, by=200) or rig.give_up("the task found no room")
if not rig.CONTROL:
    hide = f'mount -t tmpfs empty {folder}/share && exec "$@"'
    rebooted.words = ["unshare", "--mount", "sh", "-c", hide, "sh", *rebooted.words]
rebooted.boot()
rig.wait_for(lambda: job.poll() is not None, 30)
rig.conclude(
    job.poll() is not None,
    f"exit code {job.poll()}; replaced: {rig.replacements(cluster.status())}; "
    f"{rig.last_line((folder / 'train.out').read_text())!r}",
)
