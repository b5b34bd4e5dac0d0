#!/usr/bin/python3
"""A job loses one machine, which had the master and a worker. Six idle machines lack the input's
mount. The job fails, though its other two machines could take the task.

Only the old master knew where workers had trained. The other tasks wait at the bound for the lost
one, so the new master sees no step, counts no machine as proven, and lets every crash count.

Kind: crash
--control: the lost machine has a worker, but not the master. Needs root and etcd.
"""

import rig

folder = rig.begin(400)
for part in range(12):
    rig.write_rows(f"share/{part}.csv", ["y", "id"], ((n % 2, f"{part}x{n}") for n in range(9000)))
roles = ["server"] * 3 + ["master,worker"] * 3 + ["worker"] * 6
cluster = rig.Machines(folder, roles, agent_options=("--cores", 1), boot=False)
for box in cluster.boxes[:6]:
    box.boot()
size = ["--workers", 3, "--servers", 3, "--agents", 6]
model = "--format csv --label y --model count --step-rows 4 --epochs 100".split()
job = cluster.start("train", "--data", folder / "share", *model, *size, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100) or rig.give_up("the job did not start")
hide = f'mount -t tmpfs empty {folder}/share && exec "$@"'
for box in cluster.boxes[6:]:
    box.words = ["unshare", "--mount", "sh", "-c", hide, "sh", *box.words]
    box.boot()
rig.until(lambda: len(rig.ask("agents", cluster.store) or []) == len(roles), 60, "all agents", 0.5)

before = rig.until(cluster.status, 40, "status")
hosts = [task["host"] for task in before["tasks"]]
cluster.box_at(next(h for h in hosts if (h == before["master"]["host"]) != rig.CONTROL)).crash()


def goes_on():
    now = cluster.status()
    return rig.replacements(now) and rig.seconds_until_all_advance(cluster.status, 3, by=50)


rig.until(lambda: job.poll() is not None or goes_on(), 100, "an outcome", every=0.5)
said = [line for line in open("train.out").read().splitlines() if line.startswith("nightjar:")]
rig.conclude(
    job.poll() is not None,
    f"exit code {job.poll()}; replaced: {rig.replacements(cluster.status())}; {said}",
)
