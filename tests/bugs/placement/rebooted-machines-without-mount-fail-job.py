#!/usr/bin/python3
"""Four of five workers' machines reboot, and their agents start before their share is mounted. The
tasks have trained on the fifth meanwhile, yet the job fails.

A machine still counts as `trained` after its reboot. So a task that crashes on one goes to the next
and not to the fifth, and all its crashes count.

Kind: crash
--control: four new machines without the mount take their place. Needs root and etcd.
"""

import shutil

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
rig.write("share/vocabulary", "")
rig.write("worker.py", f'open("{folder}/share/vocabulary")' + (folder / "worker.py").read_text())
roles = ["master,server"] * 3 + ["worker"] * 5
cluster = rig.Machines(folder, roles, worker, agent_options=("--cores", 2))
shape = "--workers 5 --servers 3 --agents 8".split()
job = cluster.start("run", toml, *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100, by=100) or rig.give_up("the job did not start")
rack = cluster.boxes[4:]
for box in rack:
    box.crash()
rig.seconds_until_all_advance(cluster.status, 100, by=100) or rig.give_up("the job did not go on")
for box in rack:
    if rig.CONTROL:
        shutil.rmtree(box.state)
    hide = f'mount -t tmpfs empty {folder}/share && exec "$@"'
    box.words = ["unshare", "--mount", "sh", "-c", hide, "sh", *box.words]
    box.boot()
rig.wait_for(lambda: job.poll() is not None, 40)
rig.conclude(
    job.poll() is not None,
    f"exit code {job.poll()}; replaced: {rig.replacements(cluster.status())}; "
    f"{rig.last_line((folder / 'train.out').read_text())!r}",
)
