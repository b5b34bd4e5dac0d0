#!/usr/bin/python3
"""A job trains on with two replicas after a loss. A machine joins before its share is mounted, and the job fails.

The master moves the healthy worker there, and gives its room to the third replica. The worker crashes,
finds no other room, and is restarted in the same place until its fourth crash ends the job.

Kind: crash
--control: the new machine has its mount. Needs root and etcd.
"""

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 4_000_000\n')  # 38 MiB a server.
rig.write("share/vocabulary", "")
rig.write("worker.py", f'open("{folder}/share/vocabulary")' + (folder / "worker.py").read_text())
roles = ["master"] + ["server"] * 3 + ["server,worker", "worker"]
cluster = rig.Machines(folder, roles, worker, boot=False)
*first, late = cluster.boxes
for box in first:
    box.words[2:2] = ["--memory", "80MiB"] if "server" in box.role else []
    box.boot()
shape = "--workers 1 --servers 3 --agents 5".split()
job = cluster.start("run", toml, *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100) or rig.give_up("the job did not start")
first[1].crash()
rig.seconds_until_all_advance(cluster.status, 60, by=200)
if not rig.CONTROL:
    hide = f'mount -t tmpfs empty {folder}/share && exec "$@"'
    late.words = ["unshare", "--mount", "sh", "-c", hide, "sh", *late.words]
late.boot()
rig.wait_for(lambda: job.poll() is not None, 50)
rig.conclude(
    job.poll() is not None,
    f"exit code {job.poll()}; replaced: {rig.replacements(cluster.status())}; "
    f"{rig.last_line((folder / 'train.out').read_text())!r}",
)
