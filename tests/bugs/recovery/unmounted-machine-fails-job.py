#!/usr/bin/python3
"""One machine comes back before its share is mounted. The master moves a healthy worker there, which fails the whole job.

Three sound machines could have finished it. --control: the machine has its mount. Needs root, for private namespaces.
"""

import sys

import rig

folder, unmounted = rig.begin(200), "--control" not in sys.argv
(folder / "share").mkdir()
for part in range(12):
    (folder / f"share/{part}.csv").write_text(
        "y,id\n" + "".join(f"{i % 2},{part}x{i}\n" for i in range(5000))
    )
(folder / "job.toml").write_text('[[matrix]]\nname = "w"\nsize = 8\n')
(folder / "worker.py").write_text("""
import os, time, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while not task.retired and feed.begin_step(5000 if os.path.exists(os.environ["WORK"] + "/end") else 4):
    feed.read()
    time.sleep(0.03)
    task.tick(0)
    task.commit(feed.end_step())
task.finish()
""")
cluster = rig.Machines(
    folder,
    ["master,server,worker"] * 4,
    ["/usr/bin/python3", folder / "worker.py"],
    agent_options=("--cores", 1),
    boot=False,
)
late = cluster.boxes[3]
if unmounted:
    late.words = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        f'mount -t tmpfs empty {folder}/share && exec "$@"',
        "sh",
        *late.words,
    ]
for box in cluster.boxes[:3]:
    box.boot()
job = cluster.start(
    "run",
    folder / "job.toml",
    "--data",
    folder / "share",
    "--format",
    "csv",
    "--label",
    "y",
    "--workers",
    3,
    "--servers",
    3,
    "--agents",
    3,
    "--out",
    folder / "model",
)
if rig.seconds_until_all_advance(cluster.status, 60) is None:
    rig.give_up("the job did not start")
late.boot()
if not rig.wait_for(lambda: job.poll() is not None or rig.replacements(cluster.status()), 30, 0.3):
    rig.give_up("nothing moved to the machine")
rig.wait_for(lambda: job.poll() is not None or rig.seconds_until_all_advance(cluster.status, 5), 30)
(folder / "end").touch()
rig.wait_for(lambda: job.poll() is not None, 60)
said = [
    line for line in (folder / "train.out").read_text().splitlines() if line.startswith("nightjar:")
]
rig.conclude(
    job.poll() != 0,
    f"exit code {job.poll()}; replaced: {rig.replacements(cluster.status())}; {said}",
)
