#!/usr/bin/python3
"""Twelve machines join a healthy job before their share is mounted, and the job fails.

Three sound machines are training, and could have finished. The master moves a worker to a new
machine, where it finds no input. Each next attempt goes to another of the new machines, and the
fourth failure ends the job.

Kind: crash
--control: the new machines have their mount. Needs root and etcd.
"""

import rig

WORKER = """
import os, time, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while not task.retired and feed.begin_step(5000 if os.path.exists(os.environ["WORK"] + "/end") else 4):
    feed.read()
    time.sleep(0.03)
    task.tick(0)
    task.commit(feed.end_step())
task.finish()
"""
folder = rig.begin(175)
for part in range(12):
    rig.write_rows(f"share/{part}.csv", ["y", "id"], ((n % 2, f"{part}x{n}") for n in range(5000)))
rig.write("job.toml", 'format = "csv"\nlabel = "y"\n[[matrix]]\nname = "w"\nsize = 8\n')
rig.write("worker.py", WORKER)
cluster = rig.Machines(
    folder,
    ["master,server,worker"] * 15,
    ["/usr/bin/python3", folder / "worker.py"],
    agent_options=("--cores", 1),
    boot=False,
)
for box in cluster.boxes[:3]:
    box.boot()
size = ["--workers", 3, "--servers", 3, "--agents", 3]
job = cluster.start("run", "job.toml", "--data", folder / "share", *size, "--out", folder / "model")
if rig.seconds_until_all_advance(cluster.status, 60) is None:
    rig.give_up("the job did not start")
hide = f'mount -t tmpfs empty {folder}/share && exec "$@"'
for box in cluster.boxes[3:]:
    if not rig.CONTROL:
        box.words = ["unshare", "--mount", "sh", "-c", hide, "sh", *box.words]
    box.boot()
if not rig.wait_for(lambda: job.poll() is not None or rig.replacements(cluster.status()), 40, 0.3):
    rig.give_up("nothing moved to the new machines")
rig.wait_for(lambda: job.poll() is not None, 25)
(folder / "end").touch()
rig.wait_for(lambda: job.poll() is not None, 60)
said = [line for line in open("train.out").read().splitlines() if line.startswith("nightjar:")]
rig.conclude(
    job.poll() != 0,
    f"exit code {job.poll()}; replaced: {rig.replacements(cluster.status())}; {said}",
)
